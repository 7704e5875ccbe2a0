package org.blindrelay.chaos.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;

/** The directories of the load's devices. Their key lies beside them: they hold only test data. */
public final class Homes {
  static final String ADMIN = "admin";

  /** Writers in every space, for good. The slow have slow links, and the live stay subscribed. */
  static final List<String> CREW = List.of("crew-1", "crew-2", "live-1", "slow-1", "slow-2");

  /** Granted and removed again and again. */
  static final List<String> GUESTS = List.of("guest-1", "live-guest", "slow-guest");

  /** Writers like the crew, in runs that ask for them. Each is an {@link Extra} of its own kind. */
  static final List<String> EXTRAS =
      List.of(Automatic.NAME, Frugal.NAME, Metered.NAME, Remote.NAME);

  /** Holds nothing until the faults are over, so all that it then shows came from the servers. */
  static final String AUDITOR = "auditor";

  private static final String KEY_FILE = "key";
  private static final Duration SLOW_LINK = Duration.ofMillis(30);

  private final Path dir;
  private final Unlock unlock;

  public Homes(Path dir) throws IOException {
    this.dir = dir;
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
    Homes homes = new Homes(dir);
    DeviceOptions options = DeviceOptions.defaults();
    try (Device admin =
        Device.createOrganization(dir.resolve(ADMIN), homes.unlock, "Chaos", options)) {
      admin.connect(host.apply(admin.organizationJson()));
      for (List<String> names :
          List.of(CREW, GUESTS, List.of(AUDITOR), extras ? EXTRAS : List.<String>of())) {
        for (String name : names) {
          try (Device device = Device.request(dir.resolve(name), homes.unlock, name, options)) {
            device.join(admin.enroll(device.enrolmentRequest()));
          }
        }
      }
    }
  }

  boolean hasExtras() {
    return Files.exists(dir.resolve(EXTRAS.get(0)));
  }

  /** A place for files that are carried by hand. */
  Path stick() {
    return dir.resolve("stick");
  }

  Device open(String name) {
    DeviceOptions options = DeviceOptions.defaults();
    if (name.startsWith("slow")) {
      options = options.withSocketFactory(new SlowSockets(SLOW_LINK));
    }
    return Device.open(dir.resolve(name), unlock, options);
  }
}
