import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;

/** Prints what was timed, its median wall and thread CPU milliseconds, and its worst wall time. */
class Timer {
  static final Unlock UNLOCK =
      Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
  private static final String[] WORDS =
      "pitting rust bow frame plate sound coating weld crack ballast tank deck port starboard gauge"
          .split(" ");

  static Device open(String home) {
    return Device.open(Path.of(home), UNLOCK, DeviceOptions.defaults());
  }

  static PublicFile organization() {
    try {
      return PublicFile.fromJson(Files.readString(Path.of("org.json")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A new device that writes to the space "aurora". */
  static Device enrol(Device admin, String name, DeviceOptions options) {
    Device device = Device.request(Path.of(name), UNLOCK, name, options);
    device.join(admin.enroll(device.enrolmentRequest()));
    admin.space("aurora").add(name, Role.WRITER);
    return device;
  }

  static void meet(Device device, Device shipmate) {
    try (PeerServer server = shipmate.servePeers(new InetSocketAddress("127.0.0.1", 0))) {
      device.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
  }

  static String words(Random random, int length) {
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      text.append(WORDS[random.nextInt(WORDS.length)]).append(random.nextInt(50)).append(' ');
    }
    return text.substring(0, length);
  }

  static void require(boolean right) {
    if (!right) {
      throw new AssertionError("a wrong answer");
    }
  }

  static void run(String name, Runnable call) {
    once(
        name,
        () -> {
          call.run();
          return true;
        });
  }

  static void sync(String name, Device device) {
    SyncResult result =
        once(name, () -> device.sync(SyncOptions.defaults().withTimeout(Duration.ofMinutes(20))));
    if (!result.upToDate()) {
      throw new AssertionError(result.problems());
    }
  }

  static <T> T once(String name, Supplier<T> call) {
    return time(name, 1, run -> call.get());
  }

  static <T> T time(String name, int runs, IntFunction<T> call) {
    long[] wall = new long[runs];
    long[] cpu = new long[runs];
    T result = null;
    for (int run = 0; run < runs; run++) {
      wall[run] = -System.nanoTime();
      cpu[run] = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      result = call.apply(run);
      wall[run] += System.nanoTime();
      cpu[run] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
    Arrays.sort(wall);
    Arrays.sort(cpu);
    System.out.printf(
        Locale.ROOT,
        "%s\t%.1f\t%.1f\t%.1f%n",
        name,
        wall[runs / 2] / 1e6,
        cpu[runs / 2] / 1e6,
        wall[runs - 1] / 1e6);
    return result;
  }
}
