package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The index files that RocksDB's backups share. It reuses one on the word of its name and size. */
final class SharedTables {
  private static final String FOLDER = "shared_checksum";

  /** A line of a backup's metadata: the file, its name in the store in two parts, its checksum. */
  private static final Pattern LINE =
      Pattern.compile("(" + FOLDER + "/(\\d+)_\\S*(\\.\\w+)) crc32 (\\d+).*");

  private final Path dir;

  SharedTables(Path dir) {
    this.dir = dir;
  }

  /** Copies again each file of that backup that fails its checksum. That mends older ones too. */
  void mend(int backup, Path checkpoint, long bytesPerSecond) throws IOException {
    for (String line : Files.readAllLines(dir.resolve("meta").resolve(String.valueOf(backup)))) {
      Matcher file = LINE.matcher(line);
      if (file.matches()) {
        Path shared = dir.resolve(file.group(1));
        int checksum = Integer.parseUnsignedInt(file.group(4));
        if (!isSound(shared, checksum, bytesPerSecond)) {
          Path original = checkpoint.resolve(file.group(2) + file.group(3));
          Path partial = dir.resolve(FOLDER).resolve("partial");
          if (PacedFiles.copy(original, partial, bytesPerSecond) != checksum) {
            throw new IOException(shared + " fails its checksum, and so does the node's own copy");
          }
          Files.move(partial, shared, ATOMIC_MOVE);
          DiskFile.sync(dir.resolve(FOLDER));
        }
      }
    }
  }

  private static boolean isSound(Path file, int checksum, long bytesPerSecond) {
    try {
      return PacedFiles.checksum(file, bytesPerSecond) == checksum;
    } catch (IOException e) {
      return false;
    }
  }
}
