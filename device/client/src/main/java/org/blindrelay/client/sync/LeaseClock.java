package org.blindrelay.client.sync;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.blindrelay.client.Platform;
import org.blindrelay.sync.cluster.ClusterSync;
import org.jspecify.annotations.Nullable;

/**
 * A clock for leases. {@link System#nanoTime} stops while a tablet sleeps, and the wall clock can
 * be set back, so this one follows the first and adds whatever the second gains on it. A wall clock
 * that jumps ahead can only end a lease early.
 *
 * <p>A sleep and a setting back may cancel out between two readings. So no lease outlasts a jump
 * either way, and where the kernel says how long it has been up, asleep or not, that counts too.
 */
final class LeaseClock {
  /** Less than this is the two clocks' jitter. */
  private static final long MIN_JUMP_MILLIS = 5;

  /** More than a wall clock that ticks 64 times a second jumps by itself. */
  private static final long MIN_DOUBTED_JUMP_MILLIS = 20;

  private static final String UPTIME = "/proc/uptime";
  private static final int UPTIME_BYTES = 64;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final @Nullable Platform platform;
  private final Supplier<ClusterSync.Moment> clocks;
  private final LongSupplier uptimeMillis;
  private ClusterSync.Moment last;
  private long offsetMillis;
  private long sleptMillis;
  private long doubtedJumps;

  /** A platform's own clock counts sleep, and needs none of this. */
  LeaseClock(@Nullable Platform platform) {
    this(platform, LeaseClock::read, LeaseClock::readUptime);
  }

  LeaseClock(
      @Nullable Platform platform, Supplier<ClusterSync.Moment> clocks, LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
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
      doubtedJumps += Math.abs(jump) >= MIN_DOUBTED_JUMP_MILLIS ? 1 : 0;
    }
    return Math.floorDiv(last.nanos(), NANOS_PER_MILLI) + sleptMillis;
  }

  /** For timeouts and round trips, which a wall clock that is set ahead must not end. */
  long steadyMillis() {
    return nowMillis() - sleptMillis;
  }

  LongSupplier leaseTimer() {
    long upAtStart = platform == null ? uptimeMillis.getAsLong() : 0;
    long start = nowMillis();
    long jumpsAtStart = doubtedJumps;
    return () -> {
      long elapsed = nowMillis() - start;
      long up = platform == null ? uptimeMillis.getAsLong() : 0;
      boolean isSure = doubtedJumps == jumpsAtStart && (up == 0) == (upAtStart == 0);
      return isSure ? Math.max(elapsed, up - upAtStart) : Long.MAX_VALUE;
    };
  }

  ClusterSync.Moment lastReading() {
    return last;
  }

  /**
   * The wall clock is read first, so that it is never later than the moment it stands for. A pause
   * between the two would look like a jump, so then both are read again.
   */
  private static ClusterSync.Moment read() {
    while (true) {
      long before = System.nanoTime();
      ClusterSync.Moment moment = new ClusterSync.Moment(Instant.now(), System.nanoTime());
      if (moment.nanos() - before < NANOS_PER_MILLI) {
        return moment;
      }
    }
  }

  /** Zero on a system that does not say. */
  private static long readUptime() {
    try (FileInputStream in = new FileInputStream(UPTIME)) {
      byte[] line = new byte[UPTIME_BYTES];
      String seconds = new String(line, 0, Math.max(0, in.read(line)), US_ASCII).split(" ", 2)[0];
      return Math.round(1000 * Double.parseDouble(seconds));
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  private static long offset(ClusterSync.Moment moment) {
    return moment.time().toEpochMilli() - Math.floorDiv(moment.nanos(), NANOS_PER_MILLI);
  }
}
