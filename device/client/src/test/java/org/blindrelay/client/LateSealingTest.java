package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateSealingTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @Test
  void aVoyageMakesOneBundleInASpaceThatTheShipmateIsNotIn(@TempDir Path dir) {
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), KEY, "o", OPTIONS);
        Device mate = Device.request(dir.resolve("mate"), KEY, "mate", OPTIONS);
        PeerServer server =
            admin.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      mate.join(admin.enroll(mate.enrolmentRequest()));
      Space ship = admin.createSpace("aurora");
      ship.add("mate", Role.WRITER);
      Space rules = admin.createSpace("rules");
      admin.core().seal();
      long before = items(admin, rules);

      for (String report : new String[] {"{\"day\":1}", "{\"day\":2}", "{\"day\":3}"}) {
        ship.document("hull").put(report);
        rules.document("welds").put(report);
        mate.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
        assertThat(mate.space("aurora").document("hull").read().toString()).isEqualTo(report);
      }
      admin.core().seal();

      assertThat(items(admin, rules)).isEqualTo(before + 1);
    }
  }

  private static long items(Device device, Space space) {
    return device
        .core()
        .transact(() -> device.core().verifiedStore().store().space(space.id()).end().position());
  }
}
