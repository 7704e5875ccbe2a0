package org.blindrelay.cli;

import java.time.Duration;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Option;

/** The options of a command that tries to sync before it acts. */
class SyncFirst {
  @Option(names = "--offline", description = "Do not sync first.")
  boolean offline;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = Converters.Seconds.class,
      description = "How long to try to sync first. Default: 10, or 120 for a roster.")
  Duration timeout = Duration.ofSeconds(10);

  /** For work that concerns every space, and is not urgent. */
  static final class Patiently extends SyncFirst {
    Patiently() {
      timeout = Duration.ofMinutes(2);
    }
  }

  /** Returns whether the device has now saved and downloaded everything. */
  final boolean trySync(Device device) {
    try {
      return !offline
          && device.sync(SyncOptions.defaults().withTimeout(timeout)).currentAsOf() != null;
    } catch (BlindrelayException e) {
      Output.warn(String.valueOf(e.getMessage()));
      return false;
    }
  }
}
