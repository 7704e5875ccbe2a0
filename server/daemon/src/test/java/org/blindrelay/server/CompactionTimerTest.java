package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionTimerTest {
  private final CompactionTimer timer = new CompactionTimer(100, 250);

  @Test
  void oneCompactionFollowsAQuietTime() {
    assertThat(dueTicks(tick -> Math.min(tick, 10), true)).containsExactly(109);
  }

  @Test
  void deletionsThatNeverPauseGetOneAllTheSame() {
    assertThat(dueTicks(tick -> tick, true)).containsExactly(251);
  }

  // bilge-7
  @Test
  void aFullDiskWaitsOnlyForAShortPauseAndIsNotCompactedInVain() {
    assertThat(dueTicks(tick -> Math.min(tick, 10), false)).containsExactly(13);
  }

  private List<Integer> dueTicks(IntUnaryOperator deleted, boolean hasRoom) {
    return IntStream.rangeClosed(1, 400)
        .filter(tick -> timer.isDue(deleted.applyAsInt(tick), hasRoom))
        .boxed()
        .toList();
  }
}
