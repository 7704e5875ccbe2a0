package org.blindrelay.fleet.host;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Nanoseconds since 1970: the wall clock, read once, carried on by the monotonic one. */
public final class Clock {
  @SuppressWarnings("TimeInStaticInitializer") // Reading it once is the point.
  private static final AtomicLong OFFSET = new AtomicLong(nanos(Instant.now()) - System.nanoTime());

  /** A thread that takes longer to read both clocks has lost its core in between. */
  private static final long MAX_READING_NANOS = 20_000;

  private static final long WALL_TICK_NANOS = 1000;

  private Clock() {}

  public static long now() {
    return fromNanoTime(System.nanoTime());
  }

  public static long fromNanoTime(long nanoTime) {
    return nanoTime + OFFSET.get();
  }

  /** Puts the clock forward, to agree with another machine's. */
  public static void shift(long nanos) {
    OFFSET.addAndGet(nanos);
  }

  public static long nanos(Instant instant) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, instant);
  }

  /** What this clock said when the wall clock showed a recent instant, or just after. */
  public static long at(Instant recent) {
    while (true) {
      long before = now();
      long age = ChronoUnit.NANOS.between(recent, Instant.now());
      long after = now();
      if (after - before < MAX_READING_NANOS) {
        return after - age + WALL_TICK_NANOS;
      }
    }
  }

  /** Throws {@link CancellationException} if the thread is interrupted. */
  public static void sleepUntil(long time) {
    for (long left; (left = time - now()) > 0; ) {
      LockSupport.parkNanos(left);
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("interrupted");
      }
    }
  }
}
