package org.blindrelay.replica;

/**
 * How long replicas take to reply to this gateway: its own node's, and the others'.
 *
 * <p>A sync waits for replicas on many nodes, so the slowest machine would set the whole cluster's
 * pace. Its work as a gateway is the part that others can take over.
 */
final class Lag {
  private static final double NEWEST_WEIGHT = 1.0 / 32;
  private static final int TOLERATED_MILLIS = 40;
  private static final double TOLERATED_RATIO = 1.25;

  /** A node that takes no devices measures nothing, so its verdict must lapse. */
  private static final int VERDICT_MILLIS = 200;

  private double ownMillis;
  private double othersMillis;
  private volatile long behindUntil = Long.MIN_VALUE;

  /** A replica, on this node or another, took this long to reply. */
  void replied(boolean own, long millis, long nowMillis) {
    if (!own) {
      othersMillis += NEWEST_WEIGHT * (millis - othersMillis);
      return;
    }
    ownMillis += NEWEST_WEIGHT * (millis - ownMillis);
    boolean behind = ownMillis > Math.max(TOLERATED_MILLIS, TOLERATED_RATIO * othersMillis);
    behindUntil = behind ? nowMillis + VERDICT_MILLIS : Long.MIN_VALUE;
  }

  boolean isAnySlow() {
    return Math.max(ownMillis, othersMillis) > TOLERATED_MILLIS;
  }

  /** Whether this node is slow, and slower than the others. May be called from any thread. */
  boolean isBehind(long nowMillis) {
    return nowMillis < behindUntil;
  }
}
