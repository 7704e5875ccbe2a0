package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.restore.Confirmation;

/** Three server processes, an administrator, and real devices in one directory. */
public final class Port implements AutoCloseable {
  public static final SyncOptions SYNC = SyncOptions.defaults().withTimeout(Duration.ofMinutes(2));

  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  public final Device admin;
  public final LocalCluster cluster;
  private final Path dir;
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, Integer> counts = new HashMap<>();

  public Port(Path dir) {
    this(dir, unused -> {});
  }

  /** Lets the caller change the nodes' files before they start. */
  public Port(Path dir, Consumer<LocalCluster> configure) {
    this(dir, 3, configure);
  }

  public Port(Path dir, int nodes, Consumer<LocalCluster> configure) {
    this(dir, nodes, configure, OPTIONS);
  }

  /** Founded at that format level. */
  public Port(Path dir, FormatLevel level) {
    this(dir, 3, unused -> {}, OPTIONS.withFoundingLevel(level));
  }

  private Port(Path dir, int nodes, Consumer<LocalCluster> configure, DeviceOptions founding) {
    this.dir = dir;
    admin = Internals.createOrganization(home("admin"), unlock(), "Tidewater", founding);
    devices.add(admin);
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster =
        LocalCluster.create(
            dir.resolve("cluster"),
            nodes,
            LocalCluster.freeBasePort(),
            admin.organizationJson(),
            options);
    configure.accept(cluster);
    cluster.up();
    admin.connect(cluster.clusterJson());
  }

  /** A device called SPACE-1, SPACE-2 and so on, with a grant that it has not yet seen. */
  public Device newcomer(String space, Role role) {
    int number = counts.merge(space, 1, Integer::sum);
    if (number == 1) {
      admin.createSpace(space);
    }
    String name = space + "-" + number;
    Device device = Device.request(home(name), unlock(), name, OPTIONS);
    devices.add(device);
    device.join(admin.enroll(device.enrolmentRequest()));
    admin.space(space).add(name, role);
    assertThat(admin.sync(SYNC.withAccessOnly(true)).problems()).isEmpty();
    return device;
  }

  /** A writer that is up to date. */
  public Device writer(String space) {
    Device device = newcomer(space, Role.WRITER);
    sync(device);
    return device;
  }

  /** Closes a device, which ends its snapshot work, and opens it with nothing in memory. */
  public Device restart(Device device) {
    device.close();
    return open(device.name());
  }

  public Device open(String homeName) {
    return open(homeName, options -> options);
  }

  public Device open(String homeName, UnaryOperator<DeviceOptions> adjust) {
    Device device = Device.open(home(homeName), unlock(), adjust.apply(OPTIONS));
    devices.add(device);
    return device;
  }

  public Path home(String name) {
    return dir.resolve(name);
  }

  public static SyncResult sync(Device device) {
    SyncResult result = device.sync(SYNC);
    assertThat(result.problems()).isEmpty();
    assertThat(result.upToDate()).isTrue();
    return result;
  }

  /** Leaves every device with every other's changes. */
  public static void meet(Device... crew) {
    for (int round = 0; round < 2; round++) {
      for (Device device : crew) {
        sync(device);
      }
    }
  }

  /** Empties every node. The operator accepts the loss, and the administrator opens the cluster. */
  void loseAllStores() {
    cluster.down();
    IntStream.range(0, 3).forEach(cluster::wipe);
    assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
    new Confirmation(new NodeDirectory(cluster.dataDir(0).getParent()))
        .naming(admin.id())
        .give(null);
    cluster.up();
    assertThat(admin.sync(SYNC.withAccessOnly(true)).problems()).isEmpty();
  }

  @Override
  public void close() {
    try {
      devices.forEach(Device::close);
    } finally {
      cluster.down();
    }
  }

  private static Unlock unlock() {
    return Unlock.key(new byte[32]);
  }
}
