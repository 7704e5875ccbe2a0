package org.blindrelay.client.internal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.blindrelay.client.Platform;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.BufferedEngine;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.jspecify.annotations.Nullable;

/** A device's directory, locked and unlocked: its key file and its encrypted store. */
public final class DeviceHome implements AutoCloseable {
  private static final String STORE_FILE = "store.db";

  /**
   * How to open a directory.
   *
   * @param create whether to start a store if there is none
   */
  public record Mode(
      boolean create, boolean fsync, Duration lockWait, @Nullable Platform platform) {}

  /** Finds the store key, once the directory is locked. */
  private interface KeySource {
    ContentKey get() throws IOException;
  }

  private final Path directory;
  private final Mode mode;
  private final HomeLock lock;
  private final ContentKey storeKey;
  private final Engine engine;

  private DeviceHome(Path directory, Mode mode, KeySource key, Random random) throws IOException {
    this.directory = directory;
    this.mode = mode;
    this.lock = HomeLock.acquire(directory, mode.lockWait);
    try {
      this.storeKey = key.get();
      Path path = directory.resolve(STORE_FILE);
      Engine file =
          mode.platform == null
              ? SqliteEngine.open(path, mode.fsync)
              : mode.platform.openStore(path, mode.fsync);
      this.engine = new BufferedEngine(new EncryptedEngine(file, storeKey, random));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public static DeviceHome open(Path directory, KeyLock keyLock, Mode mode, Random random) {
    try {
      if (mode.create) {
        Files.createDirectories(directory);
      } else if (!new KeyFile(directory).exists()) {
        throw noDevice(directory);
      }
      return new DeviceHome(
          directory, mode, () -> storeKey(directory, keyLock, mode, random), random);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** Opens the directory again after {@link #close}, with the key that is already unlocked. */
  public DeviceHome reopen(Random random) {
    try {
      return new DeviceHome(directory, mode, () -> storeKey, random);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  private static ContentKey storeKey(Path directory, KeyLock keyLock, Mode mode, Random random)
      throws IOException {
    KeyFile keyFile = new KeyFile(directory);
    if (keyFile.exists()) {
      return keyFile.unlock(keyLock);
    } else if (Files.exists(directory.resolve(STORE_FILE))) {
      throw noDevice(directory);
    }
    ContentKey storeKey = ContentKey.generate(random);
    keyFile.write(keyLock.lock(storeKey, random), mode.fsync);
    return storeKey;
  }

  private static BlindrelayException noDevice(Path directory) {
    return new BlindrelayException(
        Files.exists(directory.resolve(STORE_FILE))
            ? "The store in " + directory + " has lost its key file. Restore it from a backup."
            : "There is no device in "
                + directory
                + ". Check the path, or start one with 'org create' or 'device request'.");
  }

  private static StoreException unusable(Path directory, IOException cause) {
    return new StoreException(
        "Cannot use " + directory + " (" + cause + "). Check the path, its rights and the disk.",
        cause);
  }

  public Engine engine() {
    return engine;
  }

  /** Puts the store key under another lock. A crash leaves either the old lock or the new. */
  public void relock(KeyLock keyLock, Random random) {
    try {
      new KeyFile(directory).write(keyLock.lock(storeKey, random), true);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  @Override
  public void close() {
    try (lock) {
      engine.close();
    }
  }
}
