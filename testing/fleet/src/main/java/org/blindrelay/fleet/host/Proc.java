package org.blindrelay.fleet.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.fleet.record.CoreTimes;

/** What Linux says of processes and cores. What it does not say counts as 0, or as nothing. */
public final class Proc {
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final int MILLIS_PER_TICK = 10;

  private Proc() {}

  /** A living process's user and system time. */
  public static long cpuMillis(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toMillis)
        .orElse(0L);
  }

  /** How long this thread has been ready to run while others had the cores. */
  public static long coreWaitNanos() {
    return lines("/proc/thread-self/schedstat").stream()
        .mapToLong(line -> Long.parseLong(SPACES.split(line, 3)[1]))
        .sum();
  }

  /** The most that a living process has had resident. */
  public static long peakMemoryBytes(long pid) {
    return kibibytes("/proc/" + pid + "/status", "VmHWM") * 1024;
  }

  /** What a living process has resident now. */
  public static long residentBytes(long pid) {
    return kibibytes("/proc/" + pid + "/status", "VmRSS") * 1024;
  }

  /** What a living process has written to sockets and files. */
  public static long writtenBytes(long pid) {
    return value("/proc/" + pid + "/io", "wchar").map(Long::parseLong).orElse(0L);
  }

  /** The cores that this process may use. */
  public static List<Integer> allowedCores() {
    List<Integer> cores = new ArrayList<>();
    for (String range :
        value("/proc/self/status", "Cpus_allowed_list")
            .map(list -> list.split(",", -1))
            .orElse(new String[0])) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cores::add);
    }
    return cores;
  }

  static CoreTimes coreTimes(Collection<Integer> cores) {
    List<String> names = cores.stream().map(core -> "cpu" + core).toList();
    List<String[]> rows =
        lines("/proc/stat").stream()
            .map(SPACES::split)
            .filter(row -> names.contains(row[0]))
            .toList();
    // The columns are user, nice, system, idle, disk, interrupts, soft interrupts and stolen.
    return new CoreTimes(
        Clock.now(),
        millis(rows, 1, 2),
        millis(rows, 3, 6, 7),
        millis(rows, 5),
        millis(rows, 8),
        millis(rows, 4));
  }

  private static long millis(List<String[]> rows, int... columns) {
    return MILLIS_PER_TICK
        * rows.stream()
            .flatMapToLong(row -> IntStream.of(columns).mapToLong(i -> Long.parseLong(row[i])))
            .sum();
  }

  public static String hardware() {
    return String.format(
        Locale.ROOT,
        "%s, %d cores, %.0f GiB, %s, Java %s",
        value("/proc/cpuinfo", "model name").orElse(System.getProperty("os.arch")),
        Runtime.getRuntime().availableProcessors(),
        kibibytes("/proc/meminfo", "MemTotal") / (1024.0 * 1024),
        System.getProperty("os.name"),
        System.getProperty("java.version"));
  }

  private static long kibibytes(String file, String key) {
    return value(file, key).map(text -> Long.parseLong(SPACES.split(text, 2)[0])).orElse(0L);
  }

  private static Optional<String> value(String file, String key) {
    return lines(file).stream()
        .filter(line -> line.startsWith(key))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findFirst();
  }

  private static List<String> lines(String file) {
    try {
      return Files.readAllLines(Path.of(file));
    } catch (IOException absent) {
      return List.of();
    }
  }
}
