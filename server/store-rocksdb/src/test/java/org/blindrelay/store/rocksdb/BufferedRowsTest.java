package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BufferedRowsTest {
  @TempDir Path dir;
  private final Random random = new Random(34);

  @Test
  void readsAndScansSeeEveryWriteWhereverItWaitsAndAfterReopening() {
    Engine expected = new MemoryEngine();
    for (int opening = 0; opening < 3; opening++) {
      try (Engine actual = RocksEngine.open(dir)) {
        for (int i = 0; i < 5000; i++) {
          Batch batch = batch(i == 2000 ? 20_000 : 1 + random.nextInt(4));
          actual.write(batch);
          expected.write(batch);

          Table table = random.nextInt(1000) == 0 ? Table.BODIES : Table.INDEX;
          byte[] from = key();
          byte[] to = {(byte) (from[0] + 1), (byte) random.nextInt()};
          assertThat(actual.get(table, from)).isEqualTo(expected.get(table, from));
          assertThat(scan(actual, table, from, to, 9))
              .isEqualTo(scan(expected, table, from, to, 9));
        }
        for (Table table : Table.values()) {
          byte[] end = {-1};
          assertThat(scan(actual, table, new byte[0], end, 100_000))
              .isEqualTo(scan(expected, table, new byte[0], end, 100_000));
        }
      }
    }
  }

  @Test
  @Timeout(60)
  void rewritingOneRowStillFlushesSoThatAReplayStaysShort() throws Exception {
    try (RocksIndex index = new RocksIndex(dir, true)) {
      RowBuffer.Row row = new RowBuffer.Row(Family.INDEX, key(), new byte[100]);
      for (long bytes = 0; bytes < RocksSettings.MEMTABLE_BYTES; bytes += row.bytes()) {
        index.write(List.of(row));
      }
      while (index.flushedTables() == 0) {
        Thread.sleep(10);
      }
      assertThat(index.flushedTables()).isEqualTo(1);
    }
  }

  private Batch batch(int rows) {
    Batch batch = new Batch();
    for (int i = 0; i < rows; i++) {
      Table table = List.of(Table.values()).get(random.nextInt(Table.values().length));
      batch.writes().add(new Batch.Write(table, key(), random.nextInt(3) == 0 ? null : key()));
    }
    return batch;
  }

  private byte[] key() {
    byte[] key = new byte[1 + random.nextInt(7)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (50 * random.nextInt(6));
    }
    return key;
  }

  private static List<String> scan(Engine engine, Table table, byte[] from, byte[] to, int limit) {
    List<String> rows = new ArrayList<>();
    engine.scan(
        table,
        from,
        to,
        (key, value) ->
            rows.add(FixedBytes.hex(key) + "=" + FixedBytes.hex(value)) && rows.size() < limit);
    return rows;
  }
}
