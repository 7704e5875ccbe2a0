package org.blindrelay.sync.download;

import static org.blindrelay.format.FormatException.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.Deadline;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.attachments.AttachmentDownload;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.link.LineWaits;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Blocking questions to one space's replicas, over one connection. Unlike a sync it moves no cursor
 * and takes no lease, so it never says that anything is up to date. Call it without the lock.
 */
public final class Lookups implements AutoCloseable {
  /** The most ids, and bytes, that one {@link #get} may ask for. */
  public static final int MAX_IDS = 512;

  public static final int MAX_BYTES = 4 << 20;

  private static final int MAX_LISTED_IDS = 1 << 20;
  private static final int QUORUM = 2;
  private static final int MAX_GATEWAYS = 3;
  private static final int STALL_MILLIS = 2000;
  private static final int RECEIPT_WAIT_MILLIS = 2000;

  private final SyncHost host;
  private final Hash space;
  private final Loop loop;
  private final Consumer<BooleanSupplier> runUntil;
  private final Connector connector;
  private final List<Integer> replicas = new ArrayList<>();
  private final Calls.Group open;

  /** The replicas that owe a reply to the current request. */
  private final Set<Integer> awaited = new HashSet<>();

  private Runnable resend = () -> {};
  private String trouble = "no replica answered";
  private final Deadline deadline;
  private final LineWaits turns;
  private @Nullable Round round;
  private long replies;
  private boolean timedOut;
  private boolean missedAny;
  private boolean isPending;

  /** {@code runUntil} runs the loop on the calling thread, until a condition holds. */
  public Lookups(
      SyncHost host,
      Loop loop,
      Consumer<BooleanSupplier> runUntil,
      Dialer dialer,
      Hash space,
      @Nullable Duration timeout) {
    this.host = host;
    this.space = space;
    this.loop = loop;
    this.runUntil = runUntil;
    replicas.addAll(host.map().partitionOf(space).replicas());
    this.connector = new Connector(host, loop, dialer);
    this.open = connector.calls.group(connector::send);
    this.turns = new LineWaits(connector.monitor);
    this.deadline =
        new Deadline(loop, timeout, () -> turns.progress(replies), () -> timedOut = true);
    connector.onMapChange(() -> follow(host.map().partitionOf(space).replicas()));
    connector.start(new Events());
  }

  private void follow(List<Integer> now) {
    if (!replicas.containsAll(now)) {
      replicas.clear();
      replicas.addAll(now);
      awaited.clear();
      open.forget();
      resend.run();
    }
  }

  /**
   * Returns what the first two replicas to answer list between them, with each item's size, or null
   * unless two could answer. Whatever was acked is on one of any two.
   */
  public @Nullable Map<Hash, Integer> locate(Locate.Builder request) {
    request.setSpace(Wire.bytes(space));
    Map<Hash, Integer> found = new LinkedHashMap<>();
    Set<Integer> answered = new HashSet<>();
    Runnable send =
        () -> {
          for (int node : replicas) {
            list(node, request.setAfter(0).build(), found, answered);
          }
        };
    BooleanSupplier enough = () -> answered.size() >= QUORUM;
    atAnyGateway(() -> await(send, enough), enough);
    replicas.sort(Comparator.comparing(node -> !answered.contains(node)));
    return enough.getAsBoolean() ? found : null;
  }

  private void list(int node, Locate request, Map<Hash, Integer> found, Set<Integer> answered) {
    ask(
        node,
        Frame.newBuilder().setLocate(request),
        reply -> {
          Listing listing = reply.getListing();
          List<Hash> ids = Wire.hashes(listing.getIds());
          check(reply.hasListing() && listing.getWeightsCount() == ids.size(), "a bad listing");
          check(found.size() < MAX_LISTED_IDS, "a listing does not end");
          for (int i = 0; i < ids.size(); i++) {
            found.put(ids.get(i), listing.getWeights(i));
          }
          if (listing.getMore()) {
            Locate rest = request.toBuilder().setAfter(listing.getEnd().getPosition()).build();
            list(node, rest, found, answered);
          } else {
            answered.add(node);
          }
          return !listing.getMore();
        });
  }

