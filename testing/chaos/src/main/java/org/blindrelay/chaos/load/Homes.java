package org.blindrelay.chaos.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.Disk;
import org.blindrelay.transport.ClusterMapJson;

/** The directories of the load's devices. Their key lies beside them: they hold only test data. */
public final class Homes {
  static final String ADMIN = "admin";

  /** Writers in every space, for good. The slow have slow links, and the live stay subscribed. */
  static final List<String> CREW = List.of("crew-1", "crew-2", "live-1", "slow-1", "slow-2");

  /** Granted, demoted and removed again and again. */
  static final List<String> GUESTS = List.of("guest-1", "live-guest", "slow-guest");

  /** Writers like the crew, in runs that ask for them. Each is an {@link Extra} of its own kind. */
  static final List<String> EXTRAS =
      List.of(Automatic.NAME, Frugal.NAME, Metered.NAME, Remote.NAME);

  /** Holds nothing until the faults are over, so all that it then shows came from the servers. */
  static final String AUDITOR = "auditor";

  /** Unused until the {@link Absence}. */
  static final List<String> TRAVELLERS = List.of("traveller-1", "traveller-2");

  private static final String KEY_FILE = "key";
  private static final String RECOVERY_FILE = "recovery.json";
  private static final Duration SLOW_LINK = Duration.ofMillis(30);

  final BreakingSockets adminsLink = new BreakingSockets();
  private final Path dir;
  private final Path clusterFile;
  private final Unlock unlock;

  /** Takes the file in which the operator keeps the cluster's current map. */
  public Homes(Path dir, Path clusterFile) throws IOException {
    this.dir = dir;
    this.clusterFile = clusterFile;
    this.unlock = Unlock.key(Files.readAllBytes(dir.resolve(KEY_FILE)));
  }

  /**
   * Creates an organization, and enrols the devices.
   *
   * @param host given the organization's public file, lays out its cluster and returns the map
   */
  public static void create(Path dir, boolean extras, UnaryOperator<String> host)
      throws IOException {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    Files.write(Files.createDirectories(dir).resolve(KEY_FILE), key);
    Unlock unlock = Unlock.key(key);
    DeviceOptions options = DeviceOptions.defaults();
    try (Device admin =
        Internals.createOrganization(dir.resolve(ADMIN), unlock, "Chaos", options)) {
      admin.connect(host.apply(admin.organizationJson()));
      List<List<String>> groups =
          new ArrayList<>(List.of(CREW, GUESTS, TRAVELLERS, List.of(AUDITOR)));
      if (extras) {
        groups.addAll(List.of(EXTRAS, Logbook.WRITERS, List.of(Logbook.READER)));
        groups.addAll(List.of(Archive.CLERKS, List.of(Archive.REGISTRAR, Archive.NEWCOMER)));
      }
      for (List<String> names : groups) {
        for (String name : names) {
          try (Device device = Device.request(dir.resolve(name), unlock, name, options)) {
            device.join(admin.enroll(device.enrolmentRequest()));
          }
        }
      }
      if (extras) {
        Logbook.found(admin);
        Archive.found(admin);
        Files.writeString(dir.resolve(RECOVERY_FILE), admin.organization().exportRecoveryKey());
      }
    }
  }

  boolean hasExtras() {
    return Files.exists(dir.resolve(EXTRAS.get(0)));
  }

  boolean hasLogbook() {
    return Files.exists(dir.resolve(Logbook.READER));
  }

  boolean hasArchive() {
    return Files.exists(dir.resolve(RECOVERY_FILE));
  }

  String recoveryKey() {
    return Disk.read(dir.resolve(RECOVERY_FILE));
  }

  /** A place for files that are carried by hand. */
  Path stick() {
    return dir.resolve("stick");
  }

  Device open(String name) {
    DeviceOptions options = DeviceOptions.defaults();
    if (name.startsWith("slow")) {
      options = options.withSocketFactory(new SlowSockets(SLOW_LINK));
    } else if (name.equals(ADMIN)) {
      options = options.withSocketFactory(adminsLink);
    } else if (Logbook.WRITERS.contains(name)) {
      options = options.withoutFsync();
    }
    return Device.open(dir.resolve(name), unlock, options);
  }

  /** Opens a new copy of a device that is itself never opened, in place of the last copy. */
  Device openCopy(String name) {
    Path copy = dir.resolve(name + "-copy");
    Disk.deleteTree(copy);
    try (Stream<Path> files = Files.list(dir.resolve(name))) {
      Files.createDirectory(copy);
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Device device = open(name + "-copy");
    connectIfStranded(device);
    return device;
  }

  /**
   * Does what the user of a device that has never synced is told to, if every node in its invite
   * has left the cluster. While one remains, the device must find its own way.
   */
  void connectIfStranded(Device device) {
    String json = Disk.read(clusterFile);
    ClusterMap current = ClusterMapJson.parse(json);
    if (IntStream.range(0, Internals.core(device).map().nodes().size()).allMatch(current::isGone)) {
      device.connect(json);
    }
  }
}
