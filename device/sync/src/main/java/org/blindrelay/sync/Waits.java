package org.blindrelay.sync;

import java.time.Duration;

/** Callers' durations, made safe for a loop's timers. */
public final class Waits {
  /** Leaves room to add it to any clock's reading. */
  private static final Duration LONGEST = Duration.ofDays(36_500);

  private Waits() {}

  /** Any duration as a wait: no less than nothing, and no more than a century. */
  public static long millis(Duration wait) {
    return wait.isNegative() ? 0 : (wait.compareTo(LONGEST) > 0 ? LONGEST : wait).toMillis();
  }
}
