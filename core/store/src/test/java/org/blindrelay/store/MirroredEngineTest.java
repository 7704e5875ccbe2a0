package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.store.Engine.Table;
import org.junit.jupiter.api.Test;

class MirroredEngineTest {
  private static final byte[] END = {(byte) 0xff};

  private static byte[] key(Random random) {
    return new byte[] {
      (byte) random.nextInt(4), (byte) random.nextInt(256), 0, (byte) random.nextInt(2)
    };
  }

  private static Batch writes(Random random) {
    Batch batch = new Batch();
    for (int i = 0; i < 600; i++) {
      byte[] value = random.nextInt(4) == 0 ? null : new byte[] {(byte) i, (byte) (i >> 8)};
      batch
          .writes()
          .add(new Batch.Write(random.nextBoolean() ? INDEX : PRIVATE, key(random), value));
    }
    return batch;
  }

  private static List<String> scan(Engine engine, Table table, byte[] from, byte[] to, int limit) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    engine.scan(
        table,
        from,
        to,
        (k, v) -> rows.add(hex.formatHex(k) + hex.formatHex(v)) && rows.size() < limit);
    return rows;
  }

  private static void assertReadsAlike(Engine engine, Engine model, Table table, Random random) {
    for (int i = 0; i < 30; i++) {
      byte[] from = i == 0 ? new byte[1] : key(random);
      byte[] to = i == 0 ? END : Keys.after(new byte[] {(byte) (from[0] + random.nextInt(2))});
      int limit = i == 0 ? 1000 : 1 + random.nextInt(100);
      assertThat(scan(engine, table, from, to, limit))
          .isEqualTo(scan(model, table, from, to, limit));
      assertThat(engine.get(table, from)).isEqualTo(model.get(table, from));
    }
  }

  @Test
  void itReadsAsAPlainEngineBeforeAndAfterOlderRowsAreMirroredAndWhenABitOfTheIndexFlips() {
    IntStream.range(0, 200).forEach(seed -> voyage(new Random(seed)));
  }

  @Test
  void olderRowsGetNoMirrorsWhileThereIsNoRoomToSpare() {
    MemoryEngine disk = new MemoryEngine();
    disk.write(writes(new Random(1)));
    List<String> before = scan(disk, INDEX, new byte[1], END, 1000);

    new MirroredEngine(disk).fill(() -> false);

    assertThat(scan(disk, INDEX, new byte[1], END, 1000)).isEqualTo(before);
  }

  private static void voyage(Random random) {
    MemoryEngine model = new MemoryEngine();
    MemoryEngine disk = new MemoryEngine();
    MirroredEngine engine = new MirroredEngine(disk);
    for (Engine written : List.of(disk, engine)) {
      Batch batch = writes(random);
      written.write(batch);
      model.write(batch);
    }
    List.of(INDEX, PRIVATE).forEach(table -> assertReadsAlike(engine, model, table, random));
    engine.fill(() -> true);
    List.of(INDEX, PRIVATE).forEach(table -> assertReadsAlike(engine, model, table, random));

    List<Batch.Write> rows = new ArrayList<>();
    disk.scan(
        INDEX, new byte[1], END, (k, v) -> k.length < 4 || rows.add(new Batch.Write(INDEX, k, v)));
    Batch.Write row = rows.get(random.nextInt(rows.size()));
    byte[] key = row.key().clone();
    byte[] value = row.value().clone();
    byte[] rotten = random.nextBoolean() ? key : value;
    rotten[rotten == key ? key.length - 2 : 0] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    disk.write(new Batch().delete(INDEX, row.key()).put(INDEX, key, value));
    List.of(INDEX, PRIVATE).forEach(table -> assertReadsAlike(engine, model, table, random));
  }
}
