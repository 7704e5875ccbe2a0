package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.blindrelay.client.Device;
import org.blindrelay.server.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Takes the organization's recovery key offline, and brings it back. */
@Command(name = "recovery", description = "Keep the recovery key offline, and use it.")
final class RecoveryCommand {
  private final Home home;

  RecoveryCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Move the recovery key from this device to a new file, to be kept offline.",
        "Whoever has the file can read and administer every space."
      })
  void export(@Parameters(paramLabel = "FILE", description = "It must not exist yet.") Path file)
      throws IOException {
    try (Device device = home.open()) {
      byte[] secret = (device.organization().exportRecoveryKey() + "\n").getBytes(UTF_8);
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(file, secret, StandardOpenOption.SYNC);
      Disk.sync(file.toAbsolutePath().resolveSibling("."));
      device.organization().forgetRecoveryKey();
    }
    Output.note(file + " is now the only copy of the recovery key. Store it offline.");
  }

  @Command(description = "Make, in a new folder, a device that acts as the recovery key.")
  void use(@Parameters(paramLabel = "FILE", description = "The exported key.") Path file)
      throws IOException {
    Input.parse(file, key -> Device.recover(home.dir(), home.newLock(), key, home.options()))
        .close();
    Output.note(
        "Run 'sync', then 'org revoke' for each lost device and 'org promote' for a new"
            + " administrator, and 'sync' again. Then delete "
            + home.dir()
            + ".");
  }
}
