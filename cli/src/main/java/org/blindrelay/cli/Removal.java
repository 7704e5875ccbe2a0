package org.blindrelay.cli;

import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.runtime.MemberRemoval;
import picocli.CommandLine.Option;

/** The options and first step that removing a device from a space or the organization share. */
final class Removal extends SyncFirst {
  @Option(names = "--erase", description = "Ask the device to erase its copy when it next syncs.")
  boolean erase;

  /** Removes members from a space, and warns if their saved edits may be held. */
  void run(MemberRemoval removal, List<String> members, Device device) {
    if (offline) {
      removal.runWithoutSync(members);
    }
    if (offline || !removal.run(members, () -> trySync(device))) {
      Output.warn(
          "this device has not just synced. Saved edits that it has not seen will be held until"
              + " admitted; see 'space held'.");
    }
  }
}
