package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Item;

/** The archive's process. It prints a number after each step, for {@link DeviceRestart} to time. */
final class ArchiveMain {
  /** Tells those numbers from any warning of the JVM's. */
  static final String MARK = "= ";

  private ArchiveMain() {}

  /**
   * Takes the device's directory, and after how many downloaded changes to ask for the kill, or 0.
   */
  public static void main(String[] args) throws IOException {
    long killAt = Long.parseLong(args[1]);
    try (Device device = Device.open(Path.of(args[0]), Stage.UNLOCK, DeviceOptions.defaults())) {
      if (killAt == 0) {
        say(ScaledHistory.counter(device, ScaledHistory.QUIET_DOCUMENT));
        say(ScaledHistory.counter(device, ScaledHistory.BUSY_DOCUMENT));
        say(Stage.sync(device).changesReceived());
      } else {
        Internals.core(device).verifiedStore().observe(askingForKill(killAt));
        Stage.sync(device);
      }
      System.in.read(); // Stays to be measured and killed.
    }
  }

  /** Hears of items as they are written, before their fsync. */
  private static Consumer<Item> askingForKill(long killAt) {
    return new Consumer<>() {
      private long stored;

      @Override
      public void accept(Item item) {
        stored += item.changeCount();
        if (stored >= killAt) {
          say(stored);
        }
      }
    };
  }

  private static void say(long number) {
    System.out.println(MARK + number);
  }
}
