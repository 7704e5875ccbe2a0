package org.blindrelay.fleet.rig.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.blindrelay.fleet.workload.Workload;
import org.junit.jupiter.api.Test;

class BottleneckTest {
  private static final long MILLI = 1_000_000;

  @Test
  void packetsQueueUntilTheBufferIsFull() {
    Bottleneck link = eightMegabits(0, 2);
    assertThat(link.admit(1000, 0)).hasValue(301 * MILLI);
    assertThat(link.admit(1000, 0)).hasValue(302 * MILLI);
    assertThat(link.admit(1000, 0)).hasValue(303 * MILLI);
    assertThat(link.admit(1000, 0)).isEmpty();
    assertThat(link.admit(500, MILLI)).hasValue(303 * MILLI + MILLI / 2);
    assertThat(link.admit(1000, 50 * MILLI)).hasValue(351 * MILLI);
  }

  @Test
  void theGivenShareIsLost() {
    Bottleneck link = eightMegabits(0.5, 200);
    assertThat(LongStream.range(0, 100_000).filter(n -> link.admit(100, n * MILLI).isEmpty()))
        .hasSizeBetween(400, 600);
  }

  private static Bottleneck eightMegabits(double lossPercent, double queueMillis) {
    Shape shape = new Shape(new Workload.Link(8, 8, 600, true), lossPercent, queueMillis);
    return new Bottleneck(shape, 8, new SplittableRandom(1));
  }
}