  /**
   * Gets items or parts from one replica after another, until each has been accepted.
   *
   * @param accept whether these are the right bytes; called with the device locked
   */
  public void get(List<Hash> ids, boolean parts, BiPredicate<Hash, byte[]> accept) {
    Set<Hash> lacking = new LinkedHashSet<>(ids);
    atAnyGateway(
        () -> {
          for (int i = 0; i < replicas.size() && !lacking.isEmpty(); i++) {
            getWhilePending(i, parts, lacking, accept);
          }
        },
        lacking::isEmpty);
    if (!lacking.isEmpty()) {
      throw new FormatException(
          "no replica sent a good copy of " + lacking.iterator().next().brief());
    }
  }

  /** The same for items of which any one will do, and none need exist. Returns whether one came. */
  public boolean getAny(List<Hash> ids, BiPredicate<Hash, byte[]> accept) {
    Set<Hash> lacking = new LinkedHashSet<>(ids);
    BooleanSupplier hasOne = () -> !lacking.containsAll(ids);
    atAnyGateway(
        () -> {
          for (int i = 0; i < replicas.size() && !ids.isEmpty() && !hasOne.getAsBoolean(); i++) {
            getWhilePending(i, false, lacking, accept);
          }
        },
        hasOne);
    return hasOne.getAsBoolean();
  }

  /** Stays with a replica for as long as it says that parts are on their way from its buckets. */
  private void getWhilePending(
      int turn, boolean parts, Set<Hash> lacking, BiPredicate<Hash, byte[]> accept) {
    for (int tries = 0; tries < AttachmentDownload.MAX_TRIES; tries++) {
      isPending = false;
      await(() -> get(replicas.get(turn), parts, lacking, accept), lacking::isEmpty);
      if (!isPending || lacking.isEmpty()) {
        return;
      }
      AtomicBoolean isDue = new AtomicBoolean();
      loop.after(AttachmentDownload.ASK_AGAIN_MILLIS, () -> isDue.set(true));
      runUntil.accept(isDue::get);
    }
  }

