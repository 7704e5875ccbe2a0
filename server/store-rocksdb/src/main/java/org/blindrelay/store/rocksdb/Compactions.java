package org.blindrelay.store.rocksdb;

import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDBException;

/**
 * Keeps the index's compactions out of storms. A storm writes to every space, so a compaction then
 * rewrites whole levels for a few new rows. They wait for a lull, or until so many tables have been
 * flushed that lookups suffer. See journal/cold-index.md.
 */
final class Compactions implements Closeable {
  static final int LULL_SECONDS = 10;
  static final int MAX_WAITING_TABLES = 24;

  /** About three returning devices, or thousands of live edits. */
  static final int RUSH_BYTES_PER_SECOND = 1 << 20;

  private final RocksIndex index;
  private final LongSupplier bytesWritten;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Upkeep.daemons("compactions"));
  private long seenBytes;
  private long calmSeconds;
  private volatile boolean inRush;

  /** An index opens with none running, since a node that starts may be in a storm. */
  private boolean allowed;

  /** Whether they were let into a rush. They then go on until every level is in shape. */
  private boolean overdue;

  Compactions(RocksIndex index, LongSupplier bytesWritten) {
    this.index = index;
    this.bytesWritten = bytesWritten;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until it is closed.
  void start() {
    thread.scheduleWithFixedDelay(this::everySecond, 1, 1, TimeUnit.SECONDS);
  }

  boolean isInRush() {
    return inRush;
  }

  void everySecond() {
    long bytes = bytesWritten.getAsLong();
    calmSeconds = bytes - seenBytes < RUSH_BYTES_PER_SECOND ? calmSeconds + 1 : 0;
    seenBytes = bytes;
    inRush = calmSeconds == 0;
    try {
      boolean due =
          calmSeconds >= LULL_SECONDS
              || index.flushedTables() >= MAX_WAITING_TABLES
              || (overdue && index.needsCompaction());
      overdue = due && calmSeconds < LULL_SECONDS;
      if (due != allowed) {
        index.allowCompactions(due);
        allowed = due;
      }
    } catch (RocksDBException e) {
      // The disk may be full. The next second tries again.
    }
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(thread::shutdown, thread).join();
  }
}
