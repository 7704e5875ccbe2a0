package org.blindrelay.membership;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;

/** Chooses the voters: five where there are five zones, or else three, one to a zone. */
final class VoterChoice {
  private static final int MOST = 5;
  private static final int FEWEST = 3;

  private VoterChoice() {}

  /**
   * Keeps the present voters while all are active and no more could be had. Otherwise it chooses
   * among the nodes that answer, the present voters first, unless too few do.
   *
   * @param lingers whether a voter that is draining still counts as active
   */
  static List<Integer> among(
      ClusterMap map, List<Integer> present, IntPredicate answers, IntPredicate lingers) {
    int[] zone = Planner.zones(map.nodes().stream().map(ClusterMap.Node::zone).toList());
    IntPredicate active =
        node ->
            map.nodes().get(node).state() == ClusterMap.State.ACTIVE
                || (present.contains(node) && !map.isGone(node) && lingers.test(node));
    Set<Integer> zones = new HashSet<>();
    List<Integer> found = new ArrayList<>();
    IntStream.concat(present.stream().mapToInt(node -> node), IntStream.range(0, zone.length))
        .filter(node -> active.test(node) && answers.test(node) && zones.add(zone[node]))
        .limit(MOST)
        .forEach(found::add);
    int size = found.size() == MOST ? MOST : FEWEST;
    boolean sound = present.size() >= size && present.stream().allMatch(active::test);
    return sound || found.size() < FEWEST ? present : found.stream().limit(size).sorted().toList();
  }
}
