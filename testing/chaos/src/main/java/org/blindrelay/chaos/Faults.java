package org.blindrelay.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * Inflicts and lifts faults on a local cluster, from one thread.
 *
 * <p>Any number of nodes may be dead, frozen or cut off at once. Only one at a time loses data,
 * until it votes again: an item acked by two replicas is not promised to outlive both their disks.
 */
final class Faults {
  enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLL_BACK,
    RESTART_ALL
  }

  record Active(Kind kind, List<Integer> nodes, long since) {}

  /** No fault here damages a store's log, so a node that finds it damaged is wrong. */
  private static final List<String> BAD_NEWS =
      List.of("hit a bug", "membership failed", "the disk went back");

  private final LocalCluster cluster;
  private final Audit audit;
  private final @Nullable FirstVotes firstVotes;
  private final RecordFile record;
  private final Random random;
  private final List<Integer> all;
  private final List<Active> active = new ArrayList<>();
  private final Map<Integer, Long> catchingUpSince = new HashMap<>();
  private final Set<Integer> down = new HashSet<>();
  private final Set<Integer> ranSinceBackup = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> lostDataAt = new ConcurrentHashMap<>();
  private IntConsumer prepare = node -> {};
  private int lostData = -1;
  private int wipes;
  private boolean repairing;

  Faults(
      LocalCluster cluster,
      Audit audit,
      @Nullable FirstVotes firstVotes,
      RecordFile record,
      Random random) {
    this.firstVotes = firstVotes;
    this.cluster = cluster;
    this.audit = audit;
    this.record = record;
    this.random = random;
    this.all = new ArrayList<>(cluster.present());
  }

  List<Active> active() {
    return List.copyOf(active);
  }

  /** The nodes that faults can strike. */
  List<Integer> nodes() {
    return List.copyOf(all);
  }

  void beforeAdmitting(IntConsumer step) {
    prepare = step;
  }

  /** Backs a node up, and starts it. Call it only with no fault active. */
  void admit(int node) {
    if (!all.contains(node)) {
      all.add(node);
    }
    prepare.accept(node);
    cluster.backup(node);
    catchingUpSince.put(node, record.now());
    cluster.start(node);
  }

  /** Leaves a node alone from now on. Call it only with no fault active. */
  void forget(int node) {
    all.remove(Integer.valueOf(node));
    catchingUpSince.remove(node);
  }

  /** While the data of a node that is gone has no third copy, no other disk is harmed. */
  void setRepairing(boolean on) {
    repairing = on;
  }

  Active inflict(Kind drawn) {
    noticeExits();
    Kind kind = repairing && (drawn == Kind.WIPE || drawn == Kind.ROLL_BACK) ? Kind.KILL : drawn;
    int node = victim(kind);
    return inflict(kind, node, kind == Kind.RESTART_ALL ? nodes() : List.of(node));
  }

  /** A fault that kills, after which these nodes also have no mark in memory. */
  Active cutPower(Kind kind, List<Integer> nodes) {
    Active fault = inflict(kind, nodes.get(0), List.copyOf(nodes));
    nodes.forEach(cluster::loseMark);
    return fault;
  }

  private Active inflict(Kind kind, int node, List<Integer> nodes) {
    switch (kind) {
      case PAUSE -> cluster.pause(node);
      case ISOLATE -> cluster.isolate(node);
      case KILL, WIPE, ROLL_BACK, RESTART_ALL -> {
        nodes.stream()
            .map(one -> Waiting.inBackground(() -> cluster.kill(one)))
            .toList()
            .forEach(CompletableFuture::join);
        down.addAll(nodes);
        treatDisk(kind, node);
      }
    }
    Active fault = new Active(kind, nodes, record.now());
    active.add(fault);
    return fault;
  }

  /** A node that is under several faults comes back only with the last of them. */
  void lift(Active fault) {
    active.remove(fault);
    String name = fault.kind.name().toLowerCase(Locale.ROOT);
    record.add(new Fault(record.now(), fault.since, name, fault.nodes, fault.kind != Kind.ISOLATE));
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    for (int node : fault.nodes) {
      List<Kind> left =
          active.stream().filter(other -> other.nodes.contains(node)).map(Active::kind).toList();
      if (!left.contains(Kind.ISOLATE)) {
        cluster.rejoin(node);
      }
      if (left.stream().allMatch(Kind.ISOLATE::equals)) {
        cluster.resume(node);
        if (down.remove(node)) {
          catchingUpSince.put(node, record.now());
          starts.add(Waiting.inBackground(() -> start(node)));
        }
      }
    }
    starts.forEach(CompletableFuture::join);
  }

  private void start(int node) {
    long since = record.now();
    cluster.start(node);
    if (firstVotes != null) {
      firstVotes.started(node, since, lostDataAt.getOrDefault(node, 0L));
    }
  }

  /** Audits each restarted node as soon as it votes. Call it only with no fault active. */
  boolean allCaughtUp() {
    noticeExits();
    List.copyOf(catchingUpSince.keySet()).forEach(this::hasCaughtUp);
    if (lostData >= 0 && !catchingUpSince.containsKey(lostData) && allVotersReturned()) {
      lostData = -1;
    }
    return catchingUpSince.isEmpty() && lostData < 0;
  }

  /** Audits a restarted node, if it votes by now. */
  boolean hasCaughtUp(int node) {
    Long since = catchingUpSince.get(node);
    if (since != null && audit.restarted(node, since)) {
      catchingUpSince.remove(node);
      ranSinceBackup.add(node);
    }
    return !catchingUpSince.containsKey(node);
  }

  /** The final audit asks nothing of the voters, so a run that ends early could otherwise pass. */
  void noticeNoRecovery() {
    String what =
        "it did not recover: nodes %s did not vote, or voters did not return"
            .formatted(catchingUpSince.keySet());
    record.add(new Failed(record.now(), "the cluster", what));
  }

  private boolean allVotersReturned() {
    ClusterStatus status = audit.status();
    return status.votersReady() == status.voters().stream().filter(all::contains).count();
  }

  private int victim(Kind kind) {
    if (kind != Kind.WIPE && kind != Kind.ROLL_BACK) {
      return all.get(random.nextInt(all.size()));
    }
    lostData = lostData < 0 ? all.get(random.nextInt(all.size())) : lostData;
    return lostData;
  }

  /** Backs up an idle cluster, so that there is always an old disk to go back to. */
  void backUpAll() {
    all.forEach(cluster::backup);
    cluster.up();
    ranSinceBackup.addAll(all);
  }

  private void treatDisk(Kind kind, int node) {
    if (firstVotes != null && (kind == Kind.WIPE || kind == Kind.ROLL_BACK)) {
      firstVotes.diskReplaced(node);
    }
    if (kind == Kind.WIPE) {
      // A node that knows of its loss starts in another way than one with bare keys.
      if (wipes++ % 2 == 0) {
        cluster.loseStore(node);
      } else {
        cluster.wipe(node);
      }
      lostDataAt.put(node, record.now());
    } else if (kind == Kind.ROLL_BACK) {
      cluster.restore(node);
      if (ranSinceBackup.contains(node)) {
        lostDataAt.put(node, record.now());
      }
    } else if (node != lostData && random.nextBoolean()) {
      cluster.backup(node);
      ranSinceBackup.remove(node);
    }
  }

  /** A node starts afresh after a bug with no exit, so only its log tells. */
  void noticeLoggedBugs() throws IOException {
    for (int node = 0; node < cluster.map().nodes().size(); node++) {
      String name = "node " + node;
      Files.readAllLines(cluster.logFile(node)).stream()
          .filter(line -> BAD_NEWS.stream().anyMatch(line::contains))
          .forEach(line -> record.add(new Failed(record.now(), name, line)));
    }
  }

  private void noticeExits() {
    for (int node : all) {
      if (!down.contains(node) && !cluster.isRunning(node)) {
        record.add(new Failed(record.now(), "node " + node, "it exited by itself; see its log"));
        cluster.start(node);
      }
    }
  }
}
