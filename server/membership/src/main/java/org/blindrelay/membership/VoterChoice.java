package org.blindrelay.membership;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;

/**
 * Chooses the voters: five where there are five zones, or else three, one to a zone. While only two
 * zones answer, two voters may share one. While only two nodes do, those two decide together.
 */
final class VoterChoice {
  private static final int MOST = 5;
  private static final int USUAL = 3;
  private static final int FEWEST = 2;

  private VoterChoice() {}

  /** Whether these voters would keep their seats for as long as they answer and hold partitions. */
  static boolean wouldKeep(ClusterMap map, List<Integer> nodes) {
    return among(map, nodes, node -> true, node -> true, node -> false).equals(nodes);
  }

  /**
   * Keeps the present voters while all are active, any of them could restart, and no more zones
   * could be had. Otherwise it chooses among the nodes that answer, the present voters first,
   * unless too few do.
   *
   * @param lingers whether a voter that is draining still counts as active
   */
  static List<Integer> among(
      ClusterMap map,
      List<Integer> present,
      IntPredicate answers,
      IntPredicate lingers,
      IntPredicate staysSilent) {
    int[] zone = Planner.zones(map.nodes().stream().map(ClusterMap.Node::zone).toList());
    IntPredicate active =
        node ->
            map.nodes().get(node).state() == ClusterMap.State.ACTIVE
                || (present.contains(node) && !map.isGone(node) && lingers.test(node));
    List<Integer> able =
        IntStream.concat(present.stream().mapToInt(node -> node), IntStream.range(0, zone.length))
            .filter(active.and(answers))
            .distinct()
            .boxed()
            .toList();
    Set<Integer> zones = new HashSet<>();
    List<Integer> spread = able.stream().filter(node -> zones.add(zone[node])).toList();
    // A voter that restarts must hear from half of all the voters, and does not count itself.
    boolean stranded =
        2 * (present.stream().filter(node -> !staysSilent.test(node)).count() - 1) < present.size();
    if (spread.size() < USUAL) {
      return stranded && able.size() >= FEWEST
          ? Stream.concat(spread.stream(), able.stream()).distinct().limit(USUAL).sorted().toList()
          : present;
    }
    int size = spread.size() >= MOST ? MOST : USUAL;
    boolean sound =
        !stranded
            && present.stream().allMatch(active::test)
            && present.stream().map(node -> zone[node]).distinct().count() >= size;
    return sound ? present : spread.stream().limit(size).sorted().toList();
  }
}
