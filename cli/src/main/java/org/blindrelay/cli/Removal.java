package org.blindrelay.cli;

import java.time.Duration;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Option;

/** The options and first step that removing a device from a space or the organization share. */
final class Removal {
  @Option(names = "--erase", description = "Ask the device to erase its copy when it next syncs.")
  boolean erase;

  @Option(names = "--offline", description = "Do not sync first.")
  boolean offline;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "10",
      converter = Converters.Seconds.class,
      description = "How long to try to sync first. Default: 10.")
  Duration timeout;

  /** Fetches the device's saved edits, so that the removal keeps them in effect. */
  void syncFirst(Device device) {
    if (!trySync(device)) {
      Output.warn(
          "this device has not just synced. Saved edits that it has not seen will be held until"
              + " admitted; see 'space held'.");
    }
  }

  /** Returns whether the device has now saved and downloaded everything. */
  boolean trySync(Device device) {
    try {
      return !offline
          && device.sync(SyncOptions.defaults().withTimeout(timeout)).currentAsOf() != null;
    } catch (BlindrelayException e) {
      Output.warn(String.valueOf(e.getMessage()));
      return false;
    }
  }
}
