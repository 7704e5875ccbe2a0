package org.blindrelay.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Audited;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Inspector;
import org.blindrelay.wire.NodeStatus;

/**
 * Asks nodes, on this machine or others, whether they vote and whether they hold what was acked.
 */
final class Audit implements AutoCloseable {
  static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(5);

  private final RecordFile record;
  private final List<Inspector> inspectors;

  Audit(Path clusterDir, ClusterMap map, RecordFile record) {
    this.record = record;
    this.inspectors =
        IntStream.range(0, map.nodes().size())
            .mapToObj(node -> new Inspector(map, node, ClusterLayout.node(clusterDir, node)))
            .toList();
  }

  boolean votes(int node) {
    try {
      NodeStatus status = inspectors.get(node).status(STATUS_LIMIT);
      return status.getVoting() == status.getPartitions();
    } catch (BlindrelayException e) {
      return false;
    }
  }

  /** Records what a node that has just begun to vote lacks of what was acked before it started. */
  void restarted(int node, long startedAt) {
    for (Founded space : record.events(Founded.class)) {
      if (space.replicas().contains(node)) {
        List<String> missing = missing(node, space, startedAt);
        record.add(new Audited(record.now(), startedAt, node, space.space(), missing, true));
      }
    }
  }

  /**
   * With the devices idle, records what each replica lacks once repair has had its time.
   *
   * @return false if some node does not come back
   */
  boolean everyReplica() {
    for (int node = 0; node < inspectors.size(); node++) {
      int asked = node;
      if (!Waiting.until(RECOVERY_LIMIT, () -> votes(asked))) {
        record.add(new Failed(record.now(), "node " + node, "it did not come back to vote"));
        return false;
      }
    }
    long since = record.now();
    for (Founded space : record.events(Founded.class)) {
      for (int node : space.replicas()) {
        Duration left = RECOVERY_LIMIT.minusNanos(record.now() - since);
        Waiting.until(left, () -> missing(node, space, since).isEmpty());
        List<String> missing = missing(node, space, since);
        record.add(new Audited(record.now(), since, node, space.space(), missing, false));
      }
    }
    return true;
  }

  private List<String> missing(int node, Founded space, long ackedBefore) {
    Set<String> snapshots =
        record.events(Described.class).stream()
            .filter(item -> item.kind() == Described.Kind.SNAPSHOT)
            .map(Described::item)
            .collect(Collectors.toSet());
    List<Hash> acked =
        record.events(Acked.class).stream()
            .filter(ack -> ack.space().equals(space.space()) && ack.at() < ackedBefore)
            .map(Acked::item)
            .filter(item -> !snapshots.contains(item))
            .distinct()
            .map(Hash::fromHex)
            .toList();
    return inspectors.get(node).missing(Hash.fromHex(space.id()), acked).stream()
        .map(Hash::toString)
        .toList();
  }

  @Override
  public void close() {
    inspectors.forEach(Inspector::close);
  }
}
