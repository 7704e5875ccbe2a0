package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.server.Backups;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old backups cannot pass for a cluster that has gone on elsewhere. */
@Tag("slow")
class RestoredNodesTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  /** Twice the lease cap, after which a restarted node would vote. */
  private static final Duration TIME_TO_VOTE = Duration.ofSeconds(8);

  @TempDir Path dir;

  @Test
  void threeNodesThatComeBackFromBackupsSaveNothingAndSayNothingIsCurrent() throws IOException {
    try (Port port = new Port(dir)) {
      Device away = port.writer("ship");
      Device ashore = port.writer("ship");
      LocalCluster ghosts = restoreElsewhere(dir.resolve("cluster"), dir.resolve("ghosts"));
      ashore.space("ship").document("acked").put("{}");
      sync(ashore);
      port.cluster.down(); // To the three and the tablet, this is the same as if it had moved.

      Document log = away.space("ship").document("log");
      log.put("{}");
      try (Operator operator = new Operator(dir.resolve("ghosts"))) {
        FOUNDERS.forEach(ghosts::start);
        assertThat(away.sync(Port.SYNC.withTimeout(TIME_TO_VOTE)).upToDate()).isFalse();
        assertThat(log.status()).isNotEqualTo(DocumentStatus.SAVED);
        assertThat(operator.status().canChangeMap()).isFalse();
        assertThat(operator.status().troubles())
            .singleElement()
            .matches(trouble -> trouble.remedy().contains("backup confirm"));
      } finally {
        ghosts.down();
      }

      port.cluster.up();
      sync(away);
      assertThat(away.space("ship").documents()).containsExactlyInAnyOrder("acked", "log");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeviceThatWasRevokedSinceTheBackupsIsNotServed(boolean foldersSurvive) throws IOException {
    try (Port port = new Port(dir)) {
      Device lost = port.writer("ship");
      Device honest = port.writer("ship");
      port.admin.organization().promote(lost.name());
      List.of(port.admin, lost).forEach(Port::sync);
      Path real = dir.resolve("cluster");
      Path folder = foldersSurvive ? real : dir.resolve("ghosts");
      LocalCluster ghosts = restoreElsewhere(real, dir.resolve("ghosts"));
      port.admin.organization().revoke(lost.name(), false);
      sync(port.admin);
      port.cluster.down();
      for (int node : foldersSurvive ? FOUNDERS : List.<Integer>of()) {
        Disk.deleteTree(ClusterLayout.node(real, node).data());
        new Backups(dir.resolve("backups-" + node)).restore(ClusterLayout.node(real, node), null);
      }
      new Confirmation(ClusterLayout.node(folder, 0))
          .naming(foldersSurvive ? null : port.admin.id())
          .give(null);
      LocalCluster restored = foldersSurvive ? port.cluster : ghosts;
      try {
        restored.up();
        if (!foldersSurvive) {
          assertThat(lost.sync(Port.SYNC.withTimeout(TIME_TO_VOTE)).problems())
              .anyMatch(each -> each.contains("until the administrator whom its operator names"));
          port.admin.space("ship").document("log").put("{}");
          sync(port.admin);
        }
        assertThat(lost.sync(Port.SYNC).problems()).anyMatch(each -> each.contains("revoked"));
        sync(honest);
      } finally {
        restored.down();
      }
    }
  }

  @Test
  void aCourierTellsAShipWhatTheRestoreLostAndItsNextFileHasThat() throws IOException {
    try (Port port = new Port(dir)) {
      Device ship = port.writer("ship");
      Path real = dir.resolve("cluster");
      restoreElsewhere(real, dir.resolve("ghosts"));
      Document lost = ship.space("ship").document("lost");
      for (int edit = 0; edit < 3; edit++) {
        lost.put("{\"n\": " + edit + "}");
        sync(ship);
      }
      port.cluster.down();
      for (int node : FOUNDERS) {
        Disk.deleteTree(ClusterLayout.node(real, node).data());
        new Backups(dir.resolve("backups-" + node)).restore(ClusterLayout.node(real, node), null);
      }
      new Confirmation(ClusterLayout.node(real, 0)).give(null);
      port.cluster.up();
      ship.space("ship").document("new").put("{}");

      assertThat(sendCourier(ship, port, "first"))
          .anyMatch(each -> each.contains("was restored"))
          .anyMatch(each -> each.contains("send a new file"));
      assertThat(lost.status()).isNotEqualTo(DocumentStatus.SAVED);

      sendCourier(ship, port, "second");
      sync(port.admin);
      assertThat(port.admin.space("ship").documents()).containsExactlyInAnyOrder("lost", "new");
    }
  }

  private List<String> sendCourier(Device ship, Port port, String name) {
    Path receipts = dir.resolve(name + "-receipts");
    ship.files().write(dir.resolve(name));
    Courier.deliver(dir.resolve(name), port.cluster.clusterJson(), receipts, Duration.ofMinutes(2));
    return ship.files().read(receipts).problems();
  }

  @Test
  void aSurvivorThatMissedARevocationDoesNotOpenTwoRestoredNodes() throws IOException {
    try (Port port = new Port(dir)) {
      Device lost = port.writer("ship");
      port.admin.organization().promote(lost.name());
      List.of(port.admin, lost).forEach(Port::sync);
      Path real = dir.resolve("cluster");
      restoreElsewhere(real, dir.resolve("ghosts"));
      port.cluster.stop(2);
      port.admin.organization().revoke(lost.name(), false);
      sync(port.admin);
      port.cluster.down();
      for (int node : List.of(0, 1)) {
        Disk.deleteTree(ClusterLayout.node(real, node).data().getParent());
        new Backups(dir.resolve("backups-" + node)).restore(ClusterLayout.node(real, node), null);
      }
      new Confirmation(ClusterLayout.node(real, 0)).give(null);
      port.cluster.up();

      assertThat(lost.sync(Port.SYNC.withTimeout(TIME_TO_VOTE)).upToDate()).isFalse();
      try (Operator operator = new Operator(real)) {
        assertThat(operator.status().troubles())
            .anyMatch(each -> each.remedy().contains("backup confirm --dir D --administrator ID"));
      }
      new Confirmation(ClusterLayout.node(real, 0)).naming(port.admin.id()).give(null);
      sync(port.admin);
      assertThat(lost.sync(Port.SYNC).problems()).anyMatch(each -> each.contains("revoked"));
    }
  }

  private LocalCluster restoreElsewhere(Path cluster, Path copy) throws IOException {
    for (int node : FOUNDERS) {
      Backups backups = new Backups(dir.resolve("backups-" + node));
      backups.create(ClusterLayout.node(cluster, node), 1, 1 << 30);
      backups.restore(ClusterLayout.node(copy, node), null);
    }
    for (String file : List.of("cluster.json", "operator.key")) {
      Files.copy(cluster.resolve(file), copy.resolve(file));
    }
    return LocalCluster.open(copy, LocalCluster.Options.defaults().withOwned(true));
  }
}
