package org.blindrelay.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * How long the first in line has waited at other gateways, and whether they find that this node
 * lags, as their requests to its replicas say. Thread-safe.
 */
final class OtherLines {
  /** A gateway that serves devices sends many requests in this time, however full it is. */
  static final int FRESH_MILLIS = 2000;

  private record Line(long waitMillis, boolean findsLag, long heardAt) {}

  private final Map<Integer, Line> lines = new ConcurrentHashMap<>();

  /** Saves counting while nobody finds a lag. */
  private volatile long lagFoundUntil = Long.MIN_VALUE;

  void heard(int node, long waitMillis, boolean findsLag, long now) {
    lines.put(node, new Line(waitMillis, findsLag, now));
    if (findsLag) {
      lagFoundUntil = now + FRESH_MILLIS;
    }
  }

  /** A node cannot tell by itself: to a slow one, all others seem as slow. */
  boolean mostFindLag(long now) {
    return now < lagFoundUntil && fresh(now).mapToInt(line -> line.findsLag ? 1 : -1).sum() > 0;
  }

  /** The median, since a device that is sent on picks its next gateway itself. */
  long usualWaitMillis(long now) {
    long[] waits = sortedWaits(now);
    return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
  }

  /** Lines do not all end together. One alone that is long shows only a slow gateway. */
  long secondLongestWaitMillis(long now) {
    long[] waits = sortedWaits(now);
    return waits.length == 0 ? 0 : waits[Math.max(0, waits.length - 2)];
  }

  private long[] sortedWaits(long now) {
    return fresh(now).mapToLong(Line::waitMillis).sorted().toArray();
  }

  private Stream<Line> fresh(long now) {
    return lines.values().stream().filter(line -> now - line.heardAt < FRESH_MILLIS);
  }
}
