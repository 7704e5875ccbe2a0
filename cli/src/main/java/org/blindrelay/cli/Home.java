package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code --home} option, which every command inherits, and the device that lives there. */
final class Home {
  @Option(
      names = "--home",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The device's folder. Default: BLINDRELAY_HOME.")
  @Nullable String option;

  Path dir() {
    String dir = option != null ? option : System.getenv("BLINDRELAY_HOME");
    if (dir == null || dir.isEmpty()) {
      throw new Exit.UsageException(
          "which device? Name its folder with --home DIR, or set BLINDRELAY_HOME.");
    }
    return Path.of(dir);
  }

  /** Opens the device, which no other process can then open until it is closed. */
  Device open() {
    return Device.open(dir(), Unlock.passphrase(Passphrase.existing(dir())), options());
  }

  /** How to lock a device that is about to be made here. */
  Unlock newLock() {
    return Unlock.passphrase(Passphrase.fresh(Passphrase.VARIABLE, dir()));
  }

  DeviceOptions options() {
    return DeviceOptions.defaults();
  }

  /** Opens the device for one question. */
  <T> T get(Function<Device, T> question) {
    try (Device device = open();
        IndexingNotes unused = new IndexingNotes(device)) {
      return question.apply(device);
    }
  }

  /** Opens the device for one action. */
  void run(Consumer<Device> action) {
    get(
        device -> {
          action.accept(device);
          return device;
        });
  }
}
