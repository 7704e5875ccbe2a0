package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  }

  synchronized void put(PartitionReport report) {
    reports.put(report.partition(), report);
    if (!announced && report.phase() == Phase.VOTING && !seats.isEmpty() && votesEverywhere()) {
      announced = true;
      events.log("caught up, and voting in all " + seats.size() + " partitions");
    }
  }

  synchronized void forget(int partition) {
    reports.remove(partition);
  }

  public synchronized List<PartitionReport> reports() {
    return List.copyOf(reports.values());
  }

  public synchronized boolean votesEverywhere() {
    return seats.stream().allMatch(this::votesIn);
  }

  /** {@code asked} names the partitions to list, if this node votes in them. */
  synchronized NodeStatus status(List<Integer> asked) {
    return NodeStatus.newBuilder()
        .setPartitions(seats.size())
        .setVoting((int) seats.stream().filter(this::votesIn).count())
        .addAllVotesIn(asked.stream().filter(this::votesIn).toList())
        .build();
  }

  private boolean votesIn(int partition) {
    PartitionReport report = reports.get(partition);
    return report != null && report.phase() == Phase.VOTING;
  }
}
