package org.blindrelay.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;

/**
 * The partitions that could lose acked changes if some nodes were declared lost.
 *
 * <p>An acked change is on two of three replicas. So one replica can be given up safely only while
 * both others vote: one that does not may come back with an empty or old disk, and nobody can tell.
 * Where none votes, as after a restore, any other node may hold more than they do.
 */
public final class Endangered {
  private final SortedSet<Integer> silent = new TreeSet<>();
  private final SortedSet<Integer> behind = new TreeSet<>();
  private int losingTwo;
  private int leftInDoubt;
  private int mayInherit;

  public Endangered(ClusterMap map, Census census, List<Integer> lost) {
    for (int number = 0; number < map.partitions().size(); number++) {
      int partition = number;
      List<Integer> replicas = map.partitions().get(partition).replicas();
      if (replicas.stream().noneMatch(node -> lost.contains(node) && !map.isGone(node))) {
        mayInherit += mayNeedAnyOf(lost, map, census, partition) ? 1 : 0;
        continue;
      }
      List<Integer> left =
          replicas.stream().filter(node -> !lost.contains(node) && !map.isGone(node)).toList();
      List<Integer> doubtful =
          left.stream().filter(node -> !census.votes(node, partition, map)).toList();
      if (left.size() < 2) {
        losingTwo++;
      } else if (!doubtful.isEmpty()) {
        leftInDoubt++;
        doubtful.forEach(node -> (census.answers(node) ? behind : silent).add(node));
      }
    }
  }

  private static boolean mayNeedAnyOf(
      List<Integer> outsiders, ClusterMap map, Census census, int partition) {
    List<Integer> present = outsiders.stream().filter(node -> !map.isGone(node)).toList();
    ClusterMap.Partition placement = map.partitions().get(partition);
    boolean awaited =
        placement.replicas().stream()
            .map(node -> census.report(node, partition))
            .anyMatch(
                report -> report != null && report.waitsFor().stream().anyMatch(present::contains));
    boolean noneVotes =
        placement.replicas().stream().noneMatch(node -> census.votes(node, partition, map));
    return awaited || (noneVotes && placement.epoch() > 1 && !present.isEmpty());
  }

  /** Whether a node that holds no partition is silent, and may yet have the only copy of one. */
  public static boolean byRetiring(int node, ClusterMap map, Census census) {
    return !census.answers(node)
        && !map.isGone(node)
        && !new Endangered(map, census, List.of(node)).reasons().isEmpty();
  }

  /** Why acked changes could be lost, in words. Empty if none can. */
  public List<String> reasons() {
    List<String> reasons = new ArrayList<>();
    if (losingTwo > 0) {
      reasons.add(
          (losingTwo + " partitions would lose two replicas or more, and with them any change")
              + " that only those had acked");
    }
    if (mayInherit > 0) {
      reasons.add(
          ("in " + mayInherit + " partitions the replicas may be empty or restored, and the node")
              + " that you give up may hold more than they do");
    }
    List<String> doubts = new ArrayList<>();
    if (!silent.isEmpty()) {
      doubts.add("there is no answer from " + Trouble.name(List.copyOf(silent)));
    }
    if (!behind.isEmpty()) {
      String verb = behind.size() == 1 ? " has" : " have";
      doubts.add(Trouble.name(List.copyOf(behind)) + verb + " not caught up since a restart");
    }
    if (leftInDoubt > 0) {
      reasons.add(
          ("in " + leftInDoubt + " partitions " + String.join(", and ", doubts))
              + "; if such a disk is empty or old, the only copy of an acked change may be on"
              + " the node that you give up");
    }
    return reasons;
  }
}
