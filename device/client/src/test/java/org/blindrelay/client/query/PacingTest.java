package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long MILLI = 1_000_000;

  private final Pacing pacing = new Pacing();

  @Test
  void cheapListenersNeverWait() {
    costs(5);
    pacing.written(0);
    assertThat(pacing.nanosToWait(0)).isZero();
  }

  @Test
  void costlyOnesWaitForAPauseButNotForEver() {
    costs(50);
    assertThat(pacing.nanosToWait(0)).isZero();
    pacing.written(0);
    assertThat(pacing.nanosToWait(100 * MILLI)).isEqualTo(300 * MILLI);
    pacing.written(1900 * MILLI);
    assertThat(pacing.nanosToWait(1900 * MILLI)).isEqualTo(100 * MILLI);
    assertThat(pacing.nanosToWait(2000 * MILLI)).isZero();

    costs(60_000);
    pacing.written(9000 * MILLI);
    assertThat(pacing.nanosToWait(9000 * MILLI)).isEqualTo(1000 * MILLI);
  }

  @Test
  void besideASyncTheyRestInProportionButBriefly() {
    pacing.asked(10 * MILLI);
    pacing.told(0, true);
    assertThat(pacing.nanosToWait(15 * MILLI)).isEqualTo(25 * MILLI);
    assertThat(pacing.nanosToWait(40 * MILLI)).isZero();

    pacing.asked(60_000 * MILLI);
    pacing.told(0, true);
    assertThat(pacing.nanosToWait(0)).isEqualTo(300 * MILLI);
  }

  private void costs(long millis) {
    pacing.asked(millis * MILLI);
    pacing.told(0, false);
  }
}
