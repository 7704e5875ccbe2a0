package org.blindrelay.store.rocksdb.legacy;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Gives back the room of deleted bodies that version 0.1 stored in RocksDB's blob files. Nearly
 * every such file holds some history, so none ever empties by itself. They are rewritten here
 * alone, and only once a tenth is dead, or after an erasure.
 */
public final class BlobSweep implements AutoCloseable {
  private static final double WORTHWHILE_SHARE = 0.1;

  private final Path dir;
  private final RocksDB db;
  private final ColumnFamilyHandle bodies;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

  public BlobSweep(Path dir, RocksDB db, ColumnFamilyHandle bodies) {
    this.dir = dir;
    this.db = db;
    this.bodies = bodies;
    options.setCanceled(false); // Makes the flag, which a running compaction then watches.
  }

  /**
   * Each round rewrites the oldest files, as many as fit in half of the free room. Returns false if
   * it had to stop short.
   */
  public boolean run(LongSupplier freeBytes, boolean thorough) throws RocksDBException {
    double deadShare = thorough ? 0 : WORTHWHILE_SHARE;
    try {
      // This copies only keys. A blob counts as dead once its key has met its deletion.
      db.compactRange(bodies, null, null, options);
      for (int left = fileSizes().size(); left > 0 && isDeadBeyond(deadShare); ) {
        List<Long> sizes = fileSizes();
        int count = 0;
        for (long room = freeBytes.getAsLong() / 2; count < sizes.size(); count++) {
          room -= sizes.get(count);
          if (room < 0) {
            break;
          }
        }
        if (count == 0) {
          return false;
        }
        // RocksDB takes a share of the files, and rounds it down.
        rewriteOldest(Math.min(1, (count + 0.5) / sizes.size()));
        left -= count;
      }
      return true;
    } catch (RocksDBException e) {
      if (!options.canceled()) {
        throw e;
      }
      return false;
    }
  }

  private boolean isDeadBeyond(double share) throws RocksDBException {
    long all = db.getLongProperty(bodies, "rocksdb.live-blob-file-size");
    long dead = db.getLongProperty(bodies, "rocksdb.live-blob-file-garbage-size");
    return dead > all * share;
  }

  /** Oldest first. */
  private List<Long> fileSizes() throws RocksDBException {
    return db.getLiveFiles(false).files.stream()
        .filter(name -> name.endsWith(".blob"))
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .map(name -> Path.of(dir.toString(), name).toFile().length())
        .toList();
  }

  private void rewriteOldest(double share) throws RocksDBException {
    collect(true, share);
    try {
      db.compactRange(bodies, null, null, options);
    } finally {
      collect(false, share);
    }
  }

  private void collect(boolean on, double share) throws RocksDBException {
    db.setOptions(
        bodies,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(on)
            .setBlobGarbageCollectionAgeCutoff(share)
            .build());
  }

  /** Ends this run and any later one. May be called from any thread. */
  public void cancel() {
    options.setCanceled(true);
  }

  @Override
  public void close() {
    options.close();
  }
}
