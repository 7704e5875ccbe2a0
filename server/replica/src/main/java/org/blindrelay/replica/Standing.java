package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.wire.NodeStatus;

/** The latest durable report on each of a node's partitions. Thread-safe. */
public final class Standing {
  private final int self;
  private final NodeEvents events;
  private final Map<Integer, PartitionReport> reports = new TreeMap<>();

  /** Where the map makes this node a replica. A newcomer is not one yet. */
  private List<Integer> seats = List.of();

  /** The partitions whose replicas have been away, and are still fetching what they missed. */
  private final Set<Integer> behind = new HashSet<>();

  private volatile boolean caughtUp;
  private volatile Runnable whenBack = () -> {};
  private boolean announcedVote;
  private boolean announced;

  Standing(int self, NodeEvents events) {
    this.self = self;
    this.events = events;
  }

  synchronized void adopt(ClusterMap map) {
    seats = new ArrayList<>();
    for (int partition = 0; partition < map.partitions().size(); partition++) {
      if (map.partitions().get(partition).replicas().contains(self)) {
        seats.add(partition);
      }
    }
    update();
  }

  /** A copy on the disk counts before its shard reports, or the node would seem to be empty. */
  synchronized void found(int partition, ClusterMap map) {
    if (partition < map.partitions().size()) {
      ClusterMap.Partition placement = map.partitions().get(partition);
      Phase phase = placement.members().contains(self) ? Phase.ANNOUNCING : Phase.LEAVING;
      reports.put(partition, new PartitionReport(partition, placement.epoch(), phase, List.of()));
    }
  }

  synchronized void put(PartitionReport report) {
    reports.put(report.partition(), report);
    update();
  }

  synchronized void setBehind(int partition, boolean isBehind) {
    if (isBehind ? behind.add(partition) : behind.remove(partition)) {
      update();
    }
  }

  /** The task runs on a shard's loop, each time that it hears a peer after a long silence. */
  public void whenBack(Runnable task) {
    whenBack = task;
  }

  void cameBack() {
    whenBack.run();
  }

  private void update() {
    boolean votes = seats.stream().allMatch(this::votesIn);
    caughtUp = votes && behind.isEmpty();
    if (votes && !seats.isEmpty() && !(caughtUp ? announced : announcedVote)) {
      announcedVote = true;
      announced = caughtUp;
      String how = caughtUp ? "caught up" : "resumed";
      events.log(how + ", and voting in all " + seats.size() + " partitions");
    }
  }

  /** Whether it votes everywhere, and holds all that was acked while it was away. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  synchronized void forget(int partition) {
    reports.remove(partition);
    update();
  }

  public synchronized List<PartitionReport> reports() {
    return List.copyOf(reports.values());
  }

  synchronized NodeStatus status() {
    return NodeStatus.newBuilder()
        .setPartitions(seats.size())
        .setVoting((int) seats.stream().filter(this::votesIn).count())
        .setBehind(!behind.isEmpty())
        .setUnconfirmed(reports.values().stream().anyMatch(one -> one.phase() == Phase.UNCONFIRMED))
        .build();
  }

  private boolean votesIn(int partition) {
    PartitionReport report = reports.get(partition);
    return report != null && report.phase() == Phase.VOTING;
  }
}
