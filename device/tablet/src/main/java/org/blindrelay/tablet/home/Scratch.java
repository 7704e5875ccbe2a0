package org.blindrelay.tablet.home;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A folder for encrypted files, which closing deletes. */
public record Scratch(Path folder) implements AutoCloseable {
  public Path resolve(String name) {
    return folder.resolve(name);
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path each : all.sorted(Comparator.reverseOrder()).collect(toList())) {
        Files.delete(each);
      }
    }
  }
}
