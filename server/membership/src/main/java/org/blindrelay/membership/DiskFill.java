package org.blindrelay.membership;

import static org.blindrelay.format.ClusterMap.REPLICAS;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How full each node's disk is under some placement, and how full it should get. That limit lies a
 * little above the mean, by a share of the room that is left. So bytes move nothing while the disks
 * are nearly empty, and count for ever more as they fill.
 */
final class DiskFill {
  private static final double MARGIN_OF_ROOM_LEFT = 0.05;
  private static final double MIN_MARGIN = 0.005;

  private final Weights weights;
  private final int[] open;
  private final double[] capacity;
  private final double[] used;
  private final double[] mean;

  DiskFill(Weights weights, List<Planner.Site> sites, List<List<Integer>> placed) {
    this.weights = weights;
    this.open = IntStream.range(0, sites.size()).filter(node -> sites.get(node).open()).toArray();
    double usual =
        weights.capacities().stream().mapToLong(n -> n).filter(n -> n > 0).average().orElse(1);
    this.capacity =
        IntStream.range(0, sites.size())
            .mapToDouble(
                node -> weights.capacity(node) > 0 ? (double) weights.capacity(node) : usual)
            .toArray();
    this.used = new double[sites.size()];
    double oneCopy = 0;
    for (int partition = 0; partition < placed.size(); partition++) {
      oneCopy += size(partition);
      for (int node : placed.get(partition)) {
        used[node] += size(partition);
      }
    }
    this.mean = means(sites, oneCopy);
  }

  /** Each of only three zones holds everything, so its nodes can share only among themselves. */
  private double[] means(List<Planner.Site> sites, double oneCopy) {
    int[] zone = Planner.zones(sites.stream().map(Planner.Site::zone).toList());
    double[] inZone = new double[zone.length];
    IntStream.of(open).forEach(node -> inZone[zone[node]] += capacity[node]);
    double inAll = IntStream.of(open).mapToDouble(node -> capacity[node]).sum();
    boolean three = IntStream.of(open).map(node -> zone[node]).distinct().count() <= REPLICAS;
    double[] means = new double[zone.length];
    for (int node : open) {
      means[node] = three ? oneCopy / inZone[zone[node]] : REPLICAS * oneCopy / inAll;
    }
    return means;
  }

  double size(int partition) {
    return (double) weights.size(partition);
  }

  /** The share of the node's capacity that it would use with so many more bytes. */
  double with(int node, double bytes) {
    return (used[node] + bytes) / capacity[node];
  }

  /** Whether the node would be within its limit with so many more bytes. */
  boolean hasRoom(int node, double bytes) {
    return with(node, bytes) <= mean[node] + margin(node);
  }

  void move(int partition, int from, int to) {
    used[from] -= size(partition);
    used[to] += size(partition);
  }

  /** By how many margins the open nodes pass their limits, in all. */
  double excess() {
    return IntStream.of(open)
        .mapToDouble(node -> Math.max(0, (with(node, 0) - mean[node]) / margin(node) - 1))
        .sum();
  }

  private double margin(int node) {
    return Math.max(MIN_MARGIN, MARGIN_OF_ROOM_LEFT * (1 - mean[node]));
  }
}
