package org.blindrelay.sync.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.link.SignaturePreverifier;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;

/**
 * What one round's upload and download share: their requests, their timers, and what went wrong.
 * Ending a round silences all of it, and the next starts again from what is on disk.
 */
public final class Round {
  private static final int MAX_RETRY_MILLIS = 30_000;
  public static final int FAR_MILLIS = 200;
  private static final int DRAINED_MILLIS = 2000;
  private static final int MAX_PULSE_BYTES = 2048;
  private static final int PATIENCE_MILLIS = 2000;

  /**
   * Counted in checks rather than time, so that a slow or paused device does not blame its link.
   */
  private static final int SLOW_LINK_CHECKS = 4;

  private static final int LINK_CHECK_MILLIS = 500;

  /**
   * A space had no quorum while some of its replicas were out of reach, catching up or full.
   *
   * @param isExplained whether that alone left too few. Otherwise the rest may agree next time.
   * @param isReadable whether only its upload failed, and enough are left to read it
   * @param missedReplica whether the gateway could not reach one
   */
  record Stall(
      SyncProblem problem, boolean isExplained, boolean isReadable, boolean missedReplica) {}

  public final SyncHost host;
  public final Tally tally;
  public final Calls.Group calls;
  public final SignaturePreverifier signaturePreverifier;
  public final int gateway;

  /** The gateway of the link before, if that was another node; or -1. */
  public final int lostGateway;

  public final long roundTripMillis;
  public final long startedAt;
  public final boolean isMetered;
  private final long bytesBefore;

  /** Why this round falls short, in words for the user. */
  public final Set<SyncProblem> troubles = new LinkedHashSet<>();

  final Map<Hash, Stall> stalls = new LinkedHashMap<>();

  /** The spaces that may lack records of this device, so that nothing can be dated there. */
  public Set<Hash> heldUp = Set.of();

  /** Whether the gateway could not reach enough replicas, so that another might do better. */
  public boolean gatewayCutOff;

  /** Whether a space had no quorum while the gateway could not reach one of its replicas. */
  boolean missedReplica;

  /** The nodes that, by the gateway's word, other nodes cannot reach either. */
  final Set<Integer> downForAll = new HashSet<>();

  /** Whether the gateway has shown that it has the round's requests. */
  boolean reachedGateway;

  /** Whether the gateway has said that some of them were waiting their turn. */
  boolean wasHeld;

  /** Whether it took 2 s or more to reach the gateway. Only {@link #timeLink} sets it. */
  boolean linkIsSlow;

  /** Whether it is to start again without its download if the disk fills, rather than fail. */
  public boolean yieldsWhenFull;

  /** Whether it has begun to send or fetch attachments. */
  public boolean movesAttachments;

  /** Whether it has begun to fetch some, so that the acks of its own uploads wait behind them. */
  public boolean fetchesAttachments;

  /**
   * Whether its last streams are still arriving as the next round begins. It goes on storing them
   * until that round's first answer, which comes behind them.
   */
  public boolean hasTail;

  /** The spaces whose replicas have refused its uploads. */
  public final Set<Hash> rejectedSpaces = new HashSet<>();

  /** What it uploads, but for a backlog of attachments. */
  public final Set<Hash> takenOn = new HashSet<>();

  /** The spaces that it leaves out of any {@code BriefRead}. */
  public Predicate<Hash> asksInFull = space -> false;

  /** The spaces that a brief read left to be read after it. */
  public List<Hash> readSecond = List.of();

  /** How long its brief read took, if a second read had to follow. */
  public long briefReadMillis = Long.MAX_VALUE;

  public long retryAfterMillis;
  boolean metQuota;

  private final long receivedBefore;
  private final Loop loop;
  private final Connector connector;
  private final Set<Integer> unreachable = new LinkedHashSet<>();
  private final Set<Integer> notReady = new HashSet<>();
  private final Set<Integer> full = new HashSet<>();
  private final List<IntConsumer> unreachableListeners = new ArrayList<>();
  private final List<Loop.Timer> timers = new ArrayList<>();
  private final Map<Integer, Quorums> used = new HashMap<>();
  private Runnable onEnd = () -> {};
  private boolean ended;

