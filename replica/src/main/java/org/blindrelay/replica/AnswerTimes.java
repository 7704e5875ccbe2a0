package org.blindrelay.replica;

/**
 * How long replicas take to answer this gateway's reads, and so when an answer is late. If they are
 * all slow, asking a third would only add to the load that makes them so.
 */
final class AnswerTimes {
  /** Well above a healthy node's answer, and well within the shortest lease. */
  private static final int MIN_HEDGE_MILLIS = 50;

  private static final int MAX_HEDGE_MILLIS = 1000;
  private static final int TIMES_THE_MEAN = 4;
  private static final double NEWEST_WEIGHT = 1.0 / 64;

  private double meanMillis;

  void answered(long millis) {
    meanMillis += NEWEST_WEIGHT * (Math.min(millis, MAX_HEDGE_MILLIS) - meanMillis);
  }

  long hedgeMillis() {
    return (long)
        Math.max(MIN_HEDGE_MILLIS, Math.min(TIMES_THE_MEAN * meanMillis, MAX_HEDGE_MILLIS));
  }
}
