package org.blindrelay.fleet.rig;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;

/**
 * A saved fleet with its nodes running. All that is written meanwhile goes to an overlay, and is
 * forgotten. A plain copy would not do: each device would notice that it is one.
 */
final class Stage implements AutoCloseable {
  private static final String MEMORY = "/dev/shm";

  private final Path fleet;
  private final Kit kit;
  private final LocalCluster cluster;

  private Stage(Path fleet) {
    this.fleet = fleet;
    this.kit = Kit.open(fleet.resolve("kit"));
    this.cluster = LocalCluster.open(fleet.resolve("cluster"));
  }

  /** Keeps the overlay in a new folder within {@code scratch}. */
  static Stage open(Path fleet, Build build, Path scratch) {
    Path layers = Disk.attempt("write in", scratch, () -> Files.createTempDirectory(scratch, "o"));
    Programs.run(overlay(fleet, layers));
    loadMarks(fleet);
    build.cluster("up", fleet.resolve("cluster"));
    return new Stage(fleet);
  }

  /** The command that covers a folder, so that what is written there goes to {@code layers}. */
  static List<String> overlay(Path folder, Path layers) {
    Disk.createFolder(layers.resolve("upper"));
    Disk.createFolder(layers.resolve("work"));
    String options =
        "lowerdir=%s,upperdir=%s/upper,workdir=%s/work".formatted(folder, layers, layers);
    return List.of("mount", "-t", "overlay", "-o", options, "overlay", folder.toString());
  }

  /**
   * Gives the nodes the shared memory that belongs to their stores, as if they had not rebooted.
   */
  static void loadMarks(Path fleet) {
    Disk.attempt("write in", fleet, () -> Files.createDirectories(fleet.resolve("marks")));
    Programs.run("mount", "-t", "tmpfs", "tmpfs", MEMORY);
    Programs.run("cp", "-a", fleet + "/marks/.", MEMORY);
  }

  static void saveMarks(Path fleet) {
    Programs.run("cp", "-a", MEMORY + "/.", fleet + "/marks");
  }

  Kit kit() {
    return kit;
  }

  LocalCluster cluster() {
    return cluster;
  }

  Path homes() {
    return fleet.resolve("devices");
  }

  /** Has the overlay copy a tablet's store now, and not at its first write. */
  void copyUp(int tablet) {
    for (Path file : Disk.tree(homes().resolve(String.valueOf(tablet)))) {
      if (Files.isRegularFile(file) && !file.endsWith("key")) {
        Disk.attempt(
            "write",
            file,
            () -> {
              try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.force(true);
                return true;
              }
            });
      }
    }
  }

  /** Opens a tablet in this process, which is ashore. */
  Device open(int tablet) {
    return Device.open(
        homes().resolve(String.valueOf(tablet)),
        kit.roster().unlock(),
        DeviceOptions.defaults().withoutFsync());
  }

  static void catchUp(Device device) {
    SyncResult result = device.sync(SyncOptions.defaults());
    if (!result.upToDate()) {
      throw new BlindrelayException(device.name() + " cannot sync ashore: " + result.problems());
    }
  }

  /** For each running replica of a space, which of these items it lacks. */
  List<List<Hash>> missing(Hash space, List<Hash> items) {
    List<List<Hash>> missing = new ArrayList<>();
    for (int node : cluster.map().partitionOf(space).replicas()) {
      if (cluster.isRunning(node)) {
        missing.add(cluster.missing(node, space, items));
      }
    }
    return missing;
  }

  @Override
  public void close() {
    Tasks.allAtOnce(cluster.present(), cluster::kill);
    Programs.run("umount", "--lazy", fleet.toString());
  }
}
