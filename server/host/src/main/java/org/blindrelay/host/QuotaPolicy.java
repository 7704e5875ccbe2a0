package org.blindrelay.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How much one device may add to one partition: {@code bytes} at once, which come back at {@code
 * bytesPerDay}.
 *
 * @param clock milliseconds that go on counting while the node is down. It may jump either way.
 */
public record QuotaPolicy(long bytes, long bytesPerDay, LongSupplier clock) {
  public static final long DEFAULT_BYTES = 16L << 30;
  public static final long DEFAULT_BYTES_PER_DAY = 16L << 30;

  public static QuotaPolicy defaults(LongSupplier clock) {
    return new QuotaPolicy(DEFAULT_BYTES, DEFAULT_BYTES_PER_DAY, clock);
  }

  /** How many bytes come back to a device in so long. */
  public double regainedIn(long millis) {
    return (double) bytesPerDay * millis / TimeUnit.DAYS.toMillis(1);
  }
}
