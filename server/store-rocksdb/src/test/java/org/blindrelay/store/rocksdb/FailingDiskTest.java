package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.rocksdb.FaultyDisk.PAGE;
import static org.blindrelay.store.rocksdb.FaultyDisk.files;
import static org.blindrelay.store.rocksdb.Numbered.BODY_BYTES;
import static org.blindrelay.store.rocksdb.Numbered.batch;
import static org.blindrelay.store.rocksdb.Numbered.bodies;
import static org.blindrelay.store.rocksdb.Numbered.damaged;
import static org.blindrelay.store.rocksdb.Numbered.deleteBodies;
import static org.blindrelay.store.rocksdb.Numbered.key;
import static org.blindrelay.store.rocksdb.Numbered.put;
import static org.blindrelay.store.rocksdb.Numbered.range;
import static org.blindrelay.store.rocksdb.Numbered.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power cuts, failed fsyncs, a full disk and bad sectors, while a store is open. */
class FailingDiskTest {
  private static final int SMALL_SEGMENT = 8 * BODY_BYTES;
  private static final int LARGE_SEGMENT = 1 << 30;

  @TempDir Path dir;
  private final FaultyDisk disk = new FaultyDisk();

  @Test
  void aGroupOfBatchesTakesOneFsync() {
    try (Engine engine = disk.engine(dir, LARGE_SEGMENT)) {
      put(engine, 0, 100);
      engine.sync();
      assertThat(disk.syncs).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anFsyncFailsOnceThePathLeadsElsewhere(boolean toAnotherStore) throws IOException {
    Path data = dir.resolve("data");
    RocksEngine.open(dir.resolve("late")).close();
    try (Engine engine = RocksEngine.open(data)) {
      put(engine, 0, 1);
      Files.move(data, dir.resolve("hidden"));
      if (toAnotherStore) {
        Files.move(dir.resolve("late"), data);
      }
      engine.write(batch(1));

      assertThatThrownBy(engine::sync).hasMessageContaining("no longer leads to the store");
      assertThatThrownBy(() -> engine.write(batch(2))).isInstanceOf(StoreException.class);
    }
  }

  /** Each batch also deletes a body, so that the power may fail in the middle of any upkeep. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPowerCutKeepsWhatWasSyncedAndAPrefixOfTheRest(int seed) throws IOException {
    Random random = new Random(seed);
    int synced = 0;
    int cuts = 0;
    for (int kept = 0; kept < Numbered.MAX; cuts++) {
      disk.stepsLeft = Integer.MAX_VALUE;
      try (RocksEngine engine = disk.engine(dir, SMALL_SEGMENT)) {
        kept = rows(engine).size();
        int end = kept;
        assertThat(kept).isGreaterThanOrEqualTo(synced);
        assertThat(rows(engine)).isEqualTo(range(0, kept));
        assertThat(bodies(engine))
            .isEqualTo(range(0, kept).stream().filter(i -> i % 2 == 1 || i + 9 >= end).toList());
        assertThat(engine.lostRows()).isZero();
        synced = kept;
        disk.stepsLeft = random.nextInt(40);
        try {
          for (int i = kept; i < Numbered.MAX; i++) {
            engine.write(i % 2 == 1 ? batch(i).delete(BODIES, key(i - 9)) : batch(i));
            if (random.nextInt(30) == 0) {
              engine.releaseRoom();
            } else if (random.nextInt(4) == 0) {
              engine.sync();
              synced = i + 1;
            }
          }
        } catch (StoreException cut) {
          assertThat(disk.stepsLeft).isZero();
        }
      }
      disk.loseUnsynced(random);
    }
    assertThat(cuts).isGreaterThan(5);
  }

  @Test
  void theIndexIsNeverFlushedAheadOfTheLog() {
    try (RocksEngine engine = disk.engine(dir, LARGE_SEGMENT)) {
      put(engine, 0, 5);
      engine.write(batch(5));
      disk.stepsLeft = 0;
      assertThatThrownBy(engine::releaseRoom).isInstanceOf(StoreException.class);
    }
    try (Engine engine = RocksEngine.open(dir)) {
      assertThat(rows(engine)).isEqualTo(bodies(engine)).isEqualTo(range(0, 5));
    }
  }

  @Test
  void whatOutlivesAFailedFsyncIsWrittenAgainBeforeItIsShown() throws IOException {
    try (Engine engine = disk.engine(dir, LARGE_SEGMENT)) {
      put(engine, 0, 5);
      disk.stepsLeft = 1;
      assertThatThrownBy(() -> put(engine, 5, 10)).isInstanceOf(StoreException.class);
      disk.stepsLeft = Integer.MAX_VALUE;
      assertThatThrownBy(engine::sync).isInstanceOf(StoreException.class);
      assertThatThrownBy(() -> engine.write(batch(10))).isInstanceOf(StoreException.class);
    }
    disk.freeBytes = 0;
    assertThatThrownBy(() -> disk.engine(dir, LARGE_SEGMENT)).hasMessageContaining("No space");
    disk.freeBytes = Long.MAX_VALUE;
    disk.engine(dir, LARGE_SEGMENT).close();
    disk.loseUnsynced(new Random(1));
    try (Engine engine = RocksEngine.open(dir)) {
      assertThat(bodies(engine)).isEqualTo(range(0, 10));
    }
  }

  @Test
  void aFullDiskLosesNothingThatWasSynced() {
    try (Engine engine = disk.engine(dir, LARGE_SEGMENT)) {
      put(engine, 0, 5);
      disk.freeBytes = 3 * BODY_BYTES;
      assertThatThrownBy(() -> put(engine, 5, 10))
          .isInstanceOf(StoreException.class)
          .hasMessageContainingAll("No space left", "check that its disk has room");
    }
    disk.freeBytes = Long.MAX_VALUE;
    try (RocksEngine engine = disk.engine(dir, LARGE_SEGMENT)) {
      assertThat(rows(engine)).isEqualTo(bodies(engine)).isEqualTo(range(0, 7));
      assertThat(engine.lostRows()).isZero();
      put(engine, 7, 10);
      assertThat(bodies(engine)).isEqualTo(range(0, 10));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".packed"})
  void aBadSectorDamagesOnlyItsBodiesAndIsThenLeftBehind(String kind) throws IOException {
    try (RocksEngine engine = disk.engine(dir, LARGE_SEGMENT)) {
      put(engine, 0, 200);
      if (kind.equals(".packed")) {
        deleteBodies(engine, IntStream.range(150, 200));
        engine.releaseRoom();
        put(engine, 150, 200);
      }
      disk.badFile = files(dir, kind).get(0);
      disk.badOffset = 20 * PAGE;
      List<Integer> damaged = damaged(engine);
      assertThat(damaged).hasSizeBetween(2, 3);

      damaged.forEach(i -> put(engine, i, i + 1));
      assertThat(bodies(engine)).isEqualTo(range(0, 200));
      engine.releaseRoom();
      assertThat(disk.badFile).doesNotExist();
      assertThat(bodies(engine)).isEqualTo(range(0, 200));
    }
  }

  @Test
  void aSegmentThatIsGoneDamagesOnlyItsBodies() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir)) {
      put(engine, 0, 3);
      engine.releaseRoom();
      put(engine, 3, 6);
    }
    Files.delete(files(dir, ".segment", ".packed").get(0));
    try (Engine engine = RocksEngine.open(dir)) {
      assertThat(damaged(engine)).isEqualTo(range(0, 3));
      assertThat(rows(engine)).isEqualTo(range(0, 6));
    }
  }
}
