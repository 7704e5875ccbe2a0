package org.blindrelay.gateway;

import java.util.Comparator;
import org.blindrelay.format.ClusterMap;

/**
 * When a map's nodes were declared lost. Each is a version of the map, or zero.
 *
 * @param last the last loss of all
 * @param lastDouble the last from which on some partition has lost two replicas
 */
record Losses(long mapVersion, long last, long lastDouble) {
  static final Losses NONE = new Losses(0, 0, 0);

  static Losses in(ClusterMap map) {
    long last = map.nodes().stream().mapToLong(Losses::versionOf).max().orElse(0);
    long lastDouble =
        last == 0
            ? 0
            : map.partitions().stream().mapToLong(each -> lastButOne(map, each)).max().orElse(0);
    return new Losses(map.version(), last, lastDouble);
  }

  static long versionOf(ClusterMap.Node node) {
    return node.state() == ClusterMap.State.LOST ? node.changed() : 0;
  }

  private static long lastButOne(ClusterMap map, ClusterMap.Partition partition) {
    return partition.replicas().stream()
        .map(node -> versionOf(map.nodes().get(node)))
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }
}
