package org.blindrelay.sync;

import java.time.Duration;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/** When a sync stops trying: at its timeout or, with none, after a minute without progress. */
final class Deadline {
  private static final long IDLE_MILLIS = 60_000;

  private final Loop loop;
  private final Tally tally;
  private final Runnable expired;
  private Loop.Timer timer;

  Deadline(Loop loop, @Nullable Duration timeout, Tally tally, Runnable expired) {
    this.loop = loop;
    this.tally = tally;
    this.expired = expired;
    this.timer = timeout == null ? watch() : loop.after(Waits.millis(timeout), expired);
  }

  private Loop.Timer watch() {
    long before = tally.progress;
    return loop.after(
        IDLE_MILLIS,
        () -> {
          if (tally.progress == before) {
            expired.run();
          } else {
            timer = watch();
          }
        });
  }

  void cancel() {
    timer.cancel();
  }
}
