package org.blindrelay.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Query;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;

/** Does what everyday commands do, on two throw-away devices, for {@link StartupTraining}. */
final class DeviceTraining {
  private DeviceTraining() {}

  static void run(Path dir) {
    Main.run("doc", "--help");
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    Unlock unlock = Unlock.passphrase("training".toCharArray());
    Device.createOrganization(
            dir.resolve("a"), unlock, "o", dir.resolve("key"), RecoveryCode.generate(), options)
        .close();
    try (Device admin = Device.open(dir.resolve("a"), unlock, options);
        Device tablet = Device.request(dir.resolve("t"), unlock, "t", options);
        PeerServer server =
            admin.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("s").add("t", Role.WRITER);
      admin.space("s").document("d").put("{\"a\": [1, {\"b\": \"c\"}]}");
      admin.space("s").document("d").patch("[{\"op\": \"remove\", \"path\": \"/a/0\"}]");
      admin.space("s").declare(Index.text("t", ""));
      admin.space("s").query(Query.all().where(Filter.matches("t", "c")));
      admin.space("s").document("d").undo();
      admin.space("s").document("d").history();
      Output.print(Report.toJson(admin.status()) + admin.space("s").document("d").json());
      SyncOptions briefly = SyncOptions.defaults().withTimeout(Duration.ofSeconds(10));
      tablet.syncWithPeer("127.0.0.1:" + server.port(), briefly);
      Preload.conscrypt(false);
      if (Commands.HAS_SERVER) {
        admin.connect(NodeTraining.start(dir.resolve("c"), admin.organizationJson()).clusterJson());
        admin.sync(briefly);
      } else {
        tablet.syncWithPeer("127.0.0.1:" + server.port(), briefly);
      }
    }
    Security.removeProvider("Conscrypt");
    Preload.conscrypt(true);
    Device.open(dir.resolve("t"), unlock, options).close();
    Main.run("sync", "--help");
  }
}
