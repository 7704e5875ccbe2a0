package org.blindrelay.client.internal;

import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;

/** The file that holds a device's store key under its lock. It is replaced in one atomic step. */
final class KeyFile {
  private static final int MAX_BYTES = 1024;

  private final Path file;

  KeyFile(Path home) {
    this.file = home.resolve("key");
  }

  boolean exists() {
    return Files.exists(file);
  }

  ContentKey unlock(KeyLock lock) throws IOException {
    try {
      check(Files.size(file) <= MAX_BYTES, "it is too large");
      return lock.unlock(Files.readAllBytes(file));
    } catch (FormatException e) {
      throw new BlindrelayException(
          "The key file " + file + " is damaged: " + e.getMessage() + ". Restore it from a backup.",
          e);
    }
  }

  void write(byte[] locked, boolean fsync) throws IOException {
    Path draft = file.resolveSibling("key.new");
    Files.write(draft, locked);
    if (Files.getFileAttributeView(draft, PosixFileAttributeView.class) != null) {
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
    }
    if (fsync) {
      force(draft);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    if (fsync) {
      force(file.resolveSibling("."));
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
