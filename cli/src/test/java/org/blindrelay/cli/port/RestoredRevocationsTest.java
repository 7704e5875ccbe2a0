package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Member;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.server.Backups;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the revocation list comes back to a cluster that has lost every node's folder. */
@Tag("slow")
class RestoredRevocationsTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final SyncOptions BRIEFLY = Port.SYNC.withTimeout(Duration.ofSeconds(8));

  @TempDir Path dir;
  private Port port;
  private Device safe;

  @BeforeEach
  void open() {
    port = new Port(dir);
    String kit = port.admin.organization().exportRecoveryKey();
    safe =
        Device.recover(port.home("safe"), Unlock.key(new byte[32]), kit, DeviceOptions.defaults());
    safe.connect(port.cluster.clusterJson());
  }

  @AfterEach
  void close() {
    safe.close();
    port.close();
  }

  @Test
  void aSavedRevocationIsInForceAgainThoughItsAuthorWasRevokedBeforeItCameBack()
      throws IOException {
    Device thief = port.writer("aurora");
    Device shipmate = port.writer("aurora");
    Device mate = port.writer("office");
    Device other = port.newcomer("office", Role.WRITER);
    backUp();
    port.admin.organization().revoke(thief.name(), false);
    port.admin.files().write(dir.resolve("post"));
    shipmate.files().read(dir.resolve("post"));
    List.of(shipmate, mate).forEach(Port::sync);
    restore(safe);

    sync(safe);
    safe.organization().revoke("admin", false);
    safe.organization().promote(mate.name());
    sync(safe);

    sync(shipmate);
    assertThat(Internals.core(shipmate).revocations().list().isRevoked(thief.id())).isTrue();
    sync(mate);

    assertTurnedAway(thief);
    mate.organization().revoke(other.name(), false);
    sync(mate);
    assertThat(mate.space("office").members())
        .extracting(Member::name)
        .doesNotContain(other.name());
  }

  @Test
  void whatAnAdministratorDidBetweenTwoRevocationsOfItComesBackInForce() throws IOException {
    Device thief = port.writer("aurora");
    Device second = port.writer("office");
    port.admin.organization().promote(second.name());
    port.admin.organization().revoke(second.name(), false);
    sync(port.admin);
    backUp();
    sync(safe);
    safe.organization().reinstate(second.name());
    safe.organization().promote(second.name());
    List.of(safe, second).forEach(Port::sync);
    second.organization().revoke(thief.name(), false);
    List.of(second, port.admin).forEach(Port::sync);
    port.admin.organization().revoke(second.name(), false);
    sync(port.admin);
    restore(port.admin);

    sync(port.admin);

    assertTurnedAway(thief);
    assertThat(Internals.core(port.admin).revocations().list().entries())
        .noneMatch(each -> each.isLate());
  }

  @Test
  void aNodeThatAwaitsAnAdministratorPassesOnNoOrderToErase() throws IOException {
    Device tablet = port.writer("aurora");
    tablet.space("aurora").document("survey").put("{}");
    sync(safe);
    safe.organization().revoke(tablet.name(), Erase.ALWAYS);
    sync(safe);
    backUp();
    safe.organization().reinstate(tablet.name());
    safe.space("aurora").add(tablet.name(), Role.WRITER);
    sync(safe);
    restore(safe);

    assertThat(tablet.sync(BRIEFLY).problems()).noneMatch(each -> each.contains("was revoked"));

    assertThat(tablet.space("aurora").documents()).containsExactly("survey");
  }

  private static void assertTurnedAway(Device device) {
    assertThat(device.sync(Port.SYNC).problems()).anyMatch(each -> each.contains("was revoked"));
  }

  private void backUp() {
    NODES.forEach(node -> backups(node).create(folder(node), 1, 1 << 30));
  }

  private void restore(Device administrator) throws IOException {
    port.cluster.down();
    for (int node : NODES) {
      Disk.deleteTree(folder(node).path());
      backups(node).restore(folder(node), null);
    }
    new Confirmation(folder(0)).naming(administrator.id()).give(null);
    port.cluster.up();
  }

  private Backups backups(int node) {
    return new Backups(dir.resolve("backups-" + node));
  }

  private NodeDirectory folder(int node) {
    return ClusterLayout.node(dir.resolve("cluster"), node);
  }
}
