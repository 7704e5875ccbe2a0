package org.blindrelay.server;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long a node's rounds last: a share of what its devices wait for a round trip anyway. Near
 * devices are therefore not delayed, and far ones hardly notice. A node that is full is slow to
 * shake hands, so its devices count as far.
 *
 * <p>A few devices have nobody to share a packet or an fsync with, and wait for nothing. The rate
 * of frames would not show that, since one device can send many.
 */
final class RoundLength {
  /** Each further 10 ms adds about 100 to live acks' p99. See journal/live-acks.md. */
  static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Divided by the cores: a round's wake-ups, fsync and packets are no more with several. */
  private static final long MAX_CORE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  static final long FIXED = Long.getLong("round", 0) * 1_000_000;
  static final int WINDOW_MILLIS = 200;
  static final int MANY_DEVICES = 8;
  static final int HANDSHAKES = 15;

  /** A request waits half a round at each of three hops, which makes half a round trip. */
  private static final int ROUNDS_PER_TRIP = 3;

  final long longestNanos;
  private final long[] tripNanos = new long[HANDSHAKES];
  private int oldestTrip;
  private long nanos;

  /** A bit for each device, by its key, in this window and in the one before. */
  private long current;

  private long previous;
  private long window;

  RoundLength(int cores) {
    longestNanos = Math.min(MAX_NANOS, MAX_CORE_NANOS / cores);
  }

  /** Takes any number that is the same for one device, and evenly spread over all. */
  void heardFrom(int device) {
    current |= 1L << (device & (Long.SIZE - 1));
  }

  void shookHands(long roundTripNanos) {
    tripNanos[oldestTrip] = roundTripNanos;
    oldestTrip = (oldestTrip + 1) % HANDSHAKES;
    long[] sorted = tripNanos.clone();
    Arrays.sort(sorted);
    nanos = Math.min(longestNanos, sorted[HANDSHAKES / 2] / ROUNDS_PER_TRIP);
  }

  long nanos(long nowMillis) {
    long now = Math.floorDiv(nowMillis, WINDOW_MILLIS);
    if (now != window) {
      previous = now == window + 1 ? current : 0;
      current = 0;
      window = now;
    }
    return Long.bitCount(current | previous) >= MANY_DEVICES ? (FIXED > 0 ? FIXED : nanos) : 0;
  }
}
