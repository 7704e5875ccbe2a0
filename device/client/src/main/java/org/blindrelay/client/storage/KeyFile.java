package org.blindrelay.client.storage;

import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;

/**
 * The file that holds a device's store key under its lock. While that key is being replaced, the
 * earlier ones follow it. The file is replaced in one atomic step.
 */
final class KeyFile {
  private static final int MAX_BYTES = 1024;

  /** From writing the file to renaming it. */
  private static final long MAX_WRITING_MILLIS = 2000;

  private final Path file;
  private final Random random;
  private final boolean fsync;
  private KeyLock lock;

  /** What the file held when it was last read or written here, and the keys in that. */
  private byte[] content = {};

  private List<ContentKey> keys = List.of();

  KeyFile(Path home, KeyLock lock, boolean fsync, Random random) {
    this.file = home.resolve("key");
    this.lock = lock;
    this.fsync = fsync;
    this.random = random;
  }

  boolean exists() {
    return Files.exists(file);
  }

  /** When the system last changed anything about it, or on Windows made it. */
  FileTime changed() throws IOException {
    try {
      return (FileTime) Files.getAttribute(file, "unix:ctime");
    } catch (UnsupportedOperationException | IllegalArgumentException noSuchTime) {
      return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }
  }

  /** Whether it was given an earlier time of writing, as by a copy that keeps times. */
  boolean isBackdated() throws IOException {
    return changed().toMillis() - Files.getLastModifiedTime(file).toMillis() > MAX_WRITING_MILLIS;
  }

  /** The keys, newest first. The lock is opened again only if the file has changed. */
  List<ContentKey> read() throws IOException {
    try {
      check(Files.size(file) <= MAX_BYTES, "it is too large");
      byte[] now = Files.readAllBytes(file);
      if (keys.isEmpty() || !Arrays.equals(now, content)) {
        keys = lock.unlock(now);
        content = now;
      }
      return keys;
    } catch (FormatException e) {
      throw new BlindrelayException(
          "The key file " + file + " is damaged: " + e.getMessage() + ". Restore it from a backup.",
          e);
    }
  }

  void write(List<ContentKey> newKeys) throws IOException {
    write(newKeys, lock);
  }

  void write(List<ContentKey> newKeys, KeyLock newLock) throws IOException {
    byte[] locked = newLock.lock(newKeys, random);
    Path draft = file.resolveSibling("key.new");
    Files.deleteIfExists(draft);
    PrivateFiles.create(draft, locked, fsync);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    lock = newLock;
    content = locked;
    keys = newKeys;
    if (fsync) {
      PrivateFiles.force(file.resolveSibling("."));
    }
  }
}
