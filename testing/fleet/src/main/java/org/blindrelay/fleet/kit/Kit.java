package org.blindrelay.fleet.kit;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.Founding;
import org.jspecify.annotations.Nullable;

/**
 * A directory with all that a run's workers must share. It holds the secrets of an organization
 * that exists only for the run. Workers never change it.
 */
public final class Kit {
  /**
   * What to run.
   *
   * @param name the workload file's name
   * @param json the workload file's text
   */
  public record Order(String name, String json, @Nullable Long seed, boolean noFaults) {
    public static Order of(Path workload, @Nullable Long seed, boolean noFaults) {
      return new Order(workload.getFileName().toString(), Workload.text(workload), seed, noFaults);
    }

    public Fleet fleet() {
      return new Fleet(Workload.parse(json).overridden(seed, noFaults));
    }

    /** How the run differs from the file. */
    public List<String> overrides() {
      List<String> overrides = new ArrayList<>();
      if (seed != null) {
        overrides.add("seed: " + seed);
      }
      if (noFaults) {
        overrides.add("faults: []");
      }
      return overrides;
    }
  }

  private static final String MAP_FILE = "cluster.json";
  private static final List<String> SHARED_FILES = List.of(MAP_FILE, "org.json");

  private record Manifest(Order order, Roster roster) {}

  private final Path dir;
  private final Manifest manifest;
  private final Fleet fleet;

  private Kit(Path dir, Manifest manifest) {
    this.dir = dir;
    this.manifest = manifest;
    this.fleet = manifest.order.fleet();
  }

  public static Kit open(Path dir) {
    try {
      return new Kit(dir, new Gson().fromJson(Disk.read(manifestFile(dir)), Manifest.class));
    } catch (JsonParseException e) {
      throw new BlindrelayException(manifestFile(dir) + " is damaged; copy the kit again", e);
    }
  }

  /** Completes a kit whose other files are in place. */
  static Kit seal(Path dir, Order order, Roster roster) {
    Manifest manifest = new Manifest(order, roster);
    Disk.write(manifestFile(dir), new Gson().toJson(manifest));
    return new Kit(dir, manifest);
  }

  /** Tells this kit from any other. */
  public String id() {
    return roster().spaceId(0).brief();
  }

  public Order order() {
    return manifest.order;
  }

  public Fleet fleet() {
    return fleet;
  }

  public Roster roster() {
    return manifest.roster;
  }

  /** Keeps one copy of the files that all servers share: copying a kit may not keep links. */
  static void layOutCluster(Path dir, List<ClusterLayout.Host> hosts, String organization) {
    ClusterLayout.create(cluster(dir), hosts, organization);
    Founding.packPermits(cluster(dir), hosts.size());
    for (int node = 0; node < hosts.size(); node++) {
      for (String name : SHARED_FILES) {
        Disk.deleteTree(ClusterLayout.node(cluster(dir), node).path().resolve(name));
      }
    }
  }

  /** Makes a cluster directory with the map, and the identities of some servers. */
  public void copyCluster(List<Integer> servers, Path to) {
    copyFiles(cluster(dir), to);
    for (int node : servers) {
      Path own = ClusterLayout.node(to, node).path();
      copyFiles(ClusterLayout.node(cluster(dir), node).path(), own);
      for (String name : SHARED_FILES) {
        Disk.attempt("copy to", own, () -> Files.copy(to.resolve(name), own.resolve(name)));
      }
    }
  }

  /** The {@link Spool} of everything that the administrator made: spaces, grants and keys. */
  public Path access() {
    return access(dir);
  }

  /** Makes the homes of enrolled devices that have never synced. */
  public void unpack(Map<Integer, Path> homes) {
    String map = Disk.read(cluster(dir).resolve(MAP_FILE));
    KeyLock lock = KeyLock.ofKey(FixedBytes.unhex(roster().unlockKey()));
    Gson gson = new Gson();
    Disk.attempt(
        "unpack",
        devices(dir),
        () -> {
          try (FileSystem zip = FileSystems.newFileSystem(devices(dir))) {
            Tasks.forEach(
                homes.entrySet(),
                home ->
                    gson.fromJson(Disk.read(zip.getPath(home.getKey().toString())), Enrolled.class)
                        .makeHome(home.getValue(), lock, map));
            return true;
          }
        });
  }

  /** Copies a folder's files but not its folders. */
  private static void copyFiles(Path from, Path to) {
    Disk.attempt(
        "copy",
        from,
        () -> {
          Files.createDirectories(to);
          try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              Files.copy(file, to.resolve(file.getFileName().toString()));
            }
            return true;
          }
        });
  }

  private static Path cluster(Path dir) {
    return dir.resolve("cluster");
  }

  static Path access(Path dir) {
    return dir.resolve("access.spool");
  }

  static Path devices(Path dir) {
    return dir.resolve("devices.zip");
  }

  private static Path manifestFile(Path dir) {
    return dir.resolve("kit.json");
  }
}
