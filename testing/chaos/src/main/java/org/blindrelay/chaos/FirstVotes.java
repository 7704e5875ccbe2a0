package org.blindrelay.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Audited;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Inspector;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.wire.NodeStatus;

/**
 * Audits each new process within milliseconds of its first vote, also while other faults last. A
 * later audit lets off a node that votes too soon and then copies quickly. The spaces must not
 * move.
 *
 * <p>A process that has resumed votes while it is behind. It must then hold all that it had {@link
 * Fsynced} and all that was acked before its disk last lost anything, and the rest by the time it
 * says that it has caught up.
 */
final class FirstVotes implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final Path clusterDir;
  private final RecordFile record;
  private final List<CompletableFuture<Void>> watches = new ArrayList<>();
  private final List<Fsynced> fsynced = new ArrayList<>();
  private volatile boolean over;

  FirstVotes(LocalCluster cluster, Path clusterDir, RecordFile record) {
    this.cluster = cluster;
    this.clusterDir = clusterDir;
    this.record = record;
    for (int node = 0; node < cluster.map().nodes().size(); node++) {
      fsynced.add(new Fsynced(node, inspector(node), record));
    }
  }

  private Inspector inspector(int node) {
    return new Inspector(cluster.map(), node, ClusterLayout.node(clusterDir, node));
  }

  /** Call it while the node is down. */
  void diskReplaced(int node) {
    fsynced.get(node).diskReplaced();
  }

  /** Call it once the process runs, with 0 if its disk never lost anything. Thread-safe. */
  synchronized void started(int node, long since, long lostDataAt) {
    long pid = cluster.pid(node);
    Set<Hash> kept = fsynced.get(node).items();
    watches.add(
        Waiting.inBackground(() -> watch(node, pid, since, kept, status -> !status.getBehind())));
    watches.add(Waiting.inBackground(() -> watch(node, pid, lostDataAt, kept, status -> true)));
  }

  private void watch(int node, long pid, long since, Set<Hash> kept, Predicate<NodeStatus> when) {
    Map<Founded, List<Hash>> due = new HashMap<>();
    record.events(Founded.class).stream()
        .filter(space -> space.replicas().contains(node))
        .forEach(space -> due.put(space, due(space, since, kept)));
    try (Inspector inspector = inspector(node)) {
      while (!over && runs(node, pid)) {
        List<Audited> audits = auditIfVoting(inspector, node, since, due, when);
        if (!audits.isEmpty() && runs(node, pid)) {
          audits.forEach(record::add);
          return;
        }
        Waiting.sleep(POLL);
      }
    }
  }

  private List<Hash> due(Founded space, long since, Set<Hash> kept) {
    Set<Hash> due = new LinkedHashSet<>(Audit.acked(record, space, since));
    Audit.acked(record, space, record.now()).stream().filter(kept::contains).forEach(due::add);
    return List.copyOf(due);
  }

  private List<Audited> auditIfVoting(
      Inspector inspector,
      int node,
      long since,
      Map<Founded, List<Hash>> due,
      Predicate<NodeStatus> when) {
    List<Audited> audits = new ArrayList<>();
    try {
      NodeStatus status = inspector.status(STATUS_LIMIT);
      if (status.getVoting() == status.getPartitions() && when.test(status)) {
        due.forEach(
            (space, ids) -> {
              List<String> missing =
                  inspector.missing(Hash.fromHex(space.id()), ids).stream()
                      .map(Hash::toString)
                      .toList();
              audits.add(new Audited(record.now(), since, node, space.space(), missing, true));
            });
      }
      return audits;
    } catch (BlindrelayException silent) {
      return List.of();
    }
  }

  private boolean runs(int node, long pid) {
    try {
      return cluster.pid(node) == pid;
    } catch (BlindrelayException stopped) {
      return false;
    }
  }

  @Override
  public synchronized void close() {
    over = true;
    watches.forEach(CompletableFuture::join);
    fsynced.forEach(Fsynced::close);
  }
}
