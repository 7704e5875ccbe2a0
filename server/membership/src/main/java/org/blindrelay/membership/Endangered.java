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
 * Where fewer than two vote, as after a restore, any other node may hold more than they do.
 *
 * <p>A replica that lacks an object may get it from any node that ever held the partition. The map
 * does not say which those are, and a silent node cannot say what it has kept.
 */
public final class Endangered {
  private final SortedSet<Integer> silent = new TreeSet<>();
  private final SortedSet<Integer> behind = new TreeSet<>();
  private int losingTwo;
  private int leftInDoubt;
  private final SortedSet<Integer> lacking = new TreeSet<>();
  private int mayInherit;
  private int incomplete;

  public Endangered(ClusterMap map, FailureDetector failureDetector, List<Integer> lost) {
    List<Integer> present = lost.stream().filter(node -> !map.isGone(node)).toList();
    for (int number = 0; number < map.partitions().size(); number++) {
      int partition = number;
      List<Integer> replicas = map.partitions().get(partition).replicas();
      List<Integer> left =
          replicas.stream().filter(node -> !lost.contains(node) && !map.isGone(node)).toList();
      boolean losesReplica = replicas.stream().anyMatch(present::contains);
      boolean mayHaveHeld = map.partitions().get(partition).epoch() > 1 && !present.isEmpty();
      List<Integer> needy =
          left.stream().filter(node -> failureDetector.lacks(node, partition)).toList();
      if ((losesReplica || mayHaveHeld) && !needy.isEmpty()) {
        incomplete++;
        lacking.addAll(needy);
      }
      List<Integer> doubtful =
          left.stream().filter(node -> !failureDetector.isCaughtUp(node, partition, map)).toList();
      if (!losesReplica) {
        boolean fewVote = left.size() - doubtful.size() < 2;
        mayInherit +=
            (mayHaveHeld && fewVote) || awaits(left, present, failureDetector, partition) ? 1 : 0;
      } else if (left.size() < 2) {
        losingTwo++;
      } else if (!doubtful.isEmpty()) {
        leftInDoubt++;
        doubtful.forEach(node -> (failureDetector.runs(node) ? behind : silent).add(node));
      }
    }
  }

  private static boolean awaits(
      List<Integer> replicas,
      List<Integer> outsiders,
      FailureDetector failureDetector,
      int partition) {
    return replicas.stream()
        .map(node -> failureDetector.report(node, partition))
        .anyMatch(
            report -> report != null && report.waitsFor().stream().anyMatch(outsiders::contains));
  }

  /**
   * Whether a node that is in no partition is handing over no copies, and yet may have the only one
   * of something. Its word that it has none is not taken: it may have started without its disk.
   */
  public static boolean byRetiring(int node, ClusterMap map, FailureDetector failureDetector) {
    return !failureDetector.handsOver(node)
        && !map.isGone(node)
        && !new Endangered(map, failureDetector, List.of(node)).reasons().isEmpty();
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
    if (incomplete > 0) {
      reasons.add(
          ("in " + incomplete + " partitions objects are damaged or missing at ")
              + Trouble.name(List.copyOf(lacking))
              + ", and the node that you give up may have the only sound copy");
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
