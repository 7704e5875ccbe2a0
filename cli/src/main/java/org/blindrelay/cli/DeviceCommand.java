package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.client.Device;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The three steps of enrolment. */
@Command(name = "device", description = "Enrol a device: request, enroll, then join.")
final class DeviceCommand {
  private final Home home;

  DeviceCommand(Home home) {
    this.home = home;
  }

  @Command(description = "On the new device: make its keys, and print a request to be enrolled.")
  void request(@Parameters(paramLabel = "NAME", description = "The device's name.") String name) {
    try (Device device = Device.request(home.dir(), home.newLock(), name, home.options())) {
      Output.print(device.enrolmentRequest());
    }
  }

  @Command(description = "On an administrator's device: accept a request, and print an invite.")
  void enroll(
      @Parameters(paramLabel = "FILE", description = "What 'device request' printed.") Path file)
      throws IOException {
    String request = Input.text(file);
    Output.print(home.<String>get(device -> device.enroll(request)));
  }

  @Command(description = "On the new device: accept the invite.")
  void join(
      @Parameters(paramLabel = "FILE", description = "What 'device enroll' printed.") Path file)
      throws IOException {
    String invite = Input.text(file);
    home.run(device -> device.join(invite));
    Output.note("Joined. Once an administrator has added this device to a space, run 'sync'.");
  }
}