  public Round(SyncHost host, Loop loop, Tally tally, Connector connector) {
    this.host = host;
    this.loop = loop;
    this.tally = tally;
    this.connector = connector;
    this.calls = connector.calls.group(connector::send);
    this.signaturePreverifier = connector.signaturePreverifier;
    this.gateway = connector.gateway();
    this.lostGateway = connector.lostGateway();
    this.startedAt = loop.nowMillis();
    this.isMetered = host.following().coverage().isMetered();
    this.bytesBefore = bytesOnLink();
    this.receivedBefore = connector.bytesReceived();
    this.roundTripMillis = connector.roundTripMillis();
  }

  /** About that long, within reason, and spread so that devices do not return together. */
  public static long retryDelay(long millis, Random random) {
    int delay = (int) Math.max(1, Math.min(millis, MAX_RETRY_MILLIS));
    return delay / 2L + random.nextInt(delay);
  }

  public void end() {
    ended = true;
    calls.forget();
    timers.forEach(Loop.Timer::cancel);
    onEnd.run();
  }

  /** Call it once the requests have been sent. */
  void timeLink() {
    checkLink(SLOW_LINK_CHECKS);
  }

  private void checkLink(int checksLeft) {
    if (checksLeft == 0) {
      linkIsSlow = !reachedGateway;
    } else if (!reachedGateway) {
      after(LINK_CHECK_MILLIS, () -> checkLink(checksLeft - 1));
    }
  }

  LongSupplier leaseTimer() {
    return loop.leaseTimer();
  }

  public long nowMillis() {
    return loop.nowMillis();
  }

  /** What the link has carried either way since the round began, or has yet to. */
  long bytes() {
    return bytesOnLink() - bytesBefore;
  }

  /** Whether so much has come since it began that its time says little of the round trip. */
  boolean broughtMuch() {
    return bytesReceived() - receivedBefore > Fragments.BYTES;
  }

  /** Runs a task once nothing but pulses has come for a while. */
  void whenDrained(Runnable task) {
    long before = bytesReceived();
    after(
        DRAINED_MILLIS,
        () -> {
          if (bytesReceived() - before > MAX_PULSE_BYTES) {
            whenDrained(task);
          } else {
            task.run();
          }
        });
  }

  private long bytesOnLink() {
    return connector.bytesSent() + connector.unsentBytes() + connector.bytesReceived();
  }

  /** What all of the sync's links have brought, parts of frames included. */
  public long bytesReceived() {
    return connector.bytesReceived();
  }

  /** About how much is waiting for the link to carry it. */
  public long unsentBytes() {
    return connector.unsentBytes();
  }

  /** Whether saving a round trip is worth some more frames. */
  public boolean isFar() {
    return roundTripMillis >= FAR_MILLIS;
  }

  public boolean linksAreShort() {
    return connector.linksAreShort();
  }

  /** Sends a frame that gets no reply. */
  void tell(Frame.Builder frame) {
    connector.send(frame);
  }

  /** Returns the trouble in words. The fault may be in the device's own map. */
  public String wronglySigned(int node, String what) {
    connector.doubtMap();
    return "node " + node + ": its " + what + " is wrongly signed";
  }

  public void onEnd(Runnable task) {
    onEnd = task;
  }

  /** Runs a task later, unless the round has ended by then. */
  public Loop.Timer after(long millis, Runnable task) {
    Loop.Timer timer = loop.after(millis, () -> ifRunning(task));
    timers.add(timer);
    return timer;
  }

  /** Runs a task once a count of replies has stood still for a while. */
  public void whenSilent(IntSupplier replies, Runnable task) {
    int before = replies.getAsInt();
    after(
        PATIENCE_MILLIS + 2 * roundTripMillis,
        () -> {
          if (replies.getAsInt() == before) {
            task.run();
          } else {
            whenSilent(replies, task);
          }
        });
  }

  /** Runs a task once the current one is over, unless the round has ended by then. */
  public void soon(Runnable task) {
    loop.execute(() -> ifRunning(task));
  }

