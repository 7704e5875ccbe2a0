package org.blindrelay.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Query;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.ServerMain;

/**
 * Does what everyday commands do, on two throw-away devices. The launcher runs this once after each
 * build, and the JVM archives the classes that it loads, so that later commands start sooner.
 */
final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] args) throws IOException {
    Main.run("doc", "--help");
    Path dir = Files.createTempDirectory("blindrelay-training-");
    try {
      train(dir);
    } finally {
      Disk.deleteTree(dir);
    }
    System.exit(Exit.OK);
  }

  private static void train(Path dir) {
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    Unlock unlock = Unlock.passphrase("training".toCharArray());
    Device.createOrganization(dir.resolve("a"), unlock, "o", options).close();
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
      tablet.syncWithPeer(
          "127.0.0.1:" + server.port(), SyncOptions.defaults().withTimeout(Duration.ofSeconds(10)));
      Preload.tls();
      admin.connect(startNodes(dir.resolve("c"), admin.organizationJson()));
      admin.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(10)));
    }
  }

  /** Nodes inherit the archive, so they run here too, in this process and until it exits. */
  private static String startNodes(Path dir, String organization) {
    LocalCluster cluster =
        LocalCluster.create(
            dir,
            ClusterMap.REPLICAS,
            LocalCluster.freeBasePort(),
            organization,
            LocalCluster.Options.defaults());
    for (int i = 0; i < ClusterMap.REPLICAS; i++) {
      Path node = ClusterLayout.node(dir, i).path();
      Thread thread = new Thread(() -> ServerMain.run(node));
      thread.setDaemon(true);
      thread.start();
    }
    return cluster.clusterJson();
  }
}
