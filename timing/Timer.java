import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.blindrelay.client.*;

/** Prints what was timed, its median wall and thread CPU milliseconds, and its worst wall time. */
class Timer {
  static Device open(String home) {
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    return Device.open(Path.of(home), unlock, DeviceOptions.defaults());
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
