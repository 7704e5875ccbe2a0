package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessOnlyTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @Test
  void aSyncWithAShipmateTakesGrantsAndNoDocuments(@TempDir Path dir) {
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), KEY, "o", OPTIONS);
        Device tablet = Device.request(dir.resolve("tablet"), KEY, "tablet", OPTIONS);
        PeerServer server =
            admin.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").document("hull").put("{}");
      String address = "127.0.0.1:" + server.port();

      tablet.syncWithPeer(address, SyncOptions.defaults().withAccessOnly(true));
      assertThat(tablet.space("aurora").documents()).isEmpty();
      tablet.syncWithPeer(address, SyncOptions.defaults());
      assertThat(tablet.space("aurora").documents()).containsExactly("hull");
    }
  }
}
