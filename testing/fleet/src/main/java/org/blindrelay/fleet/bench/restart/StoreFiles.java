package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;

/** The files of a store that no process has open. */
final class StoreFiles {
  private StoreFiles() {}

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  static long bytes(Path folder) throws IOException {
    return list(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Drops these files, and no others, from the page cache. It needs no root. */
  static void evict(Path folder) throws IOException {
    for (Path file : list(folder)) {
      Disk.sync(file);
      Process dd =
          new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      if (dd.onExit().join().exitValue() != 0) {
        throw new BlindrelayException("cannot empty the page cache; this needs GNU dd, on Linux");
      }
    }
  }
}
