package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.control.Origin;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 are restored. Node 3 has retired, and node 4 has retired or is lost. */
class DepartedTest {
  private static final Origin LATER =
      Origin.newBuilder().setBlank(true).addGone(3).addGone(4).build();
  private static final Origin EMPTY = Origin.newBuilder().setBlank(true).build();

  private static ClusterConfig cluster(ClusterMap.State last) {
    List<ClusterMap.Node> nodes =
        IntStream.range(0, 5).mapToObj(number -> node(number, last)).toList();
    List<ClusterMap.Partition> partitions = List.of(new ClusterMap.Partition(1, List.of(0, 1, 2)));
    return ClusterConfig.founding(new ClusterMap(Maps.OPERATOR.publicKey(), nodes, partitions));
  }

  private static ClusterMap.Node node(int number, ClusterMap.State last) {
    ClusterMap.Node node = Maps.node(number, "");
    return number < 3 ? node : node.stamped(number == 3 ? ClusterMap.State.RETIRED : last, 1);
  }

  // kedge-1: the one store that does not know may be that of the leaver's only remaining heir.
  @Test
  void aNodeIsTakenBackIfAnyStoreDoesNotKnowThatItLeft() {
    for (ClusterMap.State last : List.of(ClusterMap.State.RETIRED, ClusterMap.State.LOST)) {
      for (int choice = 0; choice < 27; choice++) {
        Map<Integer, Origin> stores = new HashMap<>();
        for (int node = 0, rest = choice; node < 3; node++, rest /= 3) {
          if (rest % 3 > 0) { // Otherwise it is silent.
            stores.put(node, rest % 3 == 1 ? EMPTY : LATER);
          }
        }

        assertThat(Departed.since(stores, cluster(last)).retired().contains(3))
            .as("%s %s", last, choice)
            .isEqualTo(!stores.equals(Map.of(0, LATER, 1, LATER, 2, LATER)));
      }
    }
  }
}
