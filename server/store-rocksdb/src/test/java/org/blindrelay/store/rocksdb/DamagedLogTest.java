package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.rocksdb.FaultyDisk.PAGE;
import static org.blindrelay.store.rocksdb.FaultyDisk.files;
import static org.blindrelay.store.rocksdb.FaultyDisk.flipABit;
import static org.blindrelay.store.rocksdb.Numbered.BODY_BYTES;
import static org.blindrelay.store.rocksdb.Numbered.batch;
import static org.blindrelay.store.rocksdb.Numbered.bodies;
import static org.blindrelay.store.rocksdb.Numbered.damaged;
import static org.blindrelay.store.rocksdb.Numbered.put;
import static org.blindrelay.store.rocksdb.Numbered.range;
import static org.blindrelay.store.rocksdb.Numbered.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever befalls its log, a store opens with a prefix of its batches, and knows what it lost. */
class DamagedLogTest {
  private static final int BATCHES = 200;

  @TempDir Path dir;
  private final FaultyDisk disk = new FaultyDisk();
  private int batchBytes;

  private Path writeLog() throws IOException {
    try (Engine engine = RocksEngine.open(dir)) {
      put(engine, 0, BATCHES);
    }
    Path log = files(dir, ".segment").get(0);
    batchBytes = (int) (Files.size(log) / BATCHES);
    return log;
  }

  private void assertOpensWithFirst(int batches, int of) {
    try (RocksEngine engine = disk.engine(dir, 1 << 20)) {
      assertThat(rows(engine)).isEqualTo(bodies(engine)).isEqualTo(range(0, batches));
      assertThat(engine.lostRows()).isEqualTo(2L * (of - batches));
      put(engine, batches, batches + 1);
    }
    try (RocksEngine engine = RocksEngine.open(dir)) {
      assertThat(rows(engine)).isEqualTo(bodies(engine)).isEqualTo(range(0, batches + 1));
      assertThat(engine.lostRows()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 199})
  void aFlippedBitAmongRows(int batch) throws IOException {
    flipABit(writeLog(), (batch + 1L) * batchBytes - 70);
    RocksEngine.open(dir).close(); // As a backup does, which must not use up the news.
    assertOpensWithFirst(batch, BATCHES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void aFlippedBitInAHeader(int at) throws IOException {
    flipABit(writeLog(), 5L * batchBytes + at);
    assertOpensWithFirst(5, BATCHES);
  }

  @Test
  void aFlippedBitInAnFsyncedBodyCostsThatBodyAlone() throws IOException {
    flipABit(writeLog(), 3L * batchBytes + 500);
    try (RocksEngine engine = RocksEngine.open(dir)) {
      assertThat(engine.lostRows()).isZero();
      assertThat(damaged(engine)).containsExactly(3);
      put(engine, 3, 4);
      assertThat(bodies(engine)).isEqualTo(range(0, BATCHES));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 20})
  void aPageOfZeros(int page) throws IOException {
    Path log = writeLog();
    byte[] bytes = Files.readAllBytes(log);
    Arrays.fill(bytes, page * PAGE, (page + 1) * PAGE, (byte) 0);
    Files.write(log, bytes);
    assertOpensWithFirst(page * PAGE / batchBytes, BATCHES);
  }

  @Test
  void aBadSector() throws IOException {
    disk.badFile = writeLog();
    disk.badOffset = 20 * PAGE;
    assertOpensWithFirst(20 * PAGE / batchBytes, BATCHES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, BATCHES})
  void anOlderSegmentThatIsCutOffWhileTheNextIsWhole(int kept) throws IOException {
    Path log = writeLog();
    try (Engine engine = RocksEngine.open(dir)) {
      put(engine, BATCHES, BATCHES + 10);
    }
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), kept * batchBytes));
    assertOpensWithFirst(kept == BATCHES ? BATCHES + 10 : kept, BATCHES + 10);
  }

  @Test
  void damageAfterAFlushKeepsAllThatTheIndexHolds() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir)) {
      put(engine, 0, 50);
      engine.releaseRoom();
      put(engine, 50, BATCHES);
    }
    List<Path> logs = files(dir, ".segment");
    flipABit(logs.get(logs.size() - 1), 0);
    assertOpensWithFirst(50, BATCHES);
  }

  @Test
  void aSoundLogIsNeverTakenForADamagedOne() {
    Random random = new Random(1);
    int written = 0;
    for (int opening = 0; opening < 20; opening++) {
      try (RocksEngine engine = disk.engine(dir.resolve("data"), 3 * BODY_BYTES)) {
        assertThat(bodies(engine)).hasSize(written);
        assertThat(engine.lostRows()).isZero();
        for (int step = random.nextInt(6); step > 0; step--) {
          switch (random.nextInt(6)) {
            case 0 -> engine.write(new Batch());
            case 1 -> engine.checkpoint(dir.resolve(opening + "-" + step));
            case 2 -> engine.releaseRoom();
            default -> engine.write(batch(written++));
          }
          engine.sync();
        }
      }
    }
    assertThat(written).isPositive();
  }
}
