package org.blindrelay.sync.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;

class RestoresTest {
  private final Restores restores = new Restores(new MemoryEngine());

  @Test
  void aGatewayWithAnOlderMapHidesNoRestore() {
    restores.turnedAway(refusal(7, false));
    restores.turnedAway(refusal(0, false));
    assertThat(restores.anySinceLastSync(null)).isTrue();

    restores.synced(7, 7);
    assertThat(restores.anySinceLastSync(null)).isFalse();
  }

  @Test
  void aRestoredNodeThatCatchesUpOnlyDelaysTheErasure() {
    restores.synced(7, 7);
    restores.turnedAway(refusal(0, true));
    restores.turnedAway(refusal(0, false));
    assertThat(restores.anySinceLastSync(null)).isTrue();

    restores.turnedAway(refusal(7, false));
    assertThat(restores.anySinceLastSync(null)).isFalse();
  }

  @Test
  void onlyALossSinceTheLastSyncCounts() {
    restores.synced(0, 5);
    restores.turnedAway(Refusal.newBuilder().setLossVersion(5).build());
    assertThat(restores.anySinceLastSync(null)).isFalse();

    restores.turnedAway(Refusal.newBuilder().setLossVersion(6).build());
    assertThat(restores.anySinceLastSync(null)).isTrue();
  }

  private static Refusal refusal(long generation, boolean restoring) {
    return Refusal.newBuilder().setGeneration(generation).setRestoring(restoring).build();
  }
}
