package org.blindrelay.sync;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/** When a sync stops trying: at its timeout or, with none, after a minute without progress. */
public final class Deadline {
  private static final long IDLE_MILLIS = 60_000;

  private final Loop loop;
  private final LongSupplier progress;
  private final Runnable expired;
  private Loop.Timer timer;

  public Deadline(Loop loop, @Nullable Duration timeout, LongSupplier progress, Runnable expired) {
    this.loop = loop;
    this.progress = progress;
    this.expired = expired;
    this.timer =
        timeout == null ? watch(progress.getAsLong()) : loop.after(Waits.millis(timeout), expired);
  }

  private Loop.Timer watch(long before) {
    return loop.after(
        IDLE_MILLIS,
        () -> {
          long now = progress.getAsLong();
          if (now == before) {
            expired.run();
          } else {
            timer = watch(now);
          }
        });
  }

  public void cancel() {
    timer.cancel();
  }
}
