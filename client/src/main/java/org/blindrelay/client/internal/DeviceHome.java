package org.blindrelay.client.internal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;

/** A device's directory, locked and unlocked: its key file and its encrypted store. */
public final class DeviceHome implements AutoCloseable {
  private static final String STORE_FILE = "store.db";

  private final Path directory;
  private final HomeLock lock;
  private final ContentKey storeKey;
  private final Engine engine;

  private DeviceHome(Path directory, HomeLock lock, ContentKey storeKey, Engine engine) {
    this.directory = directory;
    this.lock = lock;
    this.storeKey = storeKey;
    this.engine = engine;
  }

  /**
   * How to open a directory.
   *
   * @param create whether to start a store if there is none
   */
  public record Mode(boolean create, boolean fsync, Duration lockWait) {}

  public static DeviceHome open(Path directory, KeyLock keyLock, Mode mode, Random random) {
    KeyFile keyFile = new KeyFile(directory);
    try {
      if (mode.create) {
        Files.createDirectories(directory);
      } else if (!keyFile.exists()) {
        throw noDevice(directory);
      }
      HomeLock lock = HomeLock.acquire(directory, mode.lockWait);
      try {
        ContentKey storeKey;
        if (keyFile.exists()) {
          storeKey = keyFile.unlock(keyLock);
        } else if (Files.exists(directory.resolve(STORE_FILE))) {
          throw noDevice(directory);
        } else {
          storeKey = ContentKey.generate(random);
          keyFile.write(keyLock.lock(storeKey, random), mode.fsync);
        }
        Engine files = SqliteEngine.open(directory.resolve(STORE_FILE), mode.fsync);
        return new DeviceHome(
            directory, lock, storeKey, new EncryptedEngine(files, storeKey, random));
      } catch (IOException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (IOException e) {
      throw unusable(directory, e);
    }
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
