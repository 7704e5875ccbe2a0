package org.blindrelay.server;

import static org.blindrelay.format.ClusterMap.REPLICAS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.AdminCommands;

/**
 * Places a new cluster's partitions.
 *
 * <p>Nodes get equal shares of the replicas, except that no zone gets more than one for each
 * partition. The shares are laid end to end, zone by zone, and cut into three rows; each column is
 * a partition. No zone is longer than a row, so none appears twice in a column, and the triple
 * changes only where some node's share ends, so there are no more triples than nodes.
 *
 * <p>If the shares end together in all rows, each node would have just two partners to take over
 * its load. The rows are then shifted against each other, which gives it six.
 */
public final class Placement {
  public static final int MAX_NODES = AdminCommands.MAX_NODES;
  private static final int MIN_PARTITIONS = 64;
  private static final int PARTITIONS_PER_NODE = 8;

  private Placement() {}

  /** Takes each node's zone. A node whose zone is empty fails alone. */
  public static List<ClusterMap.Partition> place(List<String> zones) {
    int nodes = zones.size();
    checkSize(nodes);
    return place(
        zones, nodes * Math.max(PARTITIONS_PER_NODE, (MIN_PARTITIONS + nodes - 1) / nodes));
  }

  /** The same for a given number of partitions. */
  static List<ClusterMap.Partition> place(List<String> zones, int count) {
    int nodes = zones.size();
    checkSize(nodes);
    Map<Object, List<Integer>> byZone = new LinkedHashMap<>();
    for (int node = 0; node < nodes; node++) {
      byZone.computeIfAbsent(zoneOf(zones, node), unused -> new ArrayList<>()).add(node);
    }
    if (byZone.size() < REPLICAS) {
      throw new BlindrelayException(
          "three replicas need three zones; name at least three, or none");
    }
    List<Integer> slots = slots(List.copyOf(byZone.values()), count);
    List<ClusterMap.Partition> shifted = columns(slots, slots.size() / nodes);
    Predicate<ClusterMap.Partition> inThreeZones =
        each ->
            each.replicas().stream().map(node -> zoneOf(zones, node)).distinct().count()
                == REPLICAS;
    return nodes % REPLICAS == 0 && shifted.stream().allMatch(inThreeZones)
        ? shifted
        : columns(slots, 0);
  }

  private static Object zoneOf(List<String> zones, int node) {
    return zones.get(node).isEmpty() ? node : zones.get(node);
  }

  /** Columns take turns at three alignments of the rows, which are 0, 1 or 2 steps apart. */
  private static List<ClusterMap.Partition> columns(List<Integer> slots, int step) {
    int count = slots.size() / REPLICAS;
    List<ClusterMap.Partition> partitions = new ArrayList<>();
    for (int column = 0; column < count; column++) {
      List<Integer> replicas = new ArrayList<>();
      for (int row = 0; row < REPLICAS; row++) {
        replicas.add(slots.get(row * count + (column + (row * column % REPLICAS) * step) % count));
      }
      Collections.rotate(replicas, column);
      partitions.add(new ClusterMap.Partition(1, List.copyOf(replicas)));
    }
    return partitions;
  }

  static void checkSize(int nodes) {
    if (nodes < REPLICAS || nodes > MAX_NODES) {
      throw new BlindrelayException(
          "a cluster needs from 3 to " + MAX_NODES + " nodes, not " + nodes);
    }
  }

  /** Each node, as many times as it has replicas. */
  private static List<Integer> slots(List<List<Integer>> zones, int partitions) {
    int[] shares = new int[zones.size()];
    Queue<Integer> lightest =
        new PriorityQueue<>(
            Comparator.<Integer>comparingInt(zone -> shares[zone] / zones.get(zone).size())
                .thenComparing(Comparator.naturalOrder()));
    for (int zone = 0; zone < zones.size(); zone++) {
      lightest.add(zone);
    }
    for (int i = 0; i < REPLICAS * partitions; i++) {
      int zone = lightest.remove();
      if (++shares[zone] < partitions) {
        lightest.add(zone);
      }
    }
    List<Integer> slots = new ArrayList<>();
    for (int zone = 0; zone < zones.size(); zone++) {
      List<Integer> members = zones.get(zone);
      for (long i = 0; i < shares[zone]; i++) {
        slots.add(members.get((int) (i * members.size() / shares[zone])));
      }
    }
    return slots;
  }
}
