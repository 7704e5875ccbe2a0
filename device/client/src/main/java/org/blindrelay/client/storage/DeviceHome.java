package org.blindrelay.client.storage;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.client.Platform;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.Batch;
import org.blindrelay.store.BufferedEngine;
import org.blindrelay.store.Engine;
import org.blindrelay.store.KeyOrder;
import org.blindrelay.store.MirroredEngine;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.LogFile;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * A device's directory, locked and unlocked: its key file and its encrypted store.
 *
 * <p>The key file holds, at every moment, the key of every row. A new key goes into it before any
 * row is under that key, and an old one leaves it only once no row is.
 */
public final class DeviceHome implements AutoCloseable {
  private static final long OWN_WORK_BYTES = 1L << 30;
  private static final int OWN_WORK_FRACTION = 8;
  private static final String STORE_FILE = "store.db";

  /** Mirrors must leave the reserve, and room for edits above that. */
  private static final long SPARE_BYTES = 64L << 20;

  private static final String CUT_MARK = "store.db-cut";
  private static final Set<String> OWN_FILES =
      Set.of(
          "key",
          "key.new",
          "lock",
          "app",
          STORE_FILE,
          CUT_MARK,
          "store.db-wal",
          "store.db-end",
          "store.db-journal",
          "store.db-spare");

  /**
   * How to open a directory.
   *
   * @param create whether to start a store if there is none
   */
  public record Mode(
      boolean create, boolean fsync, Duration lockWait, @Nullable Platform platform) {}

  private final Path directory;
  private final Mode mode;
  private final HomeLock lock;
  private final KeyFile keyFile;
  private final MirroredEngine mirrored;
  private final EncryptedEngine encrypted;
  private final Engine engine;

  private DeviceHome(Path directory, Mode mode, KeyFile keyFile, Random random) throws IOException {
    this.directory = directory;
    this.mode = mode;
    this.keyFile = keyFile;
    this.lock = HomeLock.acquire(directory, mode.lockWait);
    List<ContentKey> keys;
    LargeBodyEngine bodies;
    try {
      Path path = directory.resolve(STORE_FILE);
      if (!keyFile.exists()) {
        if (Files.exists(path)) {
          throw noDevice(directory);
        }
        keyFile.write(List.of(ContentKey.generate(random)));
      }
      keys = keyFile.read();
      keepPrivate(path);
      Engine file =
          mode.platform == null
              ? SqliteEngine.open(path, mode.fsync)
              : mode.platform.openStore(path, mode.fsync);
      mirrored = new MirroredEngine(file);
      bodies = new LargeBodyEngine(mirrored, directory, mode.fsync);
      this.encrypted = new EncryptedEngine(bodies, keys, random);
      this.engine = new BufferedEngine(encrypted);
    } catch (IOException | RuntimeException | Error e) {
      lock.close();
      throw e;
    }
    try {
      File store = directory.resolve(STORE_FILE).toFile();
      mirrored.fill(() -> store.getUsableSpace() > store.length() + SPARE_BYTES);
      if (keys.size() > 1) {
        dropOldKeys();
      }
      if (new Store(engine, 0).sweep() || bodies.isUntidy()) {
        engine.shrink();
      }
    } catch (IOException | StoreException e) {
      // A full or damaged disk must not keep the device shut. The next opening tries again.
      engine.rollback();
    } catch (RuntimeException | Error e) {
      engine.rollback();
      close();
      throw e;
    }
  }

