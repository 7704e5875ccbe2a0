package org.blindrelay.server;

/**
 * Spaces out a busy reactor's rounds of writes, so that each carries more frames. A small packet
 * costs both machines far more than the frames in it do. Below the sustained rate, and in a short
 * burst, nothing waits.
 */
final class WritePace {
  private static final int WRITES_PER_MILLI = 2;
  private static final int BURST_MILLIS = 100;
  private static final int MAX_WAIT_MILLIS = 8;

  /** When the writes so far are paid for, in units of one write. */
  private long paidAt = Long.MIN_VALUE;

  void wrote(long nowMillis) {
    long earliest = (nowMillis - BURST_MILLIS) * WRITES_PER_MILLI;
    long latest = (nowMillis + MAX_WAIT_MILLIS) * WRITES_PER_MILLI;
    paidAt = Math.min(latest, Math.max(paidAt, earliest) + 1);
  }

  /** How long the next round of writes should wait. */
  long waitMillis(long nowMillis) {
    return Math.max(nowMillis, paidAt / WRITES_PER_MILLI) - nowMillis;
  }
}
