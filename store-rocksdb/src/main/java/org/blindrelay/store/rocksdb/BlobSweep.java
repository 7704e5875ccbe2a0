package org.blindrelay.store.rocksdb;

import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Gives the room of deleted bodies back to the disk. Nearly every blob file holds some history, so
 * none ever empties by itself. They are rewritten here alone, and only once a tenth is dead.
 */
final class BlobSweep implements AutoCloseable {
  private static final double WORTHWHILE_SHARE = 0.1;
  private static final int MAX_ROUNDS = 16;

  private final RocksDB db;
  private final ColumnFamilyHandle bodies;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

  BlobSweep(RocksDB db, ColumnFamilyHandle bodies) {
    this.db = db;
    this.bodies = bodies;
    options.setCanceled(false); // Makes the flag, which a running compaction then watches.
  }

  /** Each round rewrites the oldest files, as many as fit in half of the free room. */
  void run(LongSupplier freeBytes) throws RocksDBException {
    try {
      // This copies only keys. A blob counts as dead once its key has met its deletion.
      db.compactRange(bodies, null, null, options);
      for (int round = 0; round < MAX_ROUNDS; round++) {
        double all = (double) db.getLongProperty(bodies, "rocksdb.live-blob-file-size");
        long dead = db.getLongProperty(bodies, "rocksdb.live-blob-file-garbage-size");
        if (dead <= all * WORTHWHILE_SHARE) {
          return;
        }
        rewriteOldest(Math.min(1, freeBytes.getAsLong() / 2.0 / all));
      }
    } catch (RocksDBException e) {
      if (!options.canceled()) {
        throw e;
      }
    }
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
  void cancel() {
    options.setCanceled(true);
  }

  @Override
  public void close() {
    options.close();
  }
}
