package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTest {
  private final Lag lag = new Lag();

  @Test
  void aFarZoneIsSlowOnlyOnceItTakesLongerThanItDid() {
    reply(1, 150);
    assertThat(lag.isAnySlow()).isFalse();
    reply(1, 300);
    assertThat(lag.isAnySlow()).isTrue();
    reply(1, 150);
    assertThat(lag.isAnySlow()).isFalse();
  }

  private void reply(long nearMillis, long farMillis) {
    for (int i = 0; i < 100; i++) {
      lag.otherReplied("near", nearMillis);
      lag.otherReplied("far", farMillis);
    }
  }
}
