package org.blindrelay.sync.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BackOffTest {
  @Test
  void waitsDoubleUpToTheLongestAndStartAgainAfterASuccess() {
    BackOff waits = new BackOff(Duration.ofSeconds(1), Duration.ofSeconds(5), new Random(1));
    for (long ceiling : new long[] {1000, 2000, 4000, 5000, 5000}) {
      assertThat(waits.nextMillis()).isBetween(ceiling / 2, ceiling);
    }
    waits.reset();
    assertThat(waits.nextMillis()).isBetween(500L, 1000L);
  }
}
