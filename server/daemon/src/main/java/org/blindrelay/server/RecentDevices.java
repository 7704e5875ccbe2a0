package org.blindrelay.server;

/**
 * Tells a busy node from a quiet one by how many devices it has served lately. The rate of frames
 * would not do: one device can send many, and has nobody to share a packet or an fsync with.
 */
final class RecentDevices {
  static final int WINDOW_MILLIS = 200;
  static final int MANY = 8;

  /** A bit for each device, by its key, in this window and in the one before. */
  private long current;

  private long previous;
  private long window;

  /** Takes any number that is the same for one device, and evenly spread over all. */
  void add(int device) {
    current |= 1L << (device & (Long.SIZE - 1));
  }

  boolean areMany(long nowMillis) {
    long now = Math.floorDiv(nowMillis, WINDOW_MILLIS);
    if (now != window) {
      previous = now == window + 1 ? current : 0;
      current = 0;
      window = now;
    }
    return Long.bitCount(current | previous) >= MANY;
  }
}
