package org.blindrelay.sync;

/** How long an online device waits before it syncs unasked. It doubles while nothing moves. */
final class Renewals {
  private static final int LONGEST_FACTOR = 12;

  private final long firstMillis;
  private long millis;
  private long movedBefore = -1;

  Renewals(long firstMillis) {
    this.firstMillis = firstMillis;
  }

  /** {@code moved} counts the changes that have been acked or stored so far. */
  long nextMillis(long moved) {
    millis =
        moved != movedBefore ? firstMillis : Math.min(2 * millis, LONGEST_FACTOR * firstMillis);
    movedBefore = moved;
    return millis;
  }
}
