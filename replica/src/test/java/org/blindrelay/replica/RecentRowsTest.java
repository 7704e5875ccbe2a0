package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class RecentRowsTest {
  @Test
  void everyReadIsWhatTheEngineHoldsThroughOverwritesDeletesAndSharedSlots() {
    Engine engine = new MemoryEngine();
    RecentRows rows = new RecentRows(engine);
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      Table table = random.nextInt(4) == 0 ? Table.BODIES : Table.INDEX;
      byte[] key = new Encoder().fixed(random.nextInt(2000), 2).toBytes();
      byte[] value = new byte[random.nextInt(150)];
      random.nextBytes(value);
      switch (random.nextInt(4)) {
        case 0 -> rows.write(new Batch().put(table, key, value));
        case 1 -> rows.write(new Batch().put(table, key, value).delete(table, key));
        default -> assertThat(rows.get(table, key)).isEqualTo(engine.get(table, key));
      }
    }
  }
}
