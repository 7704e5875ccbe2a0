package org.blindrelay.client.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Daemons;

/**
 * Keeps a device at work while one of its syncs downloads a long history, which may take an hour.
 * Short syncs on a second link save its edits, and get the news and the documents that it opens.
 * Its thread exists only meanwhile. Thread-safe.
 */
public final class BesideHistory {
  private static final int POLL_MILLIS = 200;
  private static final long NEWS_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Core core;
  private final Supplier<Syncer> syncers;

  /** Set only under the device's lock. */
  private volatile boolean isRunning;

  public BesideHistory(Core core, Supplier<Syncer> syncers) {
    this.core = core;
    this.syncers = syncers;
  }

  /** Call it under the lock. */
  public void start() {
    if (!isRunning) {
      isRunning = true;
      Daemons.start("blindrelay-beside-history", this::run);
    }
  }

  private void run() {
    SyncOptions options =
        SyncOptions.defaults().withAccessOnly(true).withHistory(History.NEWEST).withoutLeases();
    long syncedAt = System.nanoTime();
    boolean hasFailed = false;
    try {
      while (goesOn()) {
        Thread.sleep(POLL_MILLIS);
        if (System.nanoTime() - syncedAt > NEWS_NANOS
            || (!hasFailed && core.transact(this::hasWork))) {
          hasFailed = !sync(options);
          syncedAt = System.nanoTime();
        }
      }
    } catch (InterruptedException | BlindrelayException e) {
      isRunning = false; // The device is closed, or has failed in a way that the long sync reports.
    }
  }

  private boolean sync(SyncOptions options) {
    try {
      SyncResult result = syncers.get().syncBeside(options, () -> !readsHistory());
      return result != null && result.currentAsOf() != null;
    } catch (BlindrelayException e) {
      return false;
    }
  }

  private boolean goesOn() {
    return core.transact(
        () -> {
          isRunning = readsHistory();
          return isRunning;
        });
  }

  private boolean readsHistory() {
    return core.transact(core.syncActivity()::readsHistory);
  }

  private boolean hasWork() {
    return core.hasUnsealed() || core.following().ahead().awaitsAny();
  }
}
