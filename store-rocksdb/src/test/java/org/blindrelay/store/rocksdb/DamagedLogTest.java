package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever befalls its log, a store opens with a prefix of its batches, and knows what it lost. */
class DamagedLogTest {
  private static final int BATCHES = 200;

  /** With this value a batch takes 1 KiB of the log, so that damage can fall between batches. */
  private static final int VALUE_BYTES = 997;

  private static final int KIB = 1024;
  private static final int PAGE = 4 * KIB;

  @TempDir Path dir;

  private static byte[] key(int number) {
    return ByteBuffer.allocate(4).putInt(number).array();
  }

  private Path writeLog() throws IOException {
    try (Engine engine = RocksEngine.open(dir)) {
      IntStream.range(0, BATCHES)
          .forEach(i -> engine.write(new Batch().put(INDEX, key(i), new byte[VALUE_BYTES])));
      engine.sync();
    }
    assertThat(files(".log")).singleElement().matches(log -> log.toFile().length() == 200 * KIB);
    return files(".log").get(0);
  }

  private List<Path> files(String ending) throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    }
  }

  /** It grows when a flush has ended. */
  private long manifestBytes() throws IOException {
    return Files.size(dir.resolve(Files.readString(dir.resolve("CURRENT")).strip()));
  }

  private static List<Integer> present(Engine engine, Engine.Table table) {
    return IntStream.range(0, BATCHES)
        .filter(i -> engine.get(table, key(i)) != null)
        .boxed()
        .toList();
  }

  private void assertOpensWithFirst(int batches) {
    try (RocksEngine engine = RocksEngine.open(dir)) {
      assertThat(present(engine, INDEX)).isEqualTo(IntStream.range(0, batches).boxed().toList());
      assertThat(engine.lostRows()).isEqualTo(BATCHES - batches);
      engine.write(new Batch().put(INDEX, key(-1), key(1)));
      engine.sync();
    }
    try (RocksEngine engine = RocksEngine.open(dir)) {
      assertThat(present(engine, INDEX)).hasSize(batches);
      assertThat(engine.get(INDEX, key(-1))).isEqualTo(key(1));
      assertThat(engine.lostRows()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 199})
  void aFlippedBit(int batch) throws IOException {
    Path log = writeLog();
    byte[] bytes = Files.readAllBytes(log);
    bytes[batch * KIB + 500] ^= 1;
    Files.write(log, bytes);
    RocksEngine.open(dir).close(); // As a backup does, which must not use up the news.
    assertOpensWithFirst(batch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 20})
  void aPageThatWasNeverWritten(int page) throws IOException {
    Path log = writeLog();
    byte[] bytes = Files.readAllBytes(log);
    Arrays.fill(bytes, page * PAGE, (page + 1) * PAGE, (byte) 0);
    Files.write(log, bytes);
    assertOpensWithFirst(page * PAGE / KIB);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 64})
  void anOlderLogThatIsCutOffWhileTheNextIsWhole(int kept) throws IOException {
    Path log = writeLog();
    byte[] bytes = Files.readAllBytes(log);
    Files.write(log, Arrays.copyOf(bytes, kept * KIB));
    Files.write(dir.resolve("000900.log"), Arrays.copyOfRange(bytes, 64 * KIB, bytes.length));
    assertOpensWithFirst(kept == 64 ? BATCHES : kept);
  }

  @Test
  void aFlippedBitAfterTheBodiesHaveFilledTheirBuffer() throws Exception {
    try (Engine engine = RocksEngine.open(dir)) {
      long unflushed = manifestBytes();
      for (int i = 0; i < BATCHES; i++) {
        engine.write(
            new Batch().put(INDEX, key(i), key(i)).put(BODIES, key(i), new byte[256 * KIB]));
        engine.sync();
      }
      while (manifestBytes() == unflushed) {
        Thread.sleep(10);
      }
    }
    Path log = files(".log").get(0);
    byte[] bytes = Files.readAllBytes(log);
    bytes[500] ^= 1;
    Files.write(log, bytes);
    try (RocksEngine engine = RocksEngine.open(dir)) {
      int kept = present(engine, INDEX).size();
      assertThat(present(engine, BODIES))
          .isEqualTo(present(engine, INDEX))
          .isEqualTo(IntStream.range(0, kept).boxed().toList());
      assertThat(engine.lostRows()).isPositive().isEqualTo(2L * (BATCHES - kept));
    }
  }

  @Test
  void aSoundLogIsNeverTakenForADamagedOne() {
    Random random = new Random(1);
    int written = 0;
    for (int opening = 0; opening < 20; opening++) {
      try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
        assertThat(present(engine, INDEX)).hasSize(written);
        assertThat(engine.lostRows()).isZero();
        for (int step = random.nextInt(4); step > 0; step--) {
          switch (random.nextInt(3)) {
            case 0 -> engine.write(new Batch());
            case 1 -> engine.checkpoint(dir.resolve(opening + "-" + step));
            default -> engine.write(new Batch().put(INDEX, key(written++), key(0)));
          }
          engine.sync();
        }
      }
    }
    assertThat(written).isPositive();
  }
}
