package org.blindrelay.client.sync;

import java.time.Duration;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.sync.Waits;
import org.jspecify.annotations.Nullable;

/** A caller's timeout, counted from the call, for all the steps of that call to share. */
public final class TimeLimit {
  private final @Nullable Duration timeout;
  private final long startNanos = System.nanoTime();

  /** Null is no limit. */
  public TimeLimit(@Nullable Duration timeout) {
    this.timeout = timeout;
  }

  /** What is left, or null if there is no limit. */
  public @Nullable Duration left() {
    return timeout == null
        ? null
        : Duration.ofMillis(Waits.millis(timeout)).minusNanos(System.nanoTime() - startNanos);
  }

  /** The options, with what is left as their timeout. */
  public SyncOptions cut(SyncOptions options) {
    Duration left = left();
    return left == null ? options : options.withTimeout(left);
  }
}
