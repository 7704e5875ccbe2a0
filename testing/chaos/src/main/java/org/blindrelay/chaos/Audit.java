package org.blindrelay.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.Inspector;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.server.Operator;

/**
 * Asks nodes, on this machine or others, whether they vote and whether they hold what was acked.
 * For one thread.
 */
final class Audit implements AutoCloseable {
  static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);

  private final RecordFile record;
  private final Operator operator;
  private final Map<Hash, Inspector> inspectors = new HashMap<>();

  Audit(Path clusterDir, RecordFile record) {
    this.record = record;
    this.operator = new Operator(clusterDir);
  }

  ClusterStatus status() {
    return operator.status();
  }

  /** Where a space is, by the last status. */
  ClusterMap.Partition placement(Founded space) {
    return operator.clusterConfig().map().partitionOf(Hash.fromHex(space.id()));
  }

  /**
   * If a node votes and says that it has caught up, records what it lacks of what was acked before
   * it started.
   *
   * @return false if that has to be tried again
   */
  boolean restarted(int node, long startedAt) {
    for (Founded space : record.events(Founded.class)) {
      Member member = status().node(node);
      if (member.state() != State.SERVING
          || (placement(space).replicas().contains(node)
              && !whileVoting(member, space, startedAt))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Records what a replica lacks of what was acked before some time, provided that the same process
   * votes in the same epoch before and after it is asked. Returns whether it did.
   */
  boolean whileVoting(Member before, Founded space, long since) {
    long epoch = placement(space).epoch();
    List<String> missing;
    try {
      if (inspector(before.node()).status(STATUS_LIMIT).getBehind()) {
        return false;
      }
      missing = missing(before.node(), space, since);
    } catch (BlindrelayException e) {
      return false;
    }
    Member after = status().node(before.node());
    boolean steady =
        before.state() == State.SERVING
            && after.state() == State.SERVING
            && after.pid() == before.pid()
            && placement(space).epoch() == epoch;
    if (steady) {
      record.add(new Audited(record.now(), since, before.node(), space.space(), missing, true));
    }
    return steady;
  }

  /**
   * With the devices idle, records what each replica lacks once moves and repair have had their
   * time.
   *
   * @return false if the cluster does not settle
   */
  boolean everyReplica() {
    if (!Waiting.until(RECOVERY_LIMIT, () -> isSettled(status()))) {
      ClusterStatus status = status();
      String what =
          "it did not settle: " + status.movesLeft() + " moves left, " + status.troubles();
      record.add(new Failed(record.now(), "the cluster", what));
      return false;
    }
    long since = record.now();
    for (Founded space : record.events(Founded.class)) {
      for (int node : placement(space).replicas()) {
        Duration left = RECOVERY_LIMIT.minusNanos(record.now() - since);
        Waiting.until(left, () -> missing(node, space, since).isEmpty());
        List<String> missing = missing(node, space, since);
        record.add(new Audited(record.now(), since, node, space.space(), missing, false));
      }
    }
    return true;
  }

  private static boolean isSettled(ClusterStatus status) {
    return status.movesLeft() == 0
        && status.troubles().isEmpty()
        && status.nodes().stream().noneMatch(node -> node.absent() && node.answers());
  }

  private List<String> missing(int node, Founded space, long ackedBefore) {
    return inspector(node)
        .missing(Hash.fromHex(space.id()), acked(record, space, ackedBefore))
        .stream()
        .map(Hash::toString)
        .toList();
  }

  /** The items that a replica must hold, of those acked before some time. */
  static List<Hash> acked(RecordFile record, Founded space, long ackedBefore) {
    Set<String> snapshots =
        record.events(Described.class).stream()
            .filter(item -> item.kind() == Described.Kind.SNAPSHOT)
            .map(Described::item)
            .collect(Collectors.toSet());
    return record.events(Acked.class).stream()
        .filter(ack -> ack.space().equals(space.space()) && ack.at() < ackedBefore)
        .map(Acked::item)
        .filter(item -> !snapshots.contains(item))
        .distinct()
        .map(Hash::fromHex)
        .toList();
  }

  private Inspector inspector(int node) {
    ClusterMap map = operator.clusterConfig().map();
    return inspectors.computeIfAbsent(
        map.nodes().get(node).tlsPin(),
        unused -> new Inspector(map, node, ClusterLayout.node(operator.dir(), node)));
  }

  @Override
  public void close() {
    inspectors.values().forEach(Inspector::close);
    operator.close();
  }
}
