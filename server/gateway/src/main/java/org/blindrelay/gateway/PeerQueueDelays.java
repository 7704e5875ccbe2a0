package org.blindrelay.gateway;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.wire.ShorterLine;
import org.jspecify.annotations.Nullable;

/**
 * How long the first in line has waited at other gateways, as their requests to this node's
 * replicas say. Thread-safe.
 */
final class PeerQueueDelays {
  /** Less than this is not worth a handshake. */
  static final int MIN_GAIN_MILLIS = 200;

  /** Of the wait so far. Long lines always differ a little, and each move costs the nodes work. */
  private static final int MIN_GAIN_FRACTION = 5;

  /** A gateway that is serving devices sends its partners many requests in this time. */
  static final int FRESH_MILLIS = 500;

  /** Lines whose first devices are this close in age move side by side. */
  static final int SAME_AGE_MILLIS = 500;

  /** A swamped gateway's requests are far apart. */
  static final int REMEMBERED_MILLIS = 3000;

  private record Heard(long waitMillis, long atMillis) {}

  private final Map<Integer, Heard> lines = new ConcurrentHashMap<>();

  void heard(int node, long waitMillis, long now) {
    lines.put(node, new Heard(waitMillis, now));
  }

  /** Whether a gateway that needs this node's replicas has a clearly older device waiting. */
  boolean haveOlder(long waitedMillis, long now) {
    return lines.values().stream()
        .filter(line -> line.waitMillis > 0 && now - line.atMillis < REMEMBERED_MILLIS)
        .anyMatch(line -> line.waitMillis + (now - line.atMillis) > waitedMillis + SAME_AGE_MILLIS);
  }

  /** The best of these nodes for a device that has waited so long, if it is worth the move. */
  @Nullable ShorterLine shorter(List<Integer> nodes, long waitedMillis, long now) {
    int best = -1;
    long bestGain = Math.max(MIN_GAIN_MILLIS, waitedMillis / MIN_GAIN_FRACTION);
    for (int node : nodes) {
      Heard line = lines.get(node);
      if (line != null && now - line.atMillis < FRESH_MILLIS) {
        // It may not have moved since.
        long gain = waitedMillis - line.waitMillis - (now - line.atMillis);
        best = gain > bestGain ? node : best;
        bestGain = Math.max(gain, bestGain);
      }
    }
    return best < 0 ? null : ShorterLine.newBuilder().setNode(best).setByMs((int) bestGain).build();
  }
}
