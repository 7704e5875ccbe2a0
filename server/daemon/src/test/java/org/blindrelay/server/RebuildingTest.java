package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.server.ClusterLayout.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition has moved from node 3, and is on nodes 0, 1 and 2. */
class RebuildingTest {
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);
  private static final int LEAVER = 3;
  private static final int EPOCH = 3;

  private final ClusterMap map;

  RebuildingTest(@TempDir Path dir) {
    List<Host> hosts =
        IntStream.rangeClosed(1, 4)
            .mapToObj(port -> "127.0.0.1:" + port)
            .map(at -> new Host(at, at, ""))
            .toList();
    ClusterLayout.create(dir, hosts, LocalClusterTest.ORGANIZATION);
    ClusterMap first = CharterFile.read(dir).map();
    List<ClusterMap.Partition> moved = List.of(new ClusterMap.Partition(EPOCH, REPLICAS));
    map = new ClusterMap(first.cluster(), EPOCH, first.nodes(), moved, List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LEAVER})
  void aStoreIsNotSetAsideWhileAReplicaLacksAnObject(int self) {
    ask(self, Phase.VOTING, false);

    assertThatThrownBy(() -> ask(self, Phase.VOTING, true)).hasMessageContaining("only sound copy");
  }

  @Test
  void aLeaversStoreIsNotSetAsideWhileTheReplicasMayBeEmpty() {
    assertThatThrownBy(() -> ask(LEAVER, Phase.COPYING, false))
        .hasMessageContaining("may hold more");
  }

  private void ask(int self, Phase phase, boolean lacking) {
    FailureDetector heard = new FailureDetector();
    PartitionReport report = new PartitionReport(0, EPOCH, phase, List.of(), lacking);
    REPLICAS.stream()
        .filter(node -> node != self)
        .forEach(node -> heard.heard(node, List.of(report)));
    Rebuilding.requireDispensable(self, map, heard);
  }
}
