package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MirrorPropertyTest {
  private static final int SEEDS = 8;

  @Test
  void aMirrorEndsWithAllAndNothingElseThroughLiesMovesRestoresAndErasures() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    for (long kind :
        List.of(
            1L,
            Scenario.FIRST_SEED_WITH_MOVES,
            Scenario.FIRST_SEED_WITH_ERASURES,
            Scenario.FIRST_SEED_WITH_BUCKETS,
            Scenario.WITH_RELOCATION + 1)) {
      sweep.run(Scenario.WITH_MIRROR + kind, kind == 1 ? 3 * SEEDS : SEEDS, threads);
    }

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "mirror has all",
            "mirror loses power",
            "audit in the storm",
            "mirror is lied to: OBJECTS",
            "mirror is lied to: LISTING",
            "mirror is lied to: FEED",
            "cluster founded from the mirror",
            "move finished",
            "erasure",
            "removal",
            "whole cluster rolled back",
            "cold tier: COLD_READ_BYTES");
  }
}
