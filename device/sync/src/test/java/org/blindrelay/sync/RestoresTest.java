package org.blindrelay.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class RestoresTest {
  private final Restores restores = new Restores(new MemoryEngine());

  @Test
  void aGatewayWithAnOlderMapHidesNoRestore() {
    restores.turnedAway(7, false);
    restores.turnedAway(0, false);
    assertThat(restores.anySinceLastSync(null)).isTrue();

    restores.synced(7);
    assertThat(restores.anySinceLastSync(null)).isFalse();
  }

  @Test
  void aRestoredNodeThatCatchesUpOnlyDelaysTheErasure() {
    restores.synced(7);
    restores.turnedAway(0, true);
    restores.turnedAway(0, false);
    assertThat(restores.anySinceLastSync(null)).isTrue();

    restores.turnedAway(7, false);
    assertThat(restores.anySinceLastSync(null)).isFalse();
  }
}
