package org.blindrelay.client.auth.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class KnownKeysTest {
  private final MemoryEngine engine = new MemoryEngine();

  private static PublicKey key(int number) {
    return PublicKey.fromBytes(ByteBuffer.allocate(PublicKey.BYTES).putInt(28, number).array());
  }

  @Test
  void theKeysLastUsedOutliveTheProcessAndOnlyANewOneCostsAWrite() {
    KnownKeys keys = new KnownKeys(engine);
    for (int i = 0; i <= KnownKeys.MAX_KEYS; i++) {
      keys.add(key(i));
      assertThat(keys.contains(key(0))).isTrue();
    }
    keys.save();
    keys.save();

    KnownKeys later = new KnownKeys(engine);
    assertThat(later.contains(key(0)) && later.contains(key(KnownKeys.MAX_KEYS))).isTrue();
    assertThat(later.contains(key(1)) || later.contains(key(-1))).isFalse();
    later.save();
    assertThat(engine.unsyncedBatches()).isOne();
  }
}
