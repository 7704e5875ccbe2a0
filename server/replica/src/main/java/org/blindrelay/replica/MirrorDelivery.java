package org.blindrelay.replica;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Handover;
import org.blindrelay.wire.Locate;
import org.jspecify.annotations.Nullable;

/**
 * Hands a mirror's copy to one node, after a move or for {@link ErasureRemains}, in passes. Each
 * brings the revocation list, so that late work is dated as such, and then offers the spaces that
 * have grown since the last. The node pulls those, as {@link MirrorReceiver} says.
 */
final class MirrorDelivery implements RevocationSync.Holder {
  private static final int MAX_OFFERED = 16;
  private static final int PAGE_SPACES = 512;
  private static final int RETRY_MILLIS = 2000;

  /** What the mirror had got from former clusters, at some moment. */
  private record Gains(long pulls, Hash revocations) {}

  final MirrorLink link;
  private final BlindMirror mirror;
  private final Predicate<Hash> isOffered;

  /** For each of the mirror's partitions, how far its feed has been offered. */
  private final long[] positions;

  private final Set<Hash> untaken = new LinkedHashSet<>();
  private @Nullable Pass pass;
  private @Nullable Gains delivered;
  private long dueAt = Long.MIN_VALUE;
  private String problem = "";

  MirrorDelivery(BlindMirror mirror, MirrorLink link, Predicate<Hash> isOffered) {
    this.isOffered = isOffered;
    this.mirror = mirror;
    this.link = link;
    this.positions = new long[mirror.partitions.size()];
  }

  private Gains gains() {
    return new Gains(mirror.pullsFromFormerClusters, mirror.revocations().hashOfIds());
  }

  /** Whether the node has all that the mirror has got from them. */
  boolean isDone() {
    return gains().equals(delivered);
  }

  /** For a change that the feed does not show. */
  void offerAgain(Hash space) {
    if (link.cluster.map().partitionOf(space).replicas().contains(link.node)) {
      untaken.add(space);
      delivered = null;
      if (pass != null) {
        pass.waiting.add(space);
      }
    }
  }

  void addProblem(List<String> problems) {
    if (!problem.isEmpty() && !isDone()) {
      problems.add(link.name() + ": " + problem);
    }
  }

  void tick() {
    long now = mirror.loop.nowMillis();
    if (pass != null
        && (pass.connection != link.connection()
            || now - pass.heardAt > MirrorReceiver.PATIENCE_MILLIS)) {
      stop();
    }
    if (pass == null && now >= dueAt && link.isReady() && !isDone()) {
      link.onRequest(this::serve);
      pass = new Pass();
      pass.start();
    } else if (pass != null) {
      pass.tick();
    }
  }

  void stop() {
    if (pass != null) {
      pass.listCalls.forget();
      pass.offered.values().forEach(Calls.Group::forget);
      pass = null;
    }
    dueAt = mirror.loop.nowMillis() + RETRY_MILLIS;
  }

  @Override
  public RevocationList list() {
    return mirror.revocations();
  }

  /** The link does that, with the node's whole list. */
  @Override
  public void take(List<RevocationEntry> entries) {}

  private void serve(Frame request) {
    Hash space = Responder.spaceOf(request);
    if (pass == null || !pass.offered.containsKey(space)) {
      link.answer(request, Refused.wrongEpoch().frame());
      return;
    }
    pass.heardAt = mirror.loop.nowMillis();
    MirrorPartition partition = mirror.partitions.get(mirror.map().partitionNumber(space));
    if (request.hasLocate()) {
      link.answer(request, Frame.newBuilder().setCutoff(dates(partition, request.getLocate())));
      return;
    }
    try {
      new Responder(partition.verifiedStore, null)
          .serve(request, reply -> link.answer(request, reply));
    } catch (Refused e) {
      link.answer(request, e.frame());
    }
  }

  private Cutoff.Builder dates(MirrorPartition partition, Locate question) {
    Hash space = Wire.hash(question.getSpace());
    PublicKey device = PublicKey.fromBytes(question.getRevoked().toByteArray());
    return mirror.hasFormerClustersDates(device)
        ? Cutoffs.notEarly(
            partition.store.space(space), partition.dates.of(space, device), question)
        : Cutoff.newBuilder().setMissed(question.getDisputed());
  }

  private final class Pass {
    final long connection = link.connection();
    final Calls.Group listCalls = link.newCalls();
    final Map<Hash, Calls.Group> offered = new LinkedHashMap<>();
    long heardAt = mirror.loop.nowMillis();
    private final Gains covers = gains();
    private final Set<Hash> waiting = new LinkedHashSet<>(untaken);
    private int partition;
    private boolean isOffering;

    /** Since the last tick. A node that takes nothing is offered only so many in each. */
    private int refusals;

    void start() {
      new RevocationSync(MirrorDelivery.this, listCalls, this::compared).start(List.of());
    }

    private void compared(Frame last) {
      listCalls.forget();
      if (last.hasRevocations()) {
        isOffering = true;
        offerMore();
      } else {
        problem = Wire.detail(last.getRefusal());
        stop();
      }
    }

    void tick() {
      refusals = 0;
      if (isOffering) {
        offerMore();
      }
    }

    private void offerMore() {
      while (offered.size() + refusals < MAX_OFFERED && (!waiting.isEmpty() || readsFeed())) {
        Hash space = waiting.isEmpty() ? null : waiting.iterator().next();
        if (space != null && offered.containsKey(space)) {
          return; // It has grown since that offer.
        } else if (space != null) {
          waiting.remove(space);
          offer(space);
        }
      }
      if (offered.isEmpty() && waiting.isEmpty() && partition == positions.length) {
        delivered = untaken.isEmpty() ? covers : null;
        stop();
      }
    }

    /** Returns false if all of it has been read. */
    private boolean readsFeed() {
      if (partition == positions.length) {
        return false;
      }
      ClusterMap map = link.cluster.map();
      List<Store.FeedEntry> page =
          mirror.partitions.get(partition).store.feed(positions[partition], PAGE_SPACES);
      for (Store.FeedEntry entry : page) {
        positions[partition] = entry.position();
        if (map.partitionOf(entry.space()).replicas().contains(link.node)
            && isOffered.test(entry.space())) {
          untaken.add(entry.space());
          waiting.add(entry.space());
        }
      }
      partition += page.size() < PAGE_SPACES ? 1 : 0;
      return true;
    }

    private void offer(Hash space) {
      Calls.Group calls = link.newCalls();
      offered.put(space, calls);
      untaken.add(space);
      Handover.Builder offer = Handover.newBuilder().setMirroredSpace(Wire.bytes(space));
      calls.ask(
          Frame.newBuilder().setHandover(offer),
          reply -> {
            calls.forget();
            offered.remove(space);
            heardAt = mirror.loop.nowMillis();
            if (reply.hasHandover() && !waiting.contains(space)) {
              untaken.remove(space);
            } else if (!reply.hasHandover()) {
              refusals++;
              problem = "it did not take space " + space + ": " + Wire.detail(reply.getRefusal());
            }
            offerMore();
          });
    }
  }
}
