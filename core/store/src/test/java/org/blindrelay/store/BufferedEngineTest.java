package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.EngineContract.key;
import static org.blindrelay.store.EngineContract.value;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.store.Engine.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BufferedEngineTest {
  private final MemoryEngine disk = new MemoryEngine();
  private final Faulty faulty = new Faulty();
  private final Engine engine = new BufferedEngine(faulty);

  /** Counts rows. Its next call can fail, which unless it is for damage drops unsynced writes. */
  private final class Faulty extends ForwardingEngine {
    @Nullable StoreException next;
    int reads;
    int writes;

    Faulty() {
      super(disk);
    }

    private void mayFail() {
      StoreException failure = next;
      next = null;
      if (failure != null) {
        disk.crash(failure instanceof DamagedException ? disk.unsyncedBatches() : 0);
        throw failure;
      }
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      mayFail();
      reads++;
      return super.get(table, key);
    }

    @Override
    public void write(Batch batch) {
      mayFail();
      writes += batch.writes().size();
      super.write(batch);
    }
  }

  private static List<String> rows(Engine engine, Table table) {
    HexFormat hex = HexFormat.of();
    List<String> rows = new ArrayList<>();
    engine.scan(
        table, key(0), key(-1), (k, v) -> rows.add(hex.formatHex(k) + "=" + hex.formatHex(v)));
    return rows;
  }

  @Test
  void anEmptyRangeIsNotAskedAgainUntilItIsWrittenToOrARollbackRefillsIt() {
    byte[] key = new byte[40];
    Runnable missOften =
        () ->
            IntStream.range(0, 1000)
                .forEach(i -> assertThat(engine.get(Engine.Table.PRIVATE, key)).isNull());
    missOften.run();
    assertThat(faulty.reads).isLessThan(100);
    engine.write(new Batch().put(Engine.Table.PRIVATE, key, key));
    engine.sync();
    assertThat(engine.get(Engine.Table.PRIVATE, key)).isNotNull();
    engine.write(new Batch().delete(Engine.Table.PRIVATE, key));
    engine.scan(Engine.Table.PRIVATE, key, (any, value) -> true);
    missOften.run();
    engine.rollback();
    assertThat(engine.get(Engine.Table.PRIVATE, key)).isNotNull();
  }

  @Test
  void readsAgreeWithAPlainEngineThroughOverwritesDeletesAndFullBuffers() {
    Engine model = new MemoryEngine();
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      Table table = List.of(Table.values()).get(random.nextInt(3));
      byte[] key = key(random.nextInt(300));
      assertThat(engine.get(table, key)).isEqualTo(model.get(table, key));
      Batch batch = new Batch().put(table, key, value(step, random.nextInt(400)));
      batch.delete(table, key(random.nextInt(300)));
      engine.write(batch);
      model.write(batch);
      if (random.nextInt(5000) == 0) {
        assertThat(rows(engine, table)).isEqualTo(rows(model, table));
      }
    }
    engine.close();
    for (Table table : Table.values()) {
      assertThat(rows(disk, table)).isEqualTo(rows(model, table));
    }
  }

  @Test
  void aRowIsReadOnceAndWrittenOnce() {
    for (int i = 0; i < 100; i++) {
      assertThat(engine.get(INDEX, key(2))).isNull();
      engine.write(new Batch().put(INDEX, key(1), key(i)));
      assertThat(engine.get(INDEX, key(1))).isEqualTo(key(i));
    }
    engine.sync();
    assertThat(List.of(faulty.reads, faulty.writes)).containsExactly(1, 1);
    assertThat(disk.copy().get(INDEX, key(1))).isEqualTo(key(99));
  }

  @Test
  void aPrivateRowIsRememberedOnlyWhileItIsSmall() {
    for (int bytes : List.of(10, 20, 1000)) {
      engine.write(new Batch().put(Table.PRIVATE, key(1), value(1, bytes)));
      engine.sync();
      assertThat(engine.get(Table.PRIVATE, key(1))).isEqualTo(value(1, bytes));
      assertThat(engine.get(Table.PRIVATE, key(1))).isEqualTo(value(1, bytes));
    }
    assertThat(faulty.reads).isEqualTo(3);
  }

  @Test
  void aCrashKeepsAPrefixOfTheBatches() {
    for (int i = 0; i < 100; i++) {
      engine.write(new Batch().put(BODIES, key(i), value(i, 50_000)).put(INDEX, key(0), key(i)));
    }
    disk.crash(disk.unsyncedBatches() - 1);
    assertThat(rows(disk, BODIES)).isNotEmpty();
    assertThat(disk.get(INDEX, key(0))).isEqualTo(key(rows(disk, BODIES).size() - 1));
  }

  @Test
  void nothingOutlivesTheWritesThatAFailureDropped() {
    for (Runnable call : List.<Runnable>of(engine::sync, () -> engine.get(BODIES, key(9)))) {
      engine.write(new Batch().put(INDEX, key(1), key(1)));
      assertThat(rows(engine, INDEX)).hasSize(1);
      engine.write(new Batch().put(INDEX, key(2), key(2)));
      faulty.next = new StoreException("the disk is full");
      assertThatThrownBy(call::run).hasMessage("the disk is full");

      assertThat(engine.get(INDEX, key(1))).isNull();
      assertThat(engine.get(INDEX, key(2))).isNull();
      engine.sync();
      assertThat(rows(disk, INDEX)).isEmpty();
    }
  }

  @Test
  void aDamagedRowCostsNoWrite() {
    engine.write(new Batch().put(INDEX, key(1), key(1)));
    faulty.next = new DamagedException("rot", new IllegalStateException());
    assertThat(engine.getUnlessDamaged(BODIES, key(9))).isNull();
    engine.sync();
    assertThat(disk.get(INDEX, key(1))).isEqualTo(key(1));
  }
}
