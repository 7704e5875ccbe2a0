package org.blindrelay.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long the first in line has waited at other gateways, as their requests to this node's
 * replicas say. Thread-safe.
 */
final class OtherLines {
  /** A gateway that serves devices sends many requests in this time, however full it is. */
  static final int FRESH_MILLIS = 2000;

  private record Line(long waitMillis, long heardAt) {}

  private final Map<Integer, Line> lines = new ConcurrentHashMap<>();

  void heard(int node, long waitMillis, long now) {
    lines.put(node, new Line(waitMillis, now));
  }

  /** The median, since a device that is sent on picks its next gateway itself. */
  long usualWaitMillis(long now) {
    long[] waits =
        lines.values().stream()
            .filter(line -> now - line.heardAt < FRESH_MILLIS)
            .mapToLong(Line::waitMillis)
            .sorted()
            .toArray();
    return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
  }
}
