package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChunksTest {
  @Test
  void aChunkEndsAtEitherLimitAndAHeavyElementGoesAlone() {
    assertThat(Chunks.of(List.of(1, 1, 1, 1, 9, 11, 4, 6, 1), 3, 10, Integer::intValue))
        .containsExactly(List.of(1, 1, 1), List.of(1, 9), List.of(11), List.of(4, 6), List.of(1));
    assertThat(Chunks.of(List.<Integer>of(), 3, 10, Integer::intValue)).isEmpty();
  }
}
