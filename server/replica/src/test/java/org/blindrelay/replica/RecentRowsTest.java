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
    RecentRows rows = new RecentRows(engine, 128 * 1024);
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      Table table = random.nextInt(4) == 0 ? Table.BODIES : Table.INDEX;
      byte[] key = new Encoder().fixed(random.nextInt(2000), 2).toBytes();
      byte[] value = new byte[random.nextInt(4) == 0 ? 0 : random.nextInt(150)];
      random.nextBytes(value);
      switch (random.nextInt(4)) {
        case 0 -> rows.write(new Batch().put(table, key, value));
        case 1 -> rows.write(new Batch().put(table, key, value).delete(table, key));
        default -> assertThat(rows.get(table, key)).isEqualTo(engine.get(table, key));
      }
    }
  }

  @Test
  void aBodyToSendIsWhatTheEngineHoldsAsTheRingGoesRound() {
    for (int ringBytes : new int[] {0, 64 * 1024, 1024 * 1024}) {
      Engine engine = new MemoryEngine();
      RecentRows rows = new RecentRows(engine, ringBytes);
      Random random = new Random(2);
      for (int i = 0; i < 20_000; i++) {
        byte[] key = new Encoder().varint(random.nextInt(300)).toBytes();
        switch (random.nextInt(10)) {
          case 0 -> rows.write(new Batch().delete(Table.BODIES, key));
          case 1, 2 -> {
            byte[] body = new byte[random.nextInt(random.nextInt(10) == 0 ? 150_000 : 2000)];
            random.nextBytes(body);
            rows.write(new Batch().put(Table.BODIES, key, body));
          }
          default -> assertThat(rows.bodyToSend(key)).isEqualTo(engine.get(Table.BODIES, key));
        }
      }
    }
  }

  @Test
  void onlyABodyToSendComesFromMemoryAndOnlyUntilTheDiskIsReadAgain() {
    Engine engine = new MemoryEngine();
    RecentRows rows = new RecentRows(engine, 64 * 1024);
    byte[] key = {1};
    rows.write(new Batch().put(Table.BODIES, key, new byte[] {7}));
    assertThat(rows.bodyToSend(key)).containsExactly(7);
    engine.write(new Batch().put(Table.BODIES, key, new byte[] {8})); // The disk rots.
    assertThat(rows.bodyToSend(key)).containsExactly(7);
    assertThat(rows.get(Table.BODIES, key)).containsExactly(8);
    assertThat(rows.bodyToSend(key)).containsExactly(8);
  }
}
