package org.blindrelay.cli;

import java.nio.file.Path;
import java.security.SecureRandom;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.ServerMain;

/** Runs a throw-away cluster in this process and until it exits, for {@link StartupTraining}. */
final class NodeTraining {
  private NodeTraining() {}

  /** With no device at hand, the cluster serves an organization that has none. */
  static void run(Path dir) {
    PublicKey nobody = Signer.generate(new SecureRandom()).publicKey();
    Hash nothing = Hash.fromBytes(nobody.toBytes());
    start(dir, new Organization("o", new DeviceKeys(nobody, nothing), nothing).toJson());
    Main.run("cluster", "wait", "--dir", dir.toString(), "--timeout", "10");
    Main.run("cluster", "status", "--dir", dir.toString());
  }

  static LocalCluster start(Path dir, String organization) {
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
    return cluster;
  }
}
