package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WritePaceTest {
  private final WritePace pace = new WritePace();

  private long waitAfter(int writes, long nowMillis) {
    for (int i = 0; i < writes; i++) {
      pace.wrote(nowMillis);
    }
    return pace.waitMillis(nowMillis);
  }

  @Test
  void aBurstAndThenAModestRateNeverWait() {
    assertThat(waitAfter(150, 0)).isZero();
    for (int now = 1; now < 5000; now++) {
      assertThat(waitAfter(1, now)).isZero();
    }
  }

  @Test
  void aFloodWaitsOnlyBrieflyAndLeavesNoDebt() {
    assertThat(waitAfter(100_000, 0)).isEqualTo(8);
    assertThat(waitAfter(0, 8)).isZero();
    assertThat(waitAfter(10, 20)).isZero();
  }
}
