package org.blindrelay.server;

import java.time.Duration;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Purge;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;

/**
 * Takes erased bytes out of a node's files. It waits for a lull, for an hour at most, and takes at
 * most a tenth of the time.
 */
final class Purger {
  /** So that one purge follows all the steps of a small erasure. */
  private static final long GATHER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MAX_WAIT_NANOS = Duration.ofHours(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int REST_FACTOR = 9;

  private final RocksEngine engine;
  private long notBefore = System.nanoTime();
  private @Nullable Long dueSince;

  Purger(RocksEngine engine) {
    this.engine = engine;
  }

  void step() {
    long now = System.nanoTime();
    if (dueSince == null) {
      dueSince = Purge.SOON.isDue(engine) || Purge.BEGUN.isDue(engine) ? now : null;
    } else if (now - notBefore >= 0
        && now - dueSince >= (engine.isInRush() ? MAX_WAIT_NANOS : GATHER_NANOS)) {
      purge();
    }
  }

  /** Gives room back, by a purge if a partition has left since the last. */
  void releaseRoom() {
    if (Purge.LATER.isDue(engine)) {
      purge();
    } else {
      engine.releaseRoom();
    }
  }

  private void purge() {
    long start = System.nanoTime();
    dueSince = null;
    engine.write(Purge.BEGUN.request(Purge.SOON.cancel(Purge.LATER.cancel(new Batch()))));
    notBefore = start + RETRY_NANOS;
    if (engine.purge()) {
      engine.write(Purge.BEGUN.cancel(new Batch()));
      long end = System.nanoTime();
      notBefore = end + REST_FACTOR * (end - start);
      Log.line("purged the store of deleted bodies in " + (end - start) / 1_000_000 + " ms");
    } else {
      Log.warn("some deleted bodies are still in the store's files; it will try again");
    }
  }
}
