package org.blindrelay.client.sync;

import java.time.Instant;
import java.util.function.Supplier;
import org.blindrelay.client.Platform;
import org.blindrelay.sync.ClusterSync;
import org.jspecify.annotations.Nullable;

/**
 * A clock for leases. {@link System#nanoTime} stops while a tablet sleeps, and the wall clock can
 * be set back, so this one follows the first and adds whatever the second gains on it. A wall clock
 * that jumps ahead can only end a lease early.
 */
final class LeaseClock {
  /** Less than this is the two clocks' jitter. */
  private static final long MIN_JUMP_MILLIS = 5;

  private static final long NANOS_PER_MILLI = 1_000_000;

  private final @Nullable Platform platform;
  private final Supplier<ClusterSync.Moment> clocks;
  private ClusterSync.Moment last;
  private long offsetMillis;
  private long sleptMillis;

  /** A platform's own clock counts sleep, and needs none of this. */
  LeaseClock(@Nullable Platform platform) {
    this(platform, LeaseClock::read);
  }

  LeaseClock(@Nullable Platform platform, Supplier<ClusterSync.Moment> clocks) {
    this.platform = platform;
    this.clocks = clocks;
    this.last = clocks.get();
    this.offsetMillis = offset(last);
  }

  long nowMillis() {
    last = clocks.get();
    if (platform != null) {
      return platform.elapsedMillis();
    }
    long jump = offset(last) - offsetMillis;
    if (Math.abs(jump) >= MIN_JUMP_MILLIS) {
      sleptMillis += Math.max(0, jump);
      offsetMillis += jump;
    }
    return Math.floorDiv(last.nanos(), NANOS_PER_MILLI) + sleptMillis;
  }

  ClusterSync.Moment lastReading() {
    return last;
  }

  /** The wall clock is read first, so that it is never later than the moment it stands for. */
  private static ClusterSync.Moment read() {
    return new ClusterSync.Moment(Instant.now(), System.nanoTime());
  }

  private static long offset(ClusterSync.Moment moment) {
    return moment.time().toEpochMilli() - Math.floorDiv(moment.nanos(), NANOS_PER_MILLI);
  }
}
