package org.blindrelay.client.query;

import java.util.concurrent.TimeUnit;

/**
 * Makes listeners wait for a pause in this device's own edits, in proportion to how long they last
 * held the device's lock. Indexing a long document would otherwise stand between every two
 * keystrokes. Beside a sync, which may write without a pause, they also rest between two rounds of
 * asking, so that it keeps most of the lock. Thread-safe.
 */
final class Pacing {
  private static final int PAUSE_PER_COST = 8;
  private static final long MAX_PAUSE = TimeUnit.SECONDS.toNanos(1);

  /** Writes that never pause keep listeners waiting for no more than this many pauses. */
  private static final int MAX_PAUSES = 5;

  /** Less than this holds up no keystroke that anyone notices. */
  private static final long MIN_COST = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int REST_PER_COST = 4;
  private static final long MAX_REST = TimeUnit.MILLISECONDS.toNanos(300);

  private long cost;
  private long rest;
  private long toldAt;
  private long pause;
  private boolean hasNews;
  private long firstWrite;
  private long lastWrite;

  synchronized void written(long now) {
    firstWrite = hasNews ? firstWrite : now;
    lastWrite = now;
    hasNews = true;
  }

  /** If it is not positive, the listeners are to be asked now. */
  synchronized long nanosToWait(long now) {
    long wait =
        hasNews ? Math.min(lastWrite - now + pause, firstWrite - now + MAX_PAUSES * pause) : 0;
    hasNews = wait > 0;
    return rest > 0 ? Math.max(wait, toldAt - now + rest) : wait;
  }

  synchronized void asked(long nanos) {
    cost += nanos;
  }

  /** Ends a round of asking. One in which nobody had to be asked shows nothing about the next. */
  synchronized void told(long now, boolean isSyncing) {
    toldAt = now;
    rest = isSyncing ? Math.min(REST_PER_COST * cost, MAX_REST) : 0;
    if (cost > 0) {
      pause = cost < MIN_COST ? 0 : Math.min(PAUSE_PER_COST * cost, MAX_PAUSE);
    }
    cost = 0;
  }
}
