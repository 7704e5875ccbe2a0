package org.blindrelay.sync.background;

/**
 * How long an online device goes without a whole sync. That doubles while nothing moves, and is
 * longest while its gateway has a crowd to serve.
 */
final class Renewals {
  private static final int LONGEST_FACTOR = 12;

  private final long firstMillis;
  private long millis;
  private long renewedAt;
  private long movedBefore = -1;
  private boolean isCrowded;
  private boolean isDue;

  Renewals(long firstMillis) {
    this.firstMillis = firstMillis;
  }

  /** A whole sync has ended. {@code moved} counts the changes acked or stored so far. */
  void renewed(long now, long moved) {
    millis =
        moved != movedBefore ? firstMillis : Math.min(2 * millis, LONGEST_FACTOR * firstMillis);
    movedBefore = moved;
    renewedAt = now;
    isDue = false;
  }

  /** When a crowd has gone, one is due at once, to fetch what was not pushed meanwhile. */
  void setCrowded(boolean now) {
    isDue |= isCrowded && !now;
    isCrowded = now;
  }

  boolean isCrowded() {
    return isCrowded;
  }

  /** How long it is until the next is due, or zero. */
  long millisLeft(long now, long moved) {
    long usual = moved != movedBefore ? firstMillis : millis;
    long gap = isCrowded ? LONGEST_FACTOR * firstMillis : usual;
    return isDue ? 0 : Math.max(0, renewedAt + gap - now);
  }
}
