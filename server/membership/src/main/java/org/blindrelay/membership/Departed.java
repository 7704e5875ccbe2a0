package org.blindrelay.membership;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.control.Origin;

/**
 * The nodes that have left, and whose backups may hold what a restored cluster lacks. A node leaves
 * once the replicas have all its data. Stores from before that do not have it.
 *
 * @param retired are taken back, so that their stores are read
 * @param lost stay out, since their keys may be stolen
 */
public record Departed(List<Integer> retired, List<Integer> lost) {
  public static final Departed NONE = new Departed(List.of(), List.of());

  private static final Origin UNKNOWN = Origin.newBuilder().setBlank(true).build();

  /** Takes each node's store, if it is known. One that is confirmed has been judged before. */
  public static Departed since(Map<Integer, Origin> stores, ClusterConfig clusterConfig) {
    ClusterMap map = clusterConfig.map();
    List<Integer> blank =
        IntStream.range(0, map.nodes().size())
            .filter(node -> !map.isGone(node) && stores.getOrDefault(node, UNKNOWN).getBlank())
            .filter(
                node ->
                    !clusterConfig.confirmed().names(stores.getOrDefault(node, UNKNOWN).getName()))
            .boxed()
            .toList();
    if (map.partitions().stream()
        .allMatch(
            each -> each.replicas().stream().anyMatch(n -> !map.isGone(n) && !blank.contains(n)))) {
      return NONE;
    }
    List<Origin> older = blank.stream().map(node -> stores.getOrDefault(node, UNKNOWN)).toList();
    return new Departed(
        leftSince(older, map, ClusterMap.State.RETIRED),
        leftSince(older, map, ClusterMap.State.LOST));
  }

  private static List<Integer> leftSince(
      List<Origin> stores, ClusterMap map, ClusterMap.State how) {
    return IntStream.range(0, map.nodes().size())
        .filter(node -> map.nodes().get(node).state() == how)
        .filter(node -> stores.stream().anyMatch(store -> !store.getGoneList().contains(node)))
        .boxed()
        .toList();
  }
}
