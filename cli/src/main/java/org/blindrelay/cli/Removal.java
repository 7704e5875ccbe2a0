package org.blindrelay.cli;

import org.blindrelay.client.Device;
import picocli.CommandLine.Option;

/** The options and first step that removing a device from a space or the organization share. */
final class Removal extends SyncFirst {
  @Option(names = "--erase", description = "Ask the device to erase its copy when it next syncs.")
  boolean erase;

  /** Fetches the device's saved edits, so that the removal keeps them in effect. */
  void syncFirst(Device device) {
    if (!trySync(device)) {
      Output.warn(
          "this device has not just synced. Saved edits that it has not seen will be held until"
              + " admitted; see 'space held'.");
    }
  }
}
