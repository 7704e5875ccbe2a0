package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.server.Administration;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Operator;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node is replaced, at other addresses, while two tablets are at sea. */
@Tag("slow")
class SeedTest {
  @Test
  void aTabletThatKnowsASeedFindsTheClusterAndAnotherIsToldHowTo(@TempDir Path dir) {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel();
        Operator operator = new Operator(dir.resolve("cluster"))) {
      Administration administration = new Administration(operator, line -> {}, Harbour.PATIENCE);
      List<ClusterLayout.Host> successors = vessel.cluster.spareHosts(3);
      Device early = vessel.board("early");
      Order.Seeds.Builder seeds =
          Order.Seeds.newBuilder().addAddresses(successors.get(2).address());
      administration.order(Order.newBuilder().setSeeds(seeds));
      Device seeded = vessel.board("seeded");
      assertThat(Waiting.until(Harbour.PATIENCE, () -> learnsASeed(seeded))).isTrue();
      vessel.countOne(early);
      vessel.countOne(seeded);

      List<Integer> added = administration.add(successors, Harbour.NODES);
      vessel.cluster.refresh();
      added.forEach(vessel.cluster::start);
      administration.retire(Harbour.NODES);
      Harbour.NODES.forEach(vessel.cluster::stop);
      vessel.cluster.refresh();

      assertThat(sync(seeded).warnings()).isEmpty();

      SyncResult stranded = early.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(3)));
      assertThat(stranded.problems()).anyMatch(problem -> problem.contains("'org connect'"));
      early.connect(vessel.cluster.clusterJson());
      assertThat(sync(early).warnings()).isEmpty();
      assertThat(vessel.count(early)).isEqualTo(2);
    }
  }

  private static boolean learnsASeed(Device device) {
    sync(device);
    return !Internals.core(device).map().seeds().isEmpty();
  }
}
