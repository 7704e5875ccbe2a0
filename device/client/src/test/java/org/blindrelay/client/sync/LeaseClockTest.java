package org.blindrelay.client.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Random;
import java.util.function.LongSupplier;
import org.blindrelay.client.auth.Office;
import org.blindrelay.sync.cluster.ClusterSync;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain JVM, whose {@code nanoTime} stands still while the machine sleeps. */
class LeaseClockTest {
  private static final long MILLI = 1_000_000;
  private static final long HOUR = 3_600_000 * MILLI;

  private Instant wall = Instant.parse("2027-01-01T00:00:00Z");
  private long nanos = -1000 * MILLI;
  private long uptimeMillis;
  private final LeaseClock clock =
      new LeaseClock(null, () -> new ClusterSync.Moment(wall, nanos), () -> uptimeMillis);
  private final long start = clock.nowMillis();

  @Test
  void sleepCountsOnce() {
    run(20 * MILLI);
    moveWall(3000 * MILLI);
    assertThat(elapsed()).isEqualTo(3020);
    run(MILLI);
    assertThat(elapsed()).isEqualTo(3021);
  }

  @Test
  void napsThatAreEachTooShortToNoticeAddUp() {
    for (int nap = 0; nap < 100; nap++) {
      moveWall(2 * MILLI);
      elapsed();
    }
    assertThat(elapsed()).isBetween(196L, 200L);
  }

  @Test
  void settingTheWallClockBackNeitherStopsItNorHidesALaterSleep() {
    moveWall(-HOUR);
    run(100 * MILLI);
    assertThat(elapsed()).isEqualTo(100);
    moveWall(500 * MILLI);
    assertThat(elapsed()).isEqualTo(600);
  }

  /** Between two readings the machine sleeps for 10 s, and its wall clock is set back. */
  @ParameterizedTest
  @ValueSource(longs = {9_900, 10_100, 3_600_000})
  void aSleepThatASettingBackHidesStillEndsALease(long backMillis) {
    LongSupplier lease = clock.leaseTimer();
    run(20 * MILLI);
    assertThat(lease.getAsLong()).isEqualTo(20);

    moveWall((10_000 - backMillis) * MILLI);
    assertThat(lease.getAsLong()).isGreaterThanOrEqualTo(10_000);
    LongSupplier next = clock.leaseTimer();
    run(20 * MILLI);
    assertThat(next.getAsLong()).isEqualTo(20);
  }

  @Test
  void theKernelsUptimeShowsASleepThatBothClocksHide() {
    uptimeMillis = 500;
    LongSupplier lease = clock.leaseTimer();
    uptimeMillis += 10_000;

    assertThat(lease.getAsLong()).isEqualTo(10_000);
  }

  @Test
  void noLeaseStandsIfThatCanBeReadAtOnlyOneOfItsEnds() {
    LongSupplier first = clock.leaseTimer();
    uptimeMillis = 500;
    assertThat(first.getAsLong()).isEqualTo(Long.MAX_VALUE);
    LongSupplier second = clock.leaseTimer();
    uptimeMillis = 0;
    assertThat(second.getAsLong()).isEqualTo(Long.MAX_VALUE);
  }

  /** Expected to fail, by the open bug libraries-6. */
  @Test
  void withNoUptimeASleepThatBothClocksHideEndsALease() {
    LongSupplier lease = clock.leaseTimer();
    moveWall(10_000 * MILLI);
    moveWall(-10_000 * MILLI);
    assertThatThrownBy(() -> assertThat(lease.getAsLong()).isGreaterThanOrEqualTo(10_000))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void settingTheWallClockAheadEndsNoTimeout() {
    DeviceLoop loop = new DeviceLoop(new Office(1).admin, clock);
    long from = loop.nowMillis();
    moveWall(HOUR);
    run(100 * MILLI);

    assertThat(loop.nowMillis() - from).isEqualTo(100);
  }

  @Test
  void roundingIsNotTakenForSleep() {
    moveWall(MILLI / 2);
    for (int step = 0; step < 10_000; step++) {
      run(MILLI * 3 / 10);
      elapsed();
    }
    assertThat(elapsed()).isEqualTo(3000);
  }

  /** A sync allows itself a margin of 10 ms. */
  @Test
  void noLeaseSeemsMuchYoungerThanItIs() {
    Random random = new Random(1);
    for (int lease = 0; lease < 2000; lease++) {
      long from = elapsed();
      long passed = 0;
      for (int step = random.nextInt(6); step >= 0; step--) {
        long awake = random.nextLong(50 * MILLI);
        long asleep = random.nextLong(1L << random.nextInt(32));
        run(awake);
        moveWall(asleep);
        passed += awake + asleep;
        assertThat(elapsed() - from).isGreaterThanOrEqualTo(passed / MILLI - 10);
      }
      moveWall(-random.nextLong(1L << random.nextInt(42)));
    }
  }

  private long elapsed() {
    return clock.nowMillis() - start;
  }

  private void run(long awakeNanos) {
    nanos += awakeNanos;
    moveWall(awakeNanos);
  }

  private void moveWall(long byNanos) {
    wall = wall.plusNanos(byNanos);
  }
}
