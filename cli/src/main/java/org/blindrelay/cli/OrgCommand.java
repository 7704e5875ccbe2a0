package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Device;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Founds an organization and ties it to a cluster. */
@Command(
    name = "org",
    description = "Found an organization, and connect it to a cluster.",
    addMethodSubcommands = false)
@Verbs
final class OrgCommand {
  private final Home home;

  OrgCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Make this device the first administrator of a new organization.",
        "Prints the organization's public description, for the host."
      })
  void create(
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--recovery",
              paramLabel = "FILE",
              description =
                  "A new file for the recovery key, best on a stick. Default: beside the device's folder.")
          @Nullable Path recovery) {
    Path file = recovery != null ? recovery : RecoveryCommand.newFileBeside(home.dir());
    try (Device device =
        Device.createOrganization(home.dir(), home.newLock(), name, file, home.options())) {
      Output.print(device.organizationJson());
      Output.note(
          (file + " has the only copy of the recovery key, locked with this passphrase.")
              + " Move it offline, and keep the passphrase safe too.");
    }
  }

  @Command(description = "Print the organization's public description again.")
  void show() {
    Output.print(home.get(Device::organizationJson));
  }

  @Command(description = "Pin the host's cluster. Devices enrolled afterwards inherit it.")
  void connect(@Parameters(paramLabel = "FILE", description = "The host's cluster.json.") Path file)
      throws IOException {
    String cluster = Input.text(file);
    home.run(device -> device.connect(cluster));
    Output.note("Pinned the cluster in " + file + ".");
  }

  @Command(description = "Make an enrolled device an administrator, of every space too.")
  void promote(@Parameters(paramLabel = "DEVICE", description = "Its name.") String name) {
    try (Device device = home.open()) {
      int spaces = device.organization().promote(name);
      Output.note(
          (name + " administers the organization and " + Output.count(spaces, "space") + ".")
              + SpaceCommand.SYNC_NEXT);
      device.organization().spacesOutOfReach().forEach(Output::warn);
    }
  }

  @Command(description = "Remove a device from every space, and bar it from new grants.")
  void revoke(
      @Parameters(paramLabel = "DEVICE", description = "Its name.") String name,
      @Mixin Removal removal) {
    try (Device device = home.open()) {
      removal.syncFirst(device);
      List<String> spaces = device.organization().revoke(name, removal.erase);
      Output.print(spaces);
      Output.note(
          ("Revoked "
                  + name
                  + ", and removed it from "
                  + Output.count(spaces.size(), "space")
                  + ".")
              + SpaceCommand.SYNC_NEXT);
      device.organization().spacesOutOfReach().forEach(Output::warn);
      device.organization().recoveryKeyRisks(name).forEach(Output::warn);
    }
  }
}
