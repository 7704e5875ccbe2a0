package org.blindrelay.fleet.net;

/** One direction of a link's capacity, which its connections take turns to use. */
final class Pacer {
  private final double nanosPerByte;
  private long busyUntil = System.nanoTime();

  Pacer(double megabitsPerSecond) {
    nanosPerByte = 8e3 / megabitsPerSecond;
  }

  long nanosFor(int bytes) {
    return (long) Math.ceil(bytes * nanosPerByte);
  }

  /** Queues bytes behind all earlier ones, and returns when the last of them will have left. */
  synchronized long reserve(int bytes, long now) {
    busyUntil = now + Math.max(0, busyUntil - now) + nanosFor(bytes);
    return busyUntil;
  }
}
