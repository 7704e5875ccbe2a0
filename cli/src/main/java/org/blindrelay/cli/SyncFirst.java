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

  private boolean synced;

  /** For work that concerns every space, and is not urgent. */
  static final class Patiently extends SyncFirst {
    Patiently() {
      timeout = Duration.ofMinutes(2);
    }
  }

  /** Saves what was just done, unless the first sync failed. Returns what is left to tell. */
  final String syncAgain(Device device) {
    return synced && trySync(device) ? "" : SpaceCommand.SYNC_NEXT;
  }

  /** Returns whether the device has now saved and downloaded everything. */
  final boolean trySync(Device device) {
    return trySync(device, SyncOptions.defaults());
  }

  /** The same before a deletion, which needs no more than is here. */
  final boolean trySyncWithoutHistories(Device device) {
    return trySync(device, SyncOptions.defaults().withHistory(SyncOptions.History.NEWEST));
  }

  private boolean trySync(Device device, SyncOptions options) {
    try {
      synced = !offline && device.sync(options.withTimeout(timeout)).currentAsOf() != null;
      return synced;
    } catch (BlindrelayException e) {
      Output.warn(String.valueOf(e.getMessage()));
      return false;
    }
  }
}
