package org.blindrelay.membership.trust;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.FailureDetector;

/** The partitions that may need a node's store, so that no other must take its place yet. */
public final class Dependents {
  private Dependents() {}

  /** Takes what the other nodes have just answered. */
  public static List<Integer> of(int self, ClusterMap map, FailureDetector heard) {
    return IntStream.range(0, map.partitions().size())
        .filter(partition -> depends(partition, self, map, heard))
        .boxed()
        .toList();
  }

  /**
   * An acked item is on two replicas, so both others must be current, or one in sync while the
   * other is fenced. After a restore an item may be on any one node that was there. Each replica
   * reads them all before it votes, so every quorum must include one that is current.
   */
  private static boolean depends(int partition, int self, ClusterMap map, FailureDetector heard) {
    List<Integer> replicas = map.partitions().get(partition).replicas();
    List<Integer> doubtful =
        replicas.stream()
            .filter(node -> !map.isGone(node))
            .filter(node -> node == self || !heard.isCurrent(node, partition, map))
            .toList();
    if (replicas.contains(self)) {
      return doubtful.stream()
          .anyMatch(node -> node != self && !heard.isFencedOff(node, self, partition, map));
    }
    return doubtful.size() > 1 && predatesGeneration(self, map);
  }

  private static boolean predatesGeneration(int node, ClusterMap map) {
    return map.generation() > 0 && map.nodes().get(node).serial() < map.firstSerial();
  }
}
