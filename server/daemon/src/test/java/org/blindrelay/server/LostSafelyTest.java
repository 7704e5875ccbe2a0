package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LostSafelyTest extends WithRestorableCluster {
  @Test
  void aLossIsNotedAsHarmlessIfBothOtherReplicasVote() {
    await(dir, now -> now.votersReady() == 3 && now.serving() == 3);
    cluster.kill(2);

    try (Operator operator = new Operator(dir)) {
      new Administration(operator, line -> {}, PATIENCE).lose(List.of(2), false);
    }

    assertThat(CharterFile.read(dir).lostSafely()).containsExactly(2);
  }
}
