package org.blindrelay.sync.background;

/** How long an online device goes without a whole sync. That doubles while nothing moves. */
final class Renewals {
  private static final int LONGEST_FACTOR = 12;

  private final long firstMillis;
  private long millis;
  private long renewedAt;
  private long movedBefore = -1;

  Renewals(long firstMillis) {
    this.firstMillis = firstMillis;
  }

  /** A whole sync has ended. {@code moved} counts the changes acked or stored so far. */
  void renewed(long now, long moved) {
    millis =
        moved != movedBefore ? firstMillis : Math.min(2 * millis, LONGEST_FACTOR * firstMillis);
    movedBefore = moved;
    renewedAt = now;
  }

  /** How long it is until the next is due, or zero. */
  long millisLeft(long now, long moved) {
    return Math.max(0, renewedAt + (moved != movedBefore ? firstMillis : millis) - now);
  }
}
