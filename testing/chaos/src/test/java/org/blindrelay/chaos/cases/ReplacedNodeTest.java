package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.server.Administration;
import org.blindrelay.server.Operator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node is replaced while a tablet is at sea. */
@Tag("slow")
class ReplacedNodeTest {
  private static final int HISTORY_BUNDLES = 200;

  @Test
  void theNextSyncLearnsTheMapAndMovesOnlyWhatIsNew(@TempDir Path dir) {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel();
        Operator operator = new Operator(dir.resolve("cluster"))) {
      Device ashore = vessel.board("ashore");
      for (int bundle = 0; bundle < HISTORY_BUNDLES; bundle++) {
        vessel.report(ashore).edit(tx -> tx.set("/note", "x".repeat(500)));
        Internals.core(ashore).seal();
      }
      sync(ashore);
      Device atSea = vessel.hire("at-sea");
      assertThat(sync(atSea).bytesReceived()).isGreaterThan(100_000);

      Administration administration = new Administration(operator, line -> {}, Harbour.PATIENCE);
      administration.add(vessel.cluster.spareHosts(1), List.of(0));
      vessel.cluster.refresh();
      vessel.cluster.start(3);
      administration.awaitEmpty(List.of(0));
      vessel.cluster.kill(0);
      vessel.cluster.kill(1); // From here on, every quorum has the new node in it.
      vessel.countOne(ashore);
      sync(ashore);
      vessel.countOne(atSea);

      SyncResult result = sync(atSea);

      assertThat(vessel.count(atSea)).isEqualTo(2);
      assertThat(result.warnings()).isEmpty();
      assertThat(result.changesReceived()).isEqualTo(1);
      assertThat(result.bytesSent() + result.bytesReceived()).isLessThan(20_000);
      atSea.close();
      assertThat(Internals.core(vessel.open("at-sea")).map().partitions())
          .allMatch(partition -> partition.replicas().contains(3));
    }
  }

  @Test
  void anEditThatARestoreLostGoesUpAgainThoughNoReplicaIsKnown(@TempDir Path dir) {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel();
        Operator operator = new Operator(dir.resolve("cluster"))) {
      Device ashore = vessel.board("ashore");
      Device atSea = vessel.board("at-sea");
      Harbour.NODES.forEach(vessel.cluster::backup);
      vessel.cluster.up();
      vessel.countOne(atSea);
      sync(atSea);
      Harbour.NODES.forEach(vessel.cluster::restore);
      vessel.cluster.up();
      Administration administration = new Administration(operator, line -> {}, Harbour.PATIENCE);
      administration.add(vessel.cluster.spareHosts(3), Harbour.NODES);
      vessel.cluster.refresh();
      List.of(3, 4, 5).forEach(vessel.cluster::start);
      administration.awaitEmpty(Harbour.NODES);
      for (int edit = 0; edit < 2; edit++) {
        vessel.countOne(ashore);
        sync(ashore);
      }

      assertThat(sync(atSea).losses()).hasSize(1);

      sync(ashore);
      assertThat(vessel.count(ashore)).isEqualTo(3);
    }
  }
}
