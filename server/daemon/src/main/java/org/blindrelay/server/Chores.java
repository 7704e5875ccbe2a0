package org.blindrelay.server;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * Work on a whole open store that is too slow for a shard's loop, on a thread of its own: making a
 * checkpoint when a backup asks for one, measuring partitions, renewing the folder's stamp, and
 * giving reclaimed room back to the disk.
 */
final class Chores implements AutoCloseable {
  private static final int TICK_MILLIS = 500;

  /** Deletions that never pause still get their room back each day. */
  private static final long MAX_PUT_OFF_TICKS = TimeUnit.DAYS.toMillis(1) / TICK_MILLIS;

  final UsageMeter usage;
  private final RocksEngine engine;
  private final CheckpointRequest request;
  private final Purger purger;
  private final FsyncNote note;
  private final Consumer<StoreException> displaced;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread = new Thread(this::run, "chores");
  private final CompactionTimer compactions;

  /** {@code displaced} hears that the store is no longer in its place, even while it is idle. */
  Chores(
      RocksEngine engine,
      NodeDirectory node,
      NodeSettings settings,
      FsyncNote note,
      Consumer<StoreException> displaced) {
    this.note = note;
    this.displaced = displaced;
    this.usage = new UsageMeter(engine, node.data(), settings.capacityBytes());
    this.compactions =
        new CompactionTimer(
            TimeUnit.SECONDS.toMillis(settings.compactAfterSeconds()) / TICK_MILLIS,
            MAX_PUT_OFF_TICKS);
    this.engine = engine;
    this.purger = new Purger(engine);
    this.request = new CheckpointRequest(node);
    thread.start();
  }

  private void run() {
    try {
      while (!closed.await(TICK_MILLIS, TimeUnit.MILLISECONDS) && isInPlace()) {
        renewStamp();
        try {
          request.serve(engine);
          usage.step();
          purger.step();
          releaseRoom();
          request.discardIfAbandoned();
        } catch (BlindrelayException e) {
          Log.warn(String.valueOf(e.getMessage()));
        }
      }
      if (closed.getCount() == 0 && isInPlace()) {
        renewStamp();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void renewStamp() {
    try {
      note.renewStamp();
    } catch (BlindrelayException e) {
      Log.warn(String.valueOf(e.getMessage()));
    }
  }

  private boolean isInPlace() {
    try {
      engine.checkInPlace();
      return true;
    } catch (StoreException e) {
      displaced.accept(e);
      return false;
    }
  }

  private void releaseRoom() {
    if (compactions.isDue(engine.deletedBodies(), engine.hasRoom())) {
      Log.line("compacting the store, to free the room of deleted bodies");
      purger.releaseRoom();
      Log.line("compacted the store");
    }
  }

  /** Returns once nothing here uses the engine. */
  @Override
  public void close() {
    closed.countDown();
    engine.stopReleasingRoom();
    Polling.until(Duration.ofDays(365), () -> !thread.isAlive());
  }
}
