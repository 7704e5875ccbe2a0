package org.blindrelay.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How much one device may add to one partition: {@code bytes} at once, and as much again in the
 * course of each period.
 *
 * @param clock milliseconds that go on counting while the node is down. It may jump either way.
 */
public record QuotaPolicy(long bytes, long periodMillis, LongSupplier clock) {
  public static final long DEFAULT_BYTES = 16L << 30;
  public static final int DEFAULT_DAYS = 30;

  public static QuotaPolicy defaults(LongSupplier clock) {
    return new QuotaPolicy(DEFAULT_BYTES, TimeUnit.DAYS.toMillis(DEFAULT_DAYS), clock);
  }

  /** How many bytes come back to a device in so long. */
  public double regainedIn(long millis) {
    return (double) bytes * millis / periodMillis;
  }
}
