package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.blindrelay.client.Device;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.Unlock;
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

  /** A name for a new organization's recovery file that no earlier one has. */
  static Path newFileBeside(Path home) {
    String stem = home.toAbsolutePath().normalize() + "-recovery-key";
    Path file = Path.of(stem + ".json");
    for (int number = 2; Files.exists(file, LinkOption.NOFOLLOW_LINKS); number++) {
      file = Path.of(stem + "-" + number + ".json");
    }
    return file;
  }

  /** Scripts read the code from its line. */
  static void show(RecoveryCode code, Path file) {
    Output.note(file + " has the only copy of the recovery key. Move it offline.");
    Output.note("Recovery code: " + code.text());
    Output.note(
        "Only that code opens the file, and it is not shown again. Write it down, and keep it off this machine.");
  }

  @Command(
      description = {
        "If this device holds the recovery key, move it to a new file, to be kept offline.",
        "Whoever has it and its code, which is shown once, can read and administer every space."
      })
  void export(@Parameters(paramLabel = "FILE", description = "It must not exist yet.") Path file)
      throws IOException {
    RecoveryCode code = RecoveryCode.generate();
    try (Device device = home.open()) {
      byte[] secret = (device.organization().exportRecoveryKey(code) + "\n").getBytes(UTF_8);
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(file, secret, StandardOpenOption.SYNC);
      Disk.sync(file.toAbsolutePath().resolveSibling("."));
      show(code, file);
      device.organization().forgetRecoveryKey();
    }
  }

  @Command(description = "Make, in a new folder, a device that acts as the recovery key.")
  void use(@Parameters(paramLabel = "FILE", description = "The recovery file.") Path file)
      throws IOException {
    Input.parse(
            file,
            json -> {
              Unlock fileLock = Unlock.passphrase(Passphrase.ofRecoveryFile(file, json));
              return Device.recover(home.dir(), home.newLock(), json, fileLock, home.options());
            })
        .close();
    Output.note(
        "Run 'org connect' and 'sync', then 'org revoke' for each lost device and 'org promote' for a new"
            + " administrator, and 'sync' again. Then delete "
            + home.dir()
            + ".");
  }
}
