package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.meet;
import static org.blindrelay.cli.port.Port.sync;
import static org.blindrelay.cli.port.RevocationTest.assertShutOut;
import static org.blindrelay.cli.port.RevocationTest.members;
import static org.blindrelay.cli.port.RevocationTest.peers;
import static org.blindrelay.cli.port.RevocationTest.put;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revocations through the loss of servers' disks and of administrators, each on a new cluster. */
@Tag("slow")
class RevocationRecoveryTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  @TempDir Path dir;
  private Port port;

  @BeforeEach
  void open() {
    port = new Port(dir);
  }

  @AfterEach
  void close() {
    port.close();
  }

  @Test
  void aNodeThatMissedItOrLostItsDiskKnowsItBeforeItServes() {
    Device lost = port.writer("aurora");
    port.cluster.kill(0);
    port.admin.organization().revoke(lost.name(), false);
    sync(port.admin);
    port.cluster.kill(1);
    port.cluster.wipe(1);
    port.cluster.start(0);
    port.cluster.start(1);
    NODES.forEach(node -> port.cluster.awaitServing(node, Duration.ofMinutes(1)));

    // Both now have it from the third alone, and on their own disks.
    NODES.forEach(port.cluster::kill);
    port.cluster.start(0);
    port.cluster.start(1);
    assertShutOut(lost);
  }

  @Test
  void aLateEditIsHeldByMembersAndByTheRemovalAlthoughANodeWasRebuiltSince() {
    Device lost = port.writer("aurora");
    Device mate = port.writer("aurora");
    put(lost, "aurora", "saved");
    meet(lost, mate);
    port.admin.organization().revoke(lost.name(), false);
    port.admin.files().write(dir.resolve("post"));
    Courier.deliver(dir.resolve("post"), port.cluster.clusterJson(), dir.resolve("signed"), null);
    put(lost, "aurora", "forged");
    peers(lost, mate);
    port.cluster.kill(0);
    sync(mate);
    assertThat(mate.space("aurora").documents()).containsExactly("saved");

    port.cluster.wipe(0);
    port.cluster.start(0);
    NODES.forEach(node -> port.cluster.awaitServing(node, Duration.ofMinutes(1)));
    port.cluster.kill(1);
    meet(port.admin, mate);
    assertThat(port.admin.space("aurora").documents()).containsExactly("saved");
    assertThat(port.admin.space("aurora").held()).hasSize(1);
  }

  @Test
  void anyInformedDeviceBringsItBackAfterTheWholeClusterIsRestored() {
    Device lost = port.writer("aurora");
    Device elsewhere = port.writer("borealis");
    port.cluster.down();
    NODES.forEach(port.cluster::backup);
    port.cluster.up();
    port.admin.organization().revoke(lost.name(), false);
    sync(port.admin);
    sync(elsewhere);
    port.cluster.down();
    NODES.forEach(port.cluster::restore);
    port.cluster.up();

    sync(elsewhere);
    assertShutOut(lost);
  }

  @Test
  void revokingTheFounderStopsNobodyElse() {
    Device writer = port.writer("aurora");
    Device deputy = promoted();
    port.admin.createSpace("borealis").add(writer.name(), Role.WRITER);
    port.admin.space("borealis").withoutSync().remove(deputy.name());
    meet(port.admin, writer);
    deputy.organization().revoke("admin", false);
    meet(deputy, writer);
    assertShutOut(port.admin);
    put(writer, "aurora", "report");
    meet(writer, deputy);
    assertThat(deputy.space("aurora").documents()).containsExactly("report");

    // The deputy had never heard of this one.
    assertThatThrownBy(() -> put(writer, "borealis", "log")).hasMessageContaining("org vouch");
    deputy.organization().vouchForSpace(writer.space("borealis").id());
    meet(deputy, writer);
    put(writer, "borealis", "log");
    sync(writer);
    assertThat(writer.status().notices()).isEmpty();
  }

  @Test
  void theRecoveryKeyEndsATakeoverByAThiefWhoActsFirst() {
    Device writer = port.writer("aurora");
    Device thief = promoted();
    String kit = port.admin.organization().exportRecoveryKey();
    thief.organization().revoke("admin", false);
    sync(thief);
    assertShutOut(port.admin);
    assertThatThrownBy(() -> thief.organization().reinstate("admin"))
        .hasMessageContaining("Only the recovery key");

    try (Device safe =
        Device.recover(
            port.home("safe"), Unlock.key(new byte[32]), kit, DeviceOptions.defaults())) {
      sync(safe);
      safe.organization().revoke(thief.name(), false);
      safe.organization().reinstate("admin");
      safe.organization().promote("admin");
      sync(safe);
    }
    assertShutOut(thief);
    meet(port.admin, writer);
    assertThat(port.admin.organization().isAdministrator()).isTrue();
    assertThat(members(writer, "aurora")).containsExactly("admin", writer.name());
    put(port.admin, "aurora", "report");
    meet(port.admin, writer);
    assertThat(writer.space("aurora").documents()).containsExactly("report");
  }

  @Test
  void aRevocationThatAShipmateBringsTooLateOnlyWithholdsKeys() {
    Device mate = port.writer("aurora");
    Device suspect = port.writer("aurora");
    Device deputy = promoted();
    sync(mate);
    deputy.organization().revoke(suspect.name(), false);
    deputy.organization().revoke("admin", false);
    peers(deputy, mate);
    port.admin.organization().revoke(deputy.name(), false);
    sync(port.admin);

    meet(mate, port.admin);
    assertThat(port.admin.organization().isAdministrator()).isTrue();
    assertThat(port.admin.status().notices())
        .filteredOn(notice -> notice.contains("came too late"))
        .singleElement()
        .asString()
        .contains("org vouch --device " + suspect.name());
    put(mate, "aurora", "report");
    meet(mate, port.admin);
    assertThat(port.admin.space("aurora").documents()).containsExactly("report");
    assertThat(suspect.sync(SYNC).problems()).anyMatch(each -> each.contains("lacks a key"));

    port.admin.organization().vouchForDevice(suspect.name());
    sync(port.admin);
    sync(suspect);
    assertThat(suspect.space("aurora").documents()).containsExactly("report");
  }

  @Test
  void aThirdAdministratorsSyncSettlesABackdatedRemovalThatAShipmateBrings() {
    Device mate = port.writer("aurora");
    Device third = promoted();
    Device thief = promoted();
    meet(mate, third);
    port.admin.organization().revoke(thief.name(), false);
    put(port.admin, "aurora", "report");
    sync(port.admin);
    thief.space("aurora").withoutSync().remove("admin");
    peers(thief, mate);
    sync(mate);

    sync(third);
    third.space("aurora").add("admin", Role.ADMIN);
    meet(third, port.admin, mate);
    assertThat(members(mate, "aurora")).containsExactly("admin", mate.name(), third.name());
    assertThat(mate.space("aurora").documents()).containsExactly("report");
    assertThat(third.status().notices()).isEmpty();
  }

  @Test
  void aFetchDoesNotPassOverTheSavedWorkOfARevokedDeviceThatIsNotYetRemoved() {
    Device lost = port.writer("aurora");
    Device office = port.writer("aurora");
    office.space("aurora").unfollow();
    put(lost, "aurora", "saved");
    sync(lost);
    port.admin.organization().revoke(lost.name(), false);
    port.admin.files().write(dir.resolve("post"));
    Courier.deliver(dir.resolve("post"), port.cluster.clusterJson(), dir.resolve("signed"), null);
    sync(office);

    assertThatThrownBy(() -> office.fetch("aurora", "saved", SYNC))
        .hasMessageContaining("follow it");
    office.space("aurora").follow();
    office.fetch("aurora", "saved", SYNC);
    assertThat(office.space("aurora").document("saved").exists()).isTrue();
  }

  private Device promoted() {
    Device deputy = port.newcomer("aurora", Role.WRITER);
    port.admin.organization().promote(deputy.name());
    sync(port.admin);
    sync(deputy);
    return deputy;
  }
}
