package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.client.Device;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Founds an organization and ties it to a cluster. */
@Command(name = "org", description = "Found an organization, and connect it to a cluster.")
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
  void create(@Parameters(paramLabel = "NAME", description = "Its name.") String name) {
    try (Device device =
        Device.createOrganization(home.dir(), home.newLock(), name, home.options())) {
      Output.print(device.organizationJson());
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
}
