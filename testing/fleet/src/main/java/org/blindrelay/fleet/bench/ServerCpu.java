package org.blindrelay.fleet.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;

/**
 * Measures processes' CPU time from the moment that it is made, in all threads, the compiler's and
 * the collector's included. It reads the scheduler's count for each thread, because a process's own
 * total moves in steps of 10 ms. A thread that ends meanwhile is missed.
 */
final class ServerCpu {
  private final List<Long> pids;
  private final Map<Path, Long> nanosBefore;

  ServerCpu(List<Long> pids) {
    this.pids = pids;
    this.nanosBefore = nanosByThread();
  }

  double millis() {
    return nanosByThread().entrySet().stream()
            .mapToLong(thread -> thread.getValue() - nanosBefore.getOrDefault(thread.getKey(), 0L))
            .sum()
        / 1e6;
  }

  private Map<Path, Long> nanosByThread() {
    Map<Path, Long> nanos = new HashMap<>();
    for (long pid : pids) {
      try (DirectoryStream<Path> threads =
          Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
        for (Path thread : threads) {
          read(thread, nanos);
        }
      } catch (IOException e) {
        throw new BlindrelayException(
            "cannot read a server's CPU time (" + e.getMessage() + "); it needs Linux's /proc", e);
      }
    }
    return nanos;
  }

  private static void read(Path thread, Map<Path, Long> nanos) throws IOException {
    try {
      String line = Files.readString(thread.resolve("schedstat"));
      nanos.put(thread, Long.parseLong(line.substring(0, line.indexOf(' '))));
    } catch (IOException e) {
      if (Files.exists(thread)) {
        throw e;
      }
    }
  }
}
