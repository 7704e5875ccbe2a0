package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.Engine;
import org.blindrelay.store.NativeLibraries;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/**
 * An engine in a RocksDB directory, which it locks until it is closed or its process ends.
 *
 * <p>Thread-safe, but for {@link #close}, which must follow all other calls. Threads that sync at
 * the same time share one fsync. After a failed write or sync, close it and open it again.
 */
public final class RocksEngine implements Engine {
  /** Enough to flush every memtable and finish a compaction. */
  private static final long RESERVE_BYTES = 1L << 30;

  /** The version in pom.xml. RocksDB cannot tell its own before it is loaded. */
  static final String ROCKSDB_VERSION = "11.8.1";

  static {
    String inJar = Environment.getJniLibraryFileName("rocksdb");
    NativeLibraries.folder(
            "rocksdb-" + ROCKSDB_VERSION,
            Environment.getJniLibraryFileName("rocksdbjni"),
            () -> RocksDB.class.getResourceAsStream("/" + inJar))
        .ifPresentOrElse(
            folder -> RocksDB.loadLibrary(List.of(folder.toString())), RocksDB::loadLibrary);
  }

  private final Path dir;
  private final RocksSettings settings = new RocksSettings();
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions unsynced = new WriteOptions();
  private final RocksDB db;
  private final DiskRoom room;
  private final BlobSweep sweep;
  private final SyncMark mark;
  private final long lostRows;
  private final AtomicLong batchesWritten = new AtomicLong();
  private final Object syncLock = new Object();
  private volatile long batchesSynced;
  private volatile boolean syncFailed;
  private volatile boolean closed;

  private RocksEngine(Path dir) {
    this.dir = dir;
    this.room = new DiskRoom(dir.toFile(), RESERVE_BYTES);
    try {
      db = RocksDB.open(settings.recovering(dir), dir.toString(), settings.families(), families);
    } catch (RocksDBException | IOException e) {
      unsynced.close();
      settings.close();
      throw failure(dir, e);
    }
    sweep = new BlobSweep(db, family(Table.BODIES));
    try {
      mark = new SyncMark(dir);
    } catch (StoreException e) {
      closeDatabase();
      throw e;
    }
    lostRows = Math.max(0, mark.found - db.getLatestSequenceNumber());
  }

  /** Calling it runs this class's initializer. */
  static void loadLibrary() {}

  /** Opens the directory, or creates it. */
  public static RocksEngine open(Path dir) {
    Path absolute = dir.toAbsolutePath();
    try (FileChannel parent = FileChannel.open(Files.createDirectories(absolute).getParent())) {
      parent.force(true);
    } catch (IOException e) {
      throw new StoreException("cannot create the store " + dir + " (" + e + ")", e);
    }
    return new RocksEngine(absolute);
  }

  /**
   * At least how many fsynced rows were missing when it opened, since its log was damaged. It then
   * holds every batch from before the damage, and none from after.
   */
  public long lostRows() {
    return lostRows;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      return db.get(family(table), key);
    } catch (RocksDBException e) {
      if (table != Table.INDEX && has(e, Status.Code.Corruption)) {
        throw new DamagedException("a value in " + dir + " is damaged: " + e.getMessage(), e);
      }
      throw failure(dir, e);
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    try (Slice end = new Slice(to);
        ReadOptions bounds = new ReadOptions().setIterateUpperBound(end);
        RocksIterator rows = db.newIterator(family(table), bounds)) {
      rows.seek(from);
      while (rows.isValid() && visitor.row(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failure(dir, e);
    }
  }

  @Override
  public void write(Batch batch) {
    try (WriteBatch rows = new WriteBatch()) {
      for (Batch.Write write : batch.writes()) {
        byte[] value = write.value();
        if (value == null) {
          rows.delete(family(write.table()), write.key());
        } else {
          rows.put(family(write.table()), write.key(), value);
        }
      }
      checkUsable();
      db.write(unsynced, rows);
      batchesWritten.incrementAndGet();
    } catch (RocksDBException e) {
      throw failure(dir, e);
    }
  }

  @Override
  public void sync() {
    long needed = batchesWritten.get();
    if (batchesSynced >= needed) {
      return;
    }
    synchronized (syncLock) {
      if (batchesSynced < needed) {
        checkUsable();
        long covered = batchesWritten.get();
        long rows = db.getLatestSequenceNumber();
        try {
          db.flushWal(true);
        } catch (RocksDBException e) {
          // The system may have dropped the pages, so a later fsync that succeeds proves nothing.
          syncFailed = true;
          throw failure(dir, e);
        }
        mark.set(rows);
        batchesSynced = covered;
      }
    }
  }

  /** Makes a new directory on the same disk, of hard links, that holds the store as it is now. */
  public void checkpoint(Path to) {
    checkUsable();
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(to.toAbsolutePath().toString());
    } catch (RocksDBException e) {
      throw failure(dir, e);
    }
  }

  /** Frees the room of deleted bodies, if it is much. This may rewrite all the others. */
  public void releaseRoom() {
    checkUsable();
    try {
      sweep.run(dir.toFile()::getUsableSpace);
    } catch (RocksDBException e) {
      throw failure(dir, e);
    }
  }

  /** Makes {@link #releaseRoom} return soon, now and from now on. */
  public void stopReleasingRoom() {
    sweep.cancel();
  }

  @Override
  public boolean hasRoom() {
    return room.hasRoom();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      closeDatabase();
      mark.close();
    }
  }

  private void closeDatabase() {
    families.forEach(ColumnFamilyHandle::close);
    db.close();
    sweep.close();
    unsynced.close();
    settings.close();
  }

  private ColumnFamilyHandle family(Table table) {
    checkUsable();
    return families.get(
        switch (table) {
          case INDEX -> 0;
          case BODIES -> 1;
          case PRIVATE -> 2;
        });
  }

  private void checkUsable() {
    if (closed || syncFailed) {
      throw new StoreException("the store " + dir + " was closed or has failed; open it again");
    }
  }

  private static boolean has(Exception failure, Status.Code code) {
    return failure instanceof RocksDBException e
        && e.getStatus() != null
        && e.getStatus().getCode() == code;
  }

  private static StoreException failure(Path dir, Exception e) {
    String advice =
        has(e, Status.Code.Corruption)
            ? "stop the node, move that directory away and start it again to rebuild from its peers"
            : "check that its disk has room and that no other process has it open";
    return new StoreException(
        "cannot use the store " + dir + " (" + e.getMessage() + "); " + advice, e);
  }
}
