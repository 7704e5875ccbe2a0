package org.blindrelay.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.Move;

/** Where the {@link Planner} wants a map's partitions, and the moves that lead there. */
public final class Plan {
  private final List<Planner.Site> sites;
  private final int[] zone;
  private final Weights weights;
  private final List<List<Integer>> wanted;

  /** Plans as if the moves in progress had finished, and some active nodes were draining. */
  Plan(ClusterConfig clusterConfig, Set<Integer> closed) {
    ClusterMap map = clusterConfig.map();
    weights = clusterConfig.weights();
    sites = sites(map, closed);
    zone = Planner.zones(sites.stream().map(Planner.Site::zone).toList());
    wanted =
        Planner.plan(
            sites, map.partitions().stream().map(ClusterMap.Partition::next).toList(), weights);
  }

  public static Plan of(ClusterConfig clusterConfig) {
    return new Plan(clusterConfig, Set.of());
  }

  /** Whether it was made for the same nodes, in the same states, and the same weights. */
  boolean suits(ClusterConfig clusterConfig) {
    return sites.equals(sites(clusterConfig.map(), Set.of()))
        && weights.equals(clusterConfig.weights());
  }

  /** The {@link DiskFill#excess} that it would end with, by these sizes. */
  double excess(Weights measured) {
    return new DiskFill(measured, sites, wanted).excess();
  }

  /** Whether the partition is to stay on this node, or come to it. */
  public boolean keeps(int partition, int node) {
    return wanted.get(partition).contains(node);
  }

  /** The moves in progress, and those yet to start. */
  public int movesLeft(ClusterMap map) {
    int left = 0;
    for (int number = 0; number < wanted.size(); number++) {
      ClusterMap.Partition partition = map.partitions().get(number);
      left += partition.move() == null ? 0 : 1;
      for (int node : partition.next()) {
        left += keeps(number, node) ? 0 : 1;
      }
    }
    return left;
  }

  /** Each move that takes a partition one step nearer, and leaves it in three zones. */
  List<Move> steps(int partition, List<Integer> replicas) {
    List<Move> steps = new ArrayList<>();
    for (int from : replicas) {
      for (int to : keeps(partition, from) ? List.<Integer>of() : wanted.get(partition)) {
        if (Planner.fits(zone, replicas, from, to)) {
          steps.add(new Move(from, to));
        }
      }
    }
    return steps;
  }

  private static List<Planner.Site> sites(ClusterMap map, Set<Integer> closed) {
    return IntStream.range(0, map.nodes().size())
        .mapToObj(
            number -> {
              ClusterMap.Node node = map.nodes().get(number);
              boolean active = node.state() == ClusterMap.State.ACTIVE;
              return new Planner.Site(node.zone(), active && !closed.contains(number));
            })
        .toList();
  }
}
