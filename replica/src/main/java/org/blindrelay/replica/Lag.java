package org.blindrelay.replica;

import java.util.HashMap;
import java.util.Map;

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

  /** By zone, the quickest reply so far. That much of each is distance, and no sign of load. */
  private final Map<String, Long> quickestMillis = new HashMap<>();

  private double ownMillis;
  private double othersMillis;
  private double othersExcessMillis;
  private volatile long behindUntil = Long.MIN_VALUE;

  void otherReplied(String zone, long millis) {
    long excess = millis - quickestMillis.merge(zone, millis, Math::min);
    othersMillis += NEWEST_WEIGHT * (millis - othersMillis);
    othersExcessMillis += NEWEST_WEIGHT * (excess - othersExcessMillis);
  }

  void ownReplied(long millis, long nowMillis) {
    ownMillis += NEWEST_WEIGHT * (millis - ownMillis);
    boolean behind = ownMillis > Math.max(TOLERATED_MILLIS, TOLERATED_RATIO * othersMillis);
    behindUntil = behind ? nowMillis + VERDICT_MILLIS : Long.MIN_VALUE;
  }

  boolean isAnySlow() {
    return Math.max(ownMillis, othersExcessMillis) > TOLERATED_MILLIS;
  }

  /** Whether this node is slow, and slower than the others. May be called from any thread. */
  boolean isBehind(long nowMillis) {
    return nowMillis < behindUntil;
  }
}
