package org.blindrelay.gateway;

import java.util.HashMap;
import java.util.Map;

/**
 * How long each node's replicas take to reply to this gateway, its own included.
 *
 * <p>A sync waits for many nodes, so the slowest machine would set the whole cluster's pace. One
 * that is far slower than the rest is left with the writes, which only it can do. If all are slow,
 * none is spared, and asking a third replica would only add to the load.
 */
final class ReplyTimes {
  /** Well above a healthy node's reply, and well within the shortest lease. */
  private static final int TOLERATED_MILLIS = 50;

  private static final int SLOW_RATIO = 2;
  private static final int HEDGE_RATIO = 4;
  private static final int MAX_HEDGE_MILLIS = 1000;
  private static final double NEWEST_WEIGHT = 1.0 / 8;

  /** A node that is spared is measured less, so a verdict must lapse. */
  private static final int VERDICT_MILLIS = 500;

  private static final int MEDIAN_EVERY_MILLIS = 100;

  private static final class Mean {
    double millis;
    long until;
  }

  private final int self;
  private final Map<Integer, Mean> means = new HashMap<>();
  private final Map<Integer, Long> behindUntil = new HashMap<>();
  private double medianMillis;
  private long medianUntil = Long.MIN_VALUE;
  private volatile long selfSlowUntil = Long.MIN_VALUE;

  ReplyTimes(int self) {
    this.self = self;
  }

  void replied(int node, long millis, long now) {
    Mean mean = means.computeIfAbsent(node, unused -> new Mean());
    mean.millis += NEWEST_WEIGHT * (millis - mean.millis);
    mean.until = now + VERDICT_MILLIS;
    if (now >= medianUntil) {
      medianUntil = now + MEDIAN_EVERY_MILLIS;
      means.values().removeIf(old -> now >= old.until);
      double[] sorted = means.values().stream().mapToDouble(one -> one.millis).sorted().toArray();
      medianMillis = sorted[(sorted.length - 1) / 2];
    }
    if (node == self) {
      selfSlowUntil = isSlow(self, now) ? mean.until : Long.MIN_VALUE;
    }
  }

  /** A node that is still fetching what it missed counts as slow, however soon it replies. */
  void behind(int node, long now) {
    behindUntil.put(node, now + VERDICT_MILLIS);
  }

  boolean isSlow(int node, long now) {
    if (now < behindUntil.getOrDefault(node, Long.MIN_VALUE)) {
      return true;
    }
    Mean mean = means.get(node);
    return mean != null
        && now < mean.until
        && mean.millis > Math.max(TOLERATED_MILLIS, SLOW_RATIO * medianMillis);
  }

  /** May be called from any thread. */
  boolean isSelfSlow(long now) {
    return now < selfSlowUntil;
  }

  /** When an answer is late. */
  long hedgeMillis() {
    return (long)
        Math.max(TOLERATED_MILLIS, Math.min(HEDGE_RATIO * medianMillis, MAX_HEDGE_MILLIS));
  }
}
