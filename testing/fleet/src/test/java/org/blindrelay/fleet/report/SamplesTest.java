package org.blindrelay.fleet.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SamplesTest {
  @Test
  void percentilesAreByNearestRank() {
    Samples samples = new Samples();
    LongStream.rangeClosed(1, 240).forEach(i -> samples.add((241 - i) * 1_000_000));
    assertThat(samples.times().toString())
        .isEqualTo(
            "{'count':240,'p50_ms':120.0,'p90_ms':216.0,'p99_ms':238.0,'max_ms':240.0,'mean_ms':120.5}"
                .replace('\'', '"'));
  }

  @Test
  void noSamplesGiveNoFigures() {
    assertThat(new Samples().times().get("p99_ms").isJsonNull()).isTrue();
  }
}