  public static DeviceHome open(Path directory, KeyLock keyLock, Mode mode, Random random) {
    try {
      KeyFile keyFile = new KeyFile(directory, keyLock, mode.fsync, random);
      if (!keyFile.exists()) {
        if (!mode.create) {
          throw noDevice(directory);
        }
        keyLock.requireHardToGuess();
        PrivateFiles.createFolder(directory, mode.fsync);
      }
      return new DeviceHome(directory, mode, keyFile, random);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** Mends the rows of a store that has been opened. */
  public interface Salvager {
    SalvageReport run(Engine store, Random random, boolean logWasCut);
  }

  /**
   * Opens a device for a salvage, giving up the end of its log if that is damaged. That is
   * remembered until a salvage has returned its report.
   */
  public static SalvageReport salvage(
      Path directory, KeyLock keyLock, Mode mode, Random random, Salvager salvager) {
    Path store = directory.resolve(STORE_FILE);
    Path cutMark = directory.resolve(CUT_MARK);
    KeyFile keyFile = new KeyFile(directory, keyLock, mode.fsync, random);
    if (!keyFile.exists()) {
      throw noDevice(directory);
    }
    try {
      try (HomeLock unused = HomeLock.acquire(directory, mode.lockWait)) {
        keyFile.read();
        if (LogFile.isDamaged(store)) {
          if (!Files.exists(cutMark)) {
            PrivateFiles.create(cutMark, new byte[0], false);
          }
          if (mode.fsync) {
            PrivateFiles.force(directory);
          }
          LogFile.giveUpDamagedEnd(store);
        }
      }
      SalvageReport report;
      try (DeviceHome opened = new DeviceHome(directory, mode, keyFile, random)) {
        boolean reindexed =
            opened.mirrored.beginSalvage(opened.encrypted::opens, PrivateRow::isIrreplaceable);
        report = salvager.run(opened.engine, random, Files.exists(cutMark));
        if (Files.exists(cutMark)) {
          FolderCopy.noteRollback(opened.engine);
          opened.keepName(new Encoder().fixed(random.nextLong(), Long.BYTES).hash());
        }
        if (reindexed && report.damagedRows() == 0) {
          report = new SalvageReport(1, report.notes(), report.toEnterAgain());
        }
      }
      Files.deleteIfExists(cutMark);
      return report;
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** Opens the directory again after {@link #close}. Throws if its lock was changed meanwhile. */
  public DeviceHome reopen(Random random) {
    try {
      if (!keyFile.exists()) {
        throw noDevice(directory);
      }
      return new DeviceHome(directory, mode, keyFile, random);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** SQLite gives its log the store's mode. A folder that also serves others is left as it is. */
  private void keepPrivate(Path store) throws IOException {
    if (Files.exists(store)) {
      PrivateFiles.closeToOthers(store);
    } else {
      PrivateFiles.create(store, new byte[0], false);
      if (mode.fsync) {
        PrivateFiles.force(directory);
      }
    }
    try (Stream<Path> files = Files.list(directory)) {
      if (files
          .map(file -> file.getFileName().toString())
          .allMatch(name -> OWN_FILES.contains(name) || BodyFiles.isOne(name))) {
        PrivateFiles.closeToOthers(directory);
      }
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

  /** Differs in each copy of the folder: no program can set a file's time of last change. */
  public Hash name() {
    Hash time = keyFileTime();
    byte[] row = engine.getUnlessDamaged(PRIVATE, PrivateRow.KEPT_FOLDER_NAME.key());
    if (row == null) {
      return time;
    }
    Decoder kept = new Decoder(row);
    return kept.hash().equals(time) ? kept.hash() : time;
  }

  /** Follows each rewrite of the key file. Until then the folder passes for a copy. */
  private void keepName(Hash name) {
    byte[] row = new Encoder().id(keyFileTime()).id(name).toBytes();
    engine.write(new Batch().put(PRIVATE, PrivateRow.KEPT_FOLDER_NAME.key(), row));
    engine.sync();
  }

  private Hash keyFileTime() {
    try {
      return new Encoder().string(keyFile.changed().toString()).hash();
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** Whether the key file shows that this is a copy of a store which names no first folder. */
  public boolean isCopyOfEarlierRelease() {
    try {
      return engine.getUnlessDamaged(PRIVATE, PrivateRow.FIRST_FOLDER.key()) == null
          && keyFile.isBackdated();
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  public boolean mayBeNew() {
    return mode.create;
  }

  /** The size of the disk that it is on, or zero if the system does not say. */
  public long diskBytes() {
    return directory.toFile().getTotalSpace();
  }

  /** What is free on that disk, beyond the room that is kept for this device's own work. */
  public long spareBytes() {
    long disk = diskBytes();
    return disk == 0
        ? Long.MAX_VALUE
        : directory.toFile().getUsableSpace() - Math.min(OWN_WORK_BYTES, disk / OWN_WORK_FRACTION);
  }

  /**
   * Puts every row under a new key, and that under another lock, so that the old key file opens
   * nothing here. A crash leaves either the old lock or the new, and the next opening finishes.
   */
  public void relock(KeyLock keyLock, Random random) {
    keyLock.requireHardToGuess();
    Hash name = name();
    try {
      if (isCopyOfEarlierRelease()) {
        FolderCopy.noteRollback(engine);
      }
      engine.sync();
      KeyOrder.require(engine);
      if (keyFile.read().size() > 1) {
        dropOldKeys();
      }
      List<ContentKey> keys = new ArrayList<>(keyFile.read());
      keys.add(0, ContentKey.generate(random));
      keyFile.write(keys, keyLock);
    } catch (IOException e) {
      throw unusable(directory, e);
    }
    try {
      keepName(name);
      dropOldKeys();
    } catch (IOException | StoreException e) {
      throw new StoreException(
          "The device has its new lock, but the old key file still opens some of its rows ("
              + e.getMessage()
              + "). Mend that, and opening the device finishes the change.",
          e);
    }
  }

  private void dropOldKeys() throws IOException {
    List<ContentKey> keys = keyFile.read();
    encrypted.moveToFirstOf(keys);
    Hash name = name();
    keyFile.write(List.of(keys.get(0)));
    keepName(name);
  }

  @Override
  public void close() {
    try (lock;
        engine) {
      try {
        engine.sync();
      } catch (StoreException e) {
        if (engine.hasRoom()) {
          throw e;
        }
        engine.rollback(); // Each call has made its own writes durable. The rest can be recomputed.
      }
    }
  }
}
