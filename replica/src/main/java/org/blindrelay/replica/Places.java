package org.blindrelay.replica;

/**
 * How many of this gateway's syncs may wait for replicas at once. Thread-safe.
 *
 * <p>Gateways share the replicas in proportion to their places, but not the arrivals: one whose
 * partners are dead or slow gets several times the devices. So places move to the gateways whose
 * lines are oldest, and the cluster serves devices in about the order in which they came.
 */
final class Places {
  static final int USUAL = 32;
  private static final int FEWEST = 8;
  private static final int MOST = 64;

  /** A line that is this much older than the others gets twice the places. */
  private static final double DOUBLING_MILLIS = 1000;

  private static final double NEWEST_WEIGHT = 1.0 / 64;
  private static final int NEWS_LASTS_MILLIS = 1000;

  private double othersMillis;
  private long newsUntil = Long.MIN_VALUE;

  /** Another gateway has sent a request, and the first in its line has waited this long. */
  synchronized void heard(int waitMillis, long nowMillis) {
    double weight = nowMillis < newsUntil ? NEWEST_WEIGHT : 1;
    othersMillis += weight * (waitMillis - othersMillis);
    newsUntil = nowMillis + NEWS_LASTS_MILLIS;
  }

  /** The share of a gateway at which the first in line has waited this long. */
  synchronized int share(int waitMillis, long nowMillis) {
    double places = USUAL * StrictMath.pow(2, olderBy(waitMillis, nowMillis) / DOUBLING_MILLIS);
    return (int) Math.round(Math.max(FEWEST, Math.min(places, MOST)));
  }

  /** How much longer this wait is than those at other gateways; 0 without news of any. */
  synchronized double olderBy(int waitMillis, long nowMillis) {
    return nowMillis < newsUntil ? waitMillis - othersMillis : 0;
  }
}
