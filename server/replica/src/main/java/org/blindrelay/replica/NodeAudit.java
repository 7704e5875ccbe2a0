package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.AuditReport.Fault;
import org.blindrelay.replica.AuditSamples.Kind;
import org.blindrelay.replica.AuditSamples.Sample;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node for the bytes of each sample, from its disk or its buckets, and checks them.
 *
 * <p>An honest replica may not know an object that it is about to copy, or that an erasure has
 * taken. So that is a loss only if it lasts, while the replica lists as much as its peers, until
 * the mirror has since been current and so knows of any such erasure.
 */
final class NodeAudit {
  private static final int WINDOW = 16;
  private static final int RETRY_MILLIS = 1000;

  /** Replicas copy from each other within about three. */
  private static final int COPY_SECONDS = 5;

  /** With no verdict for so long, the rest count as unanswered. */
  private static final int PATIENCE_MILLIS = 40_000;

  private static final double LOSS = 0.01;

  private static final class Check {
    final MirrorPartition partition;
    final Sample sample;
    final Kind kind;
    final @Nullable Hash chunk;
    final boolean standsIn;
    long dueAt = Long.MIN_VALUE;

    /** The Unix second at which the node first lacked it. */
    long lackedAt = Long.MAX_VALUE;

    Check(MirrorPartition partition, Kind kind, Sample sample, Audit.Target target) {
      this.partition = partition;
      this.kind = kind;
      this.sample = sample;
      this.chunk = target.part();
      this.standsIn = target.standsIn();
    }
  }

  private record Asked(MirrorLink link, long connection, Calls.Group calls) {}

  private final BlindMirror mirror;
  private final int node;
  private final Deque<Check> waiting = new ArrayDeque<>();
  private final Map<Check, Asked> asked = new LinkedHashMap<>();
  private final Map<Kind, Integer> drawn = new EnumMap<>(Kind.class);
  private final Map<Kind, Integer> judged = new EnumMap<>(Kind.class);
  private final Set<AuditReport.Loss> losses = new LinkedHashSet<>();
  private long progressAt;
  private int unanswered;

  NodeAudit(BlindMirror mirror, int node) {
    this.mirror = mirror;
    this.node = node;
    this.progressAt = mirror.loop.nowMillis();
  }

  boolean wants(Kind kind) {
    return drawn.getOrDefault(kind, 0) < Audit.SAMPLES;
  }

  void add(MirrorPartition partition, Kind kind, Sample sample, Audit.Target target) {
    drawn.merge(kind, 1, Integer::sum);
    waiting.add(new Check(partition, kind, sample, target));
    progressAt = mirror.loop.nowMillis();
  }

  boolean isOver() {
    return waiting.isEmpty() && asked.isEmpty();
  }

  void tick() {
    boolean givesUp = mirror.loop.nowMillis() - progressAt > PATIENCE_MILLIS;
    new LinkedHashMap<>(asked)
        .forEach(
            (check, how) -> {
              if (givesUp || how.connection != how.link.connection()) {
                forget(check);
                waiting.add(check);
              }
            });
    if (givesUp) {
      unanswered += waiting.size();
      waiting.clear();
    }
    askMore();
  }

  private void askMore() {
    while (asked.size() < WINDOW
        && !waiting.isEmpty()
        && waiting.element().dueAt <= mirror.loop.nowMillis()) {
      ask(waiting.remove());
    }
  }

