package org.blindrelay.chaos.cases;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.server.LocalCluster;

/** An organization's administrator and its three server processes, for many tests to share. */
final class Harbour implements AutoCloseable {
  static final Unlock UNLOCK = Unlock.key(new byte[32]);
  static final List<Integer> NODES = List.of(0, 1, 2);
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Path dir;
  final Device admin;
  final LocalCluster cluster;
  private final AtomicInteger vessels = new AtomicInteger();

  /** Does not start the servers. */
  Harbour(Path dir) {
    this.dir = dir;
    admin =
        Internals.createOrganization(
            dir.resolve("admin"), UNLOCK, "Tests", DeviceOptions.defaults());
    cluster =
        LocalCluster.create(
            dir.resolve("cluster"),
            NODES.size(),
            LocalCluster.freeBasePort(),
            admin.organizationJson(),
            LocalCluster.Options.defaults().withOwned(true).withMemoryMib(1024));
    admin.connect(cluster.clusterJson());
  }

  Vessel newVessel() {
    cluster.up();
    return new Vessel(this, "vessel-" + vessels.incrementAndGet());
  }

  @Override
  public void close() {
    admin.close();
    cluster.down();
  }
}