  private void ifRunning(Runnable task) {
    if (!ended && !connector.dropIfRelocated()) {
      task.run();
    }
  }

  /** The same for as long as the round lasts. */
  public Quorums quorums(Hash space) {
    ClusterMap map = host.map();
    return used.computeIfAbsent(map.partitionNumber(space), number -> new Quorums(map, number));
  }

  public List<Integer> replicas(Hash space) {
    return quorums(space).members();
  }

  /** By the map that gave the {@link #replicas}. The device's may have other nodes by now. */
  public PublicKey keyOf(Hash space, int node) {
    return quorums(space).map().nodes().get(node).key();
  }

  /** Whether the device's map no longer agrees with what this round has asked. */
  boolean isOutdated() {
    return used.entrySet().stream().anyMatch(e -> !e.getValue().holdsIn(host.map(), e.getKey()));
  }

  public void onUnreachable(IntConsumer listener) {
    unreachableListeners.add(listener);
  }

  /** The gateway says that requests to a node may have been lost. */
  public void unreachable(int node) {
    unreachable.add(node);
    new ArrayList<>(unreachableListeners).forEach(each -> ifRunning(() -> each.accept(node)));
  }

  Set<Integer> unreachableNodes() {
    return unreachable;
  }

  public String refused(int node, Refusal refusal) {
    if (refusal.getReason() == Refusal.Reason.DISK_FULL) {
      full.add(node);
    } else if (refusal.getReason() == Refusal.Reason.NOT_READY
        && !refusal.getDetail().contains(Refused.ACCESS_DAMAGED)) {
      notReady.add(node); // That damage may take this very device to mend.
    }
    retryAfterMillis = Math.max(retryAfterMillis, refusal.getRetryAfterMs());
    metQuota |= refusal.getAtQuota();
    return "node " + node + ": " + Wire.detail(refusal);
  }

  /** Records that a space had no quorum for a read. */
  public void noQuorum(Hash space, String toDo, Set<String> refusals) {
    noQuorum(space, SyncProblem.Kind.NO_QUORUM, toDo, refusals, false);
  }

  /** The same for an upload. */
  public void noQuorum(Hash space, SyncProblem.Kind kind, String toDo, Set<String> refusals) {
    noQuorum(space, kind, toDo, refusals, true);
  }

  private void noQuorum(
      Hash space, SyncProblem.Kind kind, String toDo, Set<String> refusals, boolean isUpload) {
    List<Integer> lost = new ArrayList<>(replicas(space));
    lost.retainAll(unreachable);
    missedReplica |= !lost.isEmpty();
    Quorums quorums = quorums(space);
    gatewayCutOff |=
        quorums.canForm(slot -> true)
            && !quorums.canForm(slot -> !lost.contains(quorums.members().get(slot)));
    List<String> causes = new ArrayList<>(refusals);
    lost.forEach(node -> causes.add("node " + node + " is unreachable"));
    String cause = causes.isEmpty() ? "no two agreed in time" : String.join("; ", causes);
    SyncProblem problem =
        SyncProblem.in(
            host,
            space,
            kind,
            "no two replicas could " + toDo + " space " + host.describe(space) + ": " + cause);
    troubles.add(problem);
    Predicate<Integer> reads = node -> !lost.contains(node) && !notReady.contains(node);
    Predicate<Integer> serves = reads.and(node -> !full.contains(node));
    boolean isExplained = !canForm(quorums, serves);
    if (isExplained
        || (kind == SyncProblem.Kind.NO_QUORUM
            && retryAfterMillis == 0
            && !quorums.members().stream().allMatch(serves))) {
      Stall stall =
          new Stall(problem, isExplained, isUpload && canForm(quorums, reads), !lost.isEmpty());
      stalls.merge(space, stall, (one, other) -> one.isReadable ? other : one);
    }
  }

  private static boolean canForm(Quorums quorums, Predicate<Integer> nodes) {
    return quorums.canForm(slot -> nodes.test(quorums.members().get(slot)));
  }
}
