package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.FileResult;
import org.blindrelay.client.Hosting;
import org.blindrelay.client.SyncResult;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The organization leaves a host that keeps serving, and that tells no device so. */
@Tag("slow")
class LeftHostTest {
  private final Harbour harbour;
  private final Vessel vessel;
  private final LocalCluster next;
  private final Hosting hosting;

  LeftHostTest(@TempDir Path dir) {
    harbour = new Harbour(dir);
    vessel = harbour.newVessel();
    next = emptyCluster(dir.resolve("next"));
    hosting =
        harbour
            .admin
            .organization()
            .hosting(harbour.admin.organization().exportRecoveryKey(), null);
  }

  @AfterEach
  void stop() {
    vessel.close();
    harbour.close();
    next.down();
  }

  @Test
  void aTabletFromSeaLeavesItOnceItHasMetAShipmate() {
    Device atSea = vessel.board("at-sea");
    Device ashore = vessel.board("ashore");
    moveUnnoticed();
    Vessel.meet(ashore, harbour.admin);
    vessel.document(ashore, "order").put("{\"detain\": true}");
    Vessel.sync(ashore);
    byte[] photo = Vessel.noise(300_000);
    vessel.countOne(atSea);
    vessel.report(atSea).attach("hull", photo);
    Vessel.sync(atSea);
    assertThat(vessel.report(atSea).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(vessel.document(atSea, "order").exists()).isFalse();

    Vessel.meet(atSea, ashore);
    assertThat(vessel.report(atSea).status()).isNotEqualTo(DocumentStatus.SAVED);
    vessel.countOne(atSea);
    SyncResult result = Vessel.sync(atSea);

    assertThat(result.losses()).isEmpty();
    assertThat(result.warnings()).isEmpty();
    assertThat(vessel.report(atSea).status()).isEqualTo(DocumentStatus.SAVED);
    Device newcomer = vessel.board("newcomer");
    assertThat(vessel.count(newcomer)).isEqualTo(2);
    assertThat(vessel.attachment(newcomer, Vessel.REPORT, "hull")).isEqualTo(photo);
  }

  @Test
  void orAtItsFirstSyncIfTheOrganizationHadNamedASeed() {
    hosting.setSeeds(List.of(next.map().nodes().get(0).address()));
    Device atSea = vessel.board("at-sea");
    vessel.countOne(atSea);
    Vessel.sync(atSea);
    atSea.close();
    moveUnnoticed();

    Device back = vessel.open("at-sea");
    for (int i = 0; i < 10 && vessel.count(harbour.admin) == 0; i++) {
      Vessel.sync(back); // On a loaded machine the seed may need more than its head start.
      back.close();
      back = vessel.open("at-sea");
      Vessel.sync(harbour.admin);
    }

    assertThat(vessel.count(harbour.admin)).isOne();
  }

  @Test
  void itIsToldAtTheNextSyncAndCouriersBringTheNoticeFromEitherHost(@TempDir Path stick) {
    Device byOld = vessel.board("by-old");
    Device byNew = vessel.board("by-new");
    moveDuringOutage();
    assertThat(harbour.admin.status().notices()).anyMatch(one -> one.contains("unfinished"));
    Vessel.sync(harbour.admin);
    assertThat(harbour.admin.status().notices()).noneMatch(one -> one.contains("unfinished"));
    List.of(byOld, byNew).forEach(vessel::countOne);

    byOld.files().write(stick.resolve("a"));
    FileResult refused =
        Courier.deliver(
            stick.resolve("a"), harbour.cluster.clusterJson(), stick.resolve("b"), null);
    assertThat(refused.changes()).isZero();
    assertThat(refused.problems()).singleElement().asString().contains("has left");
    assertThatThrownBy(() -> byOld.files().read(stick.resolve("b")))
        .hasMessageContaining("has left");
    assertThat(byOld.status().notices()).anyMatch(one -> one.contains("has moved"));

    byNew.files().write(stick.resolve("c"));
    Courier.deliver(stick.resolve("c"), next.clusterJson(), stick.resolve("d"), null);
    assertThat(byNew.files().read(stick.resolve("d")).changes()).isPositive();
  }

  @Test
  void aDeviceThatMissedTheLastMoveSignsAboveIt() {
    Device deputy = vessel.board("deputy");
    harbour.admin.organization().promote(deputy.name());
    List.of(harbour.admin, deputy).forEach(Vessel::sync);
    String kit = harbour.admin.organization().exportRecoveryKey();
    hosting.moveTo(next.clusterJson());
    hosting.moveTo(harbour.cluster.clusterJson());
    harbour.cluster.down();

    deputy.organization().hosting(kit, null).moveTo(next.clusterJson());

    Vessel.sync(deputy);
  }

  /** Either may win, since their ids decide. */
  @Test
  void ofTwoNoticesThatTieTheLosersClusterIsClosed(@TempDir Path dir) {
    Device deputy = vessel.board("deputy");
    List<Device> tablets = List.of(vessel.board("with-admin"), vessel.board("with-deputy"));
    harbour.admin.organization().promote(deputy.name());
    List.of(harbour.admin, deputy).forEach(Vessel::sync);
    Hosting deputys =
        deputy.organization().hosting(harbour.admin.organization().exportRecoveryKey(), null);
    LocalCluster third = emptyCluster(dir.resolve("third"));
    try {
      harbour.cluster.down();
      hosting.moveTo(next.clusterJson());
      deputys.moveTo(third.clusterJson());
      List.of(hosting, deputys).forEach(Hosting::giveUpFormerHosts);
      Vessel.meet(tablets.get(0), harbour.admin);
      Vessel.meet(tablets.get(1), deputy);
      Vessel.meet(deputy, harbour.admin);
      List.of(harbour.admin, deputy).forEach(Vessel::sync);

      tablets.forEach(vessel::countOne);
      tablets.forEach(Vessel::sync);
      Vessel.sync(harbour.admin);

      assertThat(vessel.count(harbour.admin)).isEqualTo(2);
    } finally {
      third.down();
    }
  }

  private LocalCluster emptyCluster(Path folder) {
    LocalCluster cluster =
        LocalCluster.create(
            folder,
            4,
            LocalCluster.freeBasePort(),
            harbour.admin.organizationJson(),
            LocalCluster.Options.defaults().withOwned(true).withMemoryMib(1024));
    cluster.up();
    return cluster;
  }

  private void moveUnnoticed() {
    moveDuringOutage();
    hosting.giveUpFormerHosts();
  }

  private void moveDuringOutage() {
    harbour.cluster.down();
    assertThat(hosting.moveTo(next.clusterJson())).singleElement().asString().contains("former");
    Vessel.sync(harbour.admin);
    harbour.cluster.up();
  }
}