  private void get(int node, boolean parts, Set<Hash> lacking, BiPredicate<Hash, byte[]> accept) {
    List<Hash> asked = new ArrayList<>(lacking);
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(space));
    ask(
        node,
        Frame.newBuilder()
            .setGet(parts ? get.setParts(Wire.bytes(asked)) : get.setItems(Wire.bytes(asked))),
        reply -> {
          boolean last = false;
          for (Objects.Body body : reply.getObjects().getBodiesList()) {
            check(
                body.getIndex() >= 0 && body.getIndex() < asked.size(), "an object not asked for");
            Hash id = asked.get(body.getIndex());
            if (parts && body.getPending()) {
              isPending = true;
              trouble = "node " + node + " waits for its cold tier";
            } else if (lacking.contains(id) && accept.test(id, body.getEncoded().toByteArray())) {
              lacking.remove(id);
            }
            last = body.getIndex() == asked.size() - 1;
          }
          return last;
        });
  }

  /** Gets a whole document, and keeps it {@link Ahead}. Returns why it could not, or null. */
  public @Nullable String getAhead(Topic document) {
    String whyNot = listAndGet(document);
    Ahead ahead = host.following().ahead();
    boolean isOvertaken =
        host.transact(
            () ->
                Optional.ofNullable(ahead.find(space, document))
                    .filter(Ahead.Listed::isUnsettled)
                    .isPresent());
    return whyNot == null && isOvertaken ? listAndGet(document) : whyNot;
  }

  private @Nullable String listAndGet(Topic document) {
    WantedDocument wanted = new WantedDocument();
    inRounds(
        (next, acks) ->
            new DocumentBatch(next, space, acks, wanted, awaited::clear).start(List.of(document)),
        () -> wanted.isHere);
    return wanted.isHere ? null : trouble;
  }

  /** Tries to get receipts for a queued item that came from one replica. */
  public void confirm(Outbox.Entry entry) {
    Upload.Manner manner = new Upload.Manner(RECEIPT_WAIT_MILLIS, false, true, false, false);
    AtomicBoolean isOver = new AtomicBoolean();
    inRounds(
        (next, acks) ->
            new Upload(next, acks, List.of(entry), manner, () -> isOver.set(true)).start(),
        isOver::get);
  }

  /** Begins a job anew on each link. */
  private void inRounds(BiConsumer<Round, Acks> job, BooleanSupplier isDone) {
    SyncObserver nobody = new SyncObserver() {};
    Tally tally = host.transact(() -> new Tally(new Arrivals(host), nobody));
    Runnable begin =
        () -> {
          endRound();
          round = new Round(host, loop, tally, connector);
          job.accept(round, new Acks(host, tally, nobody));
        };
    Runnable send =
        () -> {
          awaited.addAll(replicas);
          loop.execute(begin);
        };
    atAnyGateway(() -> await(send, isDone), isDone);
  }

  private final class WantedDocument implements DocumentBatch.Plan {
    boolean isHere;

    @Override
    public Cursor knownUpTo(int slot) {
      return Cursor.START;
    }

    @Override
    public boolean mayTake(Topic document, long bytes) {
      return bytes <= DocumentBatch.MAX_BYTES;
    }

    @Override
    public void ended(Topic document, @Nullable String whyNot) {
      isHere = whyNot == null;
      trouble = whyNot == null ? trouble : whyNot;
    }
  }

  private void endRound() {
    if (round != null) {
      round.end();
      round = null;
    }
  }

  /** Why the last request that failed did. */
  public String trouble() {
    return trouble;
  }

  public long bytesReceived() {
    return connector.bytesReceived();
  }

  @Override
  public void close() {
    deadline.cancel();
    connector.stop();
  }

  /** {@code onReply} returns whether the node has said all that it will. */
  private void ask(int node, Frame.Builder request, Function<Frame, Boolean> onReply) {
    awaited.add(node);
    open.ask(
        request.setNode(node),
        reply -> {
          try {
            check(!reply.hasRefusal(), Wire.detail(reply.getRefusal()));
            if (onReply.apply(reply)) {
              awaited.remove(node);
            }
          } catch (FormatException e) {
            trouble = "node " + node + ": " + e.getMessage();
            awaited.remove(node);
          }
        });
  }

  /** A replica that this gateway cannot reach may be sound, and the gateway cut off. */
  private void atAnyGateway(Runnable attempt, BooleanSupplier enough) {
    for (int tries = 1; ; tries++) {
      missedAny = false;
      attempt.run();
      if (enough.getAsBoolean() || !missedAny || tries == MAX_GATEWAYS) {
        return;
      }
      AtomicBoolean dropped = new AtomicBoolean();
      loop.execute(
          () -> {
            connector.drop("it cannot reach the other replicas");
            dropped.set(true);
          });
      runUntil.accept(dropped::get);
    }
  }

  private void missed(int node) {
    if (awaited.remove(node)) {
      missedAny = true;
      trouble = "node " + node + " is unreachable";
      if (round != null) {
        round.unreachable(node);
      }
    }
  }

  /** Sends, again on each new link, until there is enough or nobody is left to wait for. */
  private void await(Runnable send, BooleanSupplier enough) {
    resend = send;
    send.run();
    Stall stall = new Stall();
    runUntil.accept(() -> timedOut || awaited.isEmpty() || enough.getAsBoolean());
    stall.timer.cancel();
    endRound();
    resend = () -> {};
    open.forget();
    awaited.clear();
    if (timedOut) {
      throw new BlindrelayException(
          ("the cluster did not answer in time (" + trouble + "); ")
              + connector.advice().stream().findFirst().orElse("try again"));
    }
  }

  /**
   * Gives up on frozen replicas, but not on a line. The gateway's pulses stay under a byte a
   * millisecond.
   */
  private final class Stall {
    private long bytes = connector.bytesReceived();
    private boolean delivered;
    private Loop.Timer timer = loop.after(STALL_MILLIS, this::check);

    private void check() {
      long now = connector.bytesReceived();
      if (delivered && !connector.monitor.isHeld() && now > bytes && now - bytes < STALL_MILLIS) {
        List.copyOf(awaited).forEach(Lookups.this::missed);
      }
      bytes = now;
      delivered = connector.monitor.isAllDelivered() && !connector.monitor.isHeld();
      timer = loop.after(STALL_MILLIS, this::check);
    }
  }

  private final class Events implements Connector.Events {
    @Override
    public void connected() {
      open.forget();
      resend.run();
    }

    @Override
    public void received(Frame frame) {
      frame.getPulse().getUnreachableList().forEach(Lookups.this::missed);
      replies += connector.calls.deliver(frame) && !frame.hasRefusal() ? 1 : 0;
    }

    @Override
    public void lost(String reason, boolean notEnrolled) {
      trouble = reason;
    }
  }
}
