package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The file that holds one numbered stretch of the log: as it was written, or packed. Its name has a
 * random part, so that a backup can tell files apart without reading them.
 *
 * <p>A packed file holds only bodies, after a table of four bytes for each ordinal: where that body
 * starts, which is also where the one before it ends.
 */
record Segment(int number, boolean isPacked, Path path) {
  static final String FOLDER = "segments";

  private static final Pattern NAME = Pattern.compile("([0-9]{9})-[-0-9a-f]+\\.(segment|packed)");

  static Segment fresh(Path folder, int number, boolean isPacked) {
    String digits = Long.toString(1_000_000_000L + number).substring(1);
    String ending = isPacked ? ".packed" : ".segment";
    return new Segment(number, isPacked, folder.resolve(digits + "-" + UUID.randomUUID() + ending));
  }

  static List<Segment> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> NAME.matcher(String.valueOf(file.getFileName())))
          .filter(Matcher::matches)
          .map(
              name ->
                  new Segment(
                      Integer.parseInt(name.group(1)),
                      name.group(2).equals("packed"),
                      folder.resolve(name.group())))
          .toList();
    }
  }

  String name() {
    return String.valueOf(path.getFileName());
  }
}
