package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The three steps of enrolment. */
@Command(
    name = "device",
    description = "Enrol a device: request, enroll, then join.",
    addMethodSubcommands = false)
@Verbs
final class DeviceCommand {
  private static final String NEW_PASSPHRASE = "BLINDRELAY_NEW_PASSPHRASE";

  private final Home home;

  DeviceCommand(Home home) {
    this.home = home;
  }

  @Command(description = "On the new device: make its keys, and print a request to be enrolled.")
  void request(@Parameters(paramLabel = "NAME", description = "The device's name.") String name) {
    try (Device device = Device.request(home.dir(), home.newLock(), name, home.options())) {
      String request = device.enrolmentRequest();
      Output.print(request);
      Output.note(
          "This device's fingerprint is "
              + OrganizationView.readRequest(request).fingerprint()
              + ".");
    }
  }

  @Command(description = "On an administrator's device: accept a request, and print an invite.")
  void enroll(
      @Parameters(paramLabel = "FILE", description = "What 'device request' printed.") Path file,
      @Mixin FingerprintCheck fingerprint)
      throws IOException {
    String json = Input.text(file);
    OrganizationView.Request request = OrganizationView.readRequest(json);
    fingerprint.compare(request.name() + "'s", request.fingerprint());
    try (Device device = home.open()) {
      String invite = device.enroll(json);
      Output.print(invite);
      Output.note(
          "The invite's fingerprint is " + OrganizationView.fingerprintOfInvite(invite) + ".");
    }
  }

  @Command(description = "On the new device: accept the invite, or join by an invitation's link.")
  int join(
      @Parameters(
              paramLabel = "FILE",
              description =
                  "Has what 'device enroll' printed, or an invitation's link. - is standard input.")
          String source,
      @Mixin FingerprintCheck fingerprint,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              converter = Converters.Seconds.class,
              defaultValue = "300",
              description = "With a link: how long to wait for an administrator. Default: 300.")
          Duration timeout)
      throws IOException {
    if (Invitations.isLink(source)) {
      throw new BlindrelayException(
          "the process list would show that link to other users. Give it in a file, or run 'device join -' and paste it.");
    }
    String invite = Input.text(Path.of(source));
    if (Invitations.isLink(invite)) {
      return JoinByLink.run(home, invite, fingerprint, timeout);
    }
    fingerprint.compare("The invite's", OrganizationView.fingerprintOfInvite(invite));
    home.run(device -> device.join(invite));
    Output.note("Joined. Once an administrator has added this device to a space, run 'sync'.");
    return Exit.OK;
  }

  @Command(description = "On an administrator's device: list the devices, with their statuses.")
  void list(@Mixin DeviceListing listing, @Mixin Report report) {
    listing.print(home, report);
  }

  @Command(description = "After a damaged row has stopped this device, keep all that is readable.")
  void salvage(@Mixin Report report) {
    Unlock unlock = Unlock.passphrase(Passphrase.existing(home.dir()));
    SalvageReport result = Device.salvage(home.dir(), unlock, home.options());
    List<String> lines = new ArrayList<>();
    lines.add("Found " + Output.count(result.damagedRows(), "damaged row") + ".");
    lines.addAll(result.notes());
    result.toEnterAgain().forEach(edit -> lines.add("to enter again in " + edit));
    report.print(result, lines);
  }

  @Command(
      description =
          "Change the passphrase. The new one is asked for, or is " + NEW_PASSPHRASE + ".")
  void passphrase() {
    try (Device device = home.open()) {
      device.changeUnlock(Unlock.passphrase(Passphrase.fresh(NEW_PASSPHRASE, home.dir())));
    }
    Output.note(
        "Changed. Earlier backups of this folder still open with the old passphrase. Restart any 'peer serve' of this device.");
  }
}