  /** A node that has left the partition owes nothing of it. */
  private void ask(Check check) {
    MirrorLink link =
        mirror.linksOf(check.partition.number).stream()
            .filter(one -> one.node == node)
            .findAny()
            .orElse(null);
    if (link == null || check.partition.isErased(check.sample.space(), check.sample.item())) {
      return;
    } else if (!link.isReady()) {
      retry(check);
      return;
    }
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(check.sample.space())).setRecheck(true);
    if (check.chunk == null) {
      get.setItems(Wire.bytes(check.sample.item()));
    } else {
      get.setParts(Wire.bytes(check.chunk));
    }
    Calls.Group calls = link.newCalls();
    asked.put(check, new Asked(link, link.connection(), calls));
    calls.ask(
        Frame.newBuilder().setGet(get),
        reply -> {
          forget(check);
          judge(check, reply);
          askMore();
        });
  }

  private void forget(Check check) {
    requireNonNull(asked.remove(check)).calls.forget();
  }

  private void retry(Check check) {
    check.dueAt = mirror.loop.nowMillis() + RETRY_MILLIS;
    waiting.add(check);
  }

  private void judge(Check check, Frame reply) {
    List<Objects.Body> bodies = reply.getObjects().getBodiesList();
    if (bodies.size() != 1 || bodies.get(0).getPending()) {
      retry(check);
    } else if (!bodies.get(0).getEncoded().isEmpty()) {
      judgeBytes(check, bodies.get(0).getEncoded().toByteArray());
    } else if (bodies.get(0).getDamaged()) {
      settle(check, Fault.UNREADABLE); // A second look might find it mended.
    } else if (reply.getReplica().getVoting() && !reply.getBehind()) {
      lacked(check);
    } else {
      retry(check);
    }
  }

  private void lacked(Check check) {
    long now = mirror.environment.unixSeconds().getAsLong();
    boolean mayYetCome =
        mirror.owesHandoverTo(node) || check.partition.mayLag(node, check.sample.space());
    check.lackedAt = mayYetCome ? now : Math.min(check.lackedAt, now);
    if (check.partition.currentAsOf() > check.lackedAt + COPY_SECONDS) {
      settle(check, Fault.MISSING);
    } else {
      retry(check);
    }
  }

  private void judgeBytes(Check check, byte[] bytes) {
    if (check.chunk != null) {
      settle(check, Part.isEncodingOf(check.chunk, bytes) ? null : Fault.WRONG);
      return;
    }
    Item item;
    try {
      item = mirror.verifier.verify(check.sample.space(), bytes).item();
    } catch (FormatException e) {
      settle(check, Fault.WRONG);
      return;
    }
    if (!item.id().equals(check.sample.item())) {
      settle(check, Fault.WRONG);
    } else if (item.erasures().isEmpty()
        || check.partition.verifiedStore.access(item.space()).erasures().accountsFor(item)) {
      settle(check, null);
    } else {
      lacked(check); // It has lost something to an erasure that is not known here.
    }
  }

  private void settle(Check check, @Nullable Fault fault) {
    progressAt = mirror.loop.nowMillis();
    Sample sample = check.sample;
    if (fault != null && check.partition.isErased(sample.space(), sample.item())) {
      return;
    } else if (fault == null && check.standsIn) {
      unanswered++; // The chunk itself was not seen.
      return;
    }
    judged.merge(check.kind, 1, Integer::sum);
    if (fault != null) {
      String chunk = check.chunk == null ? null : check.chunk.toString();
      losses.add(
          new AuditReport.Loss(fault, sample.space().toString(), sample.item().toString(), chunk));
    }
  }

  /** Where fewer were drawn than were wanted, those are all that there are. */
  private double certainty(Kind kind) {
    return wants(kind) ? 1 : 1 - Math.pow(1 - LOSS, judged.getOrDefault(kind, 0));
  }

  /** An item that the node lists and never supplied has no sample, so its space counts as one. */
  AuditReport.Node report() {
    int open =
        unanswered + mirror.partitions.stream().mapToInt(one -> one.spacesOwedBy(node)).sum();
    return new AuditReport.Node(
        node,
        mirror.map().nodes().get(node).address(),
        judged.getOrDefault(Kind.ITEM, 0),
        judged.getOrDefault(Kind.CHUNK, 0),
        open,
        open > 0 ? 0 : Math.min(certainty(Kind.ITEM), certainty(Kind.CHUNK)),
        List.copyOf(losses));
  }
}
