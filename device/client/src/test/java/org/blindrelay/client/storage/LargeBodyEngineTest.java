package org.blindrelay.client.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBodyEngineTest {
  private static final int BODY_BYTES = 256 << 10;

  /** Enough for three files. */
  private static final int COUNT = 72;

  @TempDir Path dir;
  @TempDir Path crashes;
  private final MemoryEngine rows = new MemoryEngine();

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }

  private static byte[] body(int number) {
    byte[] body = new byte[BODY_BYTES];
    new Random(number).nextBytes(body);
    return body;
  }

  private static Batch putting(int number) {
    return new Batch().put(BODIES, key(number), body(number));
  }

  private Engine filled(Engine beneath) {
    Engine engine = new LargeBodyEngine(beneath, dir, false);
    for (int i = 0; i < COUNT; i++) {
      engine.write(putting(i));
    }
    engine.sync();
    return engine;
  }

  private static long fileBytes(Path folder) {
    return Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private static void assertHoldsOnly(Engine engine, Path folder, IntPredicate kept) {
    long bytes = 0;
    for (int i = 0; i < COUNT; i++) {
      assertThat(Arrays.equals(engine.get(BODIES, key(i)), kept.test(i) ? body(i) : null)).isTrue();
      bytes += kept.test(i) ? BODY_BYTES : 0;
    }
    assertThat(fileBytes(folder)).isEqualTo(bytes);
  }

  @Test
  void largeBodiesAreWrittenOnceBesideSmallOnesAndThoseOfAnOlderStore() {
    rows.write(putting(100));
    filled(rows).write(new Batch().put(BODIES, key(101), new byte[50_000]));
    Engine reopened = new LargeBodyEngine(rows, dir, false);
    assertHoldsOnly(reopened, dir, i -> true);
    assertThat(rows.get(BODIES, key(0))).hasSizeLessThan(20);
    List<Integer> lengths = new ArrayList<>();
    reopened.scan(BODIES, key(COUNT - 1), key(127), (key, value) -> lengths.add(value.length));
    assertThat(lengths).containsExactly(BODY_BYTES, BODY_BYTES, 50_000);
  }

  @Test
  void aCrashAnywhereInAShrinkLosesNothingAndLeavesNothingDeleted() {
    IntPredicate kept = i -> i >= 32 && i % 2 == 0;
    List<MemoryEngine> disks = new ArrayList<>();
    boolean[] watching = {false};
    Engine engine =
        filled(
            new ForwardingEngine(rows) {
              @Override
              public void sync() {
                crash();
                super.sync();
                crash();
              }

              private void crash() {
                if (watching[0]) {
                  copyFiles(crashes.resolve("at-" + disks.size()));
                  disks.add(rows.copy());
                }
              }
            });
    for (int i = 0; i < COUNT; i++) {
      engine.write(kept.test(i) ? new Batch() : new Batch().delete(BODIES, key(i)));
    }
    engine.sync();
    watching[0] = true;
    engine.shrink();
    assertHoldsOnly(engine, dir, kept);
    assertThat(new LargeBodyEngine(rows, dir, false).isUntidy()).isFalse();

    assertThat(disks).hasSize(8);
    for (int at = 0; at < disks.size(); at++) {
      Path folder = crashes.resolve("at-" + at);
      LargeBodyEngine reopened = new LargeBodyEngine(disks.get(at), folder, false);
      assertThat(reopened.isUntidy()).isTrue();
      reopened.shrink();
      assertHoldsOnly(reopened, folder, kept);
    }
  }

  @Test
  void rewritingNeedsRoomForOneFile() {
    long[] most = {0};
    filled(rows);
    Engine watched =
        new ForwardingEngine(rows) {
          @Override
          public void sync() {
            most[0] = Math.max(most[0], fileBytes(dir));
            super.sync();
          }
        };
    LargeBodyEngine engine = new LargeBodyEngine(watched, dir, false);
    engine.rewriteFiles((key, body) -> body(key[0] + 1));
    engine.rewriteFiles((key, body) -> Arrays.equals(body, body(key[0] + 1)) ? body(key[0]) : key);
    assertHoldsOnly(engine, dir, i -> true);
    assertThat(most[0]).isEqualTo((long) COUNT * BODY_BYTES + (8 << 20));
  }

  private void copyFiles(Path to) {
    try {
      Files.createDirectory(to);
      for (File file : dir.toFile().listFiles()) {
        Files.copy(file.toPath(), to.resolve(file.getName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aTornTailIsPassedOverAndCutOffLater() throws IOException {
    filled(rows).write(putting(100));
    rows.crash(0);
    truncateBy("bodies.3", 1000);
    Engine engine = new LargeBodyEngine(rows, dir, false);
    engine.write(putting(0));
    assertThat(engine.get(BODIES, key(100))).isNull();
    assertThat(engine.get(BODIES, key(0))).isEqualTo(body(0));
    engine.shrink();
    assertHoldsOnly(engine, dir, i -> true);
  }

  private void truncateBy(String name, int bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(dir.resolve(name).toFile(), "rw")) {
      file.setLength(file.length() - bytes);
    }
  }

  @Test
  void aLostOrShortFileCostsOnlyItsOwnBodies() throws IOException {
    Engine engine = filled(rows);
    Files.delete(dir.resolve("bodies.1"));
    truncateBy("bodies.3", 1);
    engine.shrink();
    for (int i = 0; i < COUNT; i++) {
      byte[] expected = i < 32 || i == COUNT - 1 ? new byte[0] : body(i);
      assertThat(Arrays.equals(engine.get(BODIES, key(i)), expected)).isTrue();
    }
  }

  @Test
  void aFileThatWillNotOpenIsNoDamageAndTakesNoPartOfABatch() throws IOException {
    Engine engine = filled(rows);
    Files.move(dir.resolve("bodies.3"), crashes.resolve("away"));
    Files.createDirectory(dir.resolve("bodies.3"));
    Batch batch = putting(100).delete(BODIES, key(0));
    assertThatThrownBy(() -> engine.write(batch)).isExactlyInstanceOf(StoreException.class);
    assertThatThrownBy(() -> engine.get(BODIES, key(COUNT - 1)))
        .isExactlyInstanceOf(StoreException.class);
    Files.delete(dir.resolve("bodies.3"));
    Files.move(crashes.resolve("away"), dir.resolve("bodies.3"));
    assertThat(engine.get(BODIES, key(100))).isNull();
    assertHoldsOnly(engine, dir, i -> true);
  }

  @Test
  void aReadThatFailsOnceCostsNoBodyEvenWhileItsFileIsEmptied() throws IOException {
    filled(rows);
    boolean[] fails = {true};
    BodyFiles files =
        new BodyFiles(dir, false) {
          @Override
          RandomAccessFile openToRead(Path path) throws IOException {
            return new RandomAccessFile(path.toFile(), "r") {
              @Override
              public int read(byte[] into, int at, int length) throws IOException {
                if (fails[0]) {
                  fails[0] = false;
                  throw new IOException("Input/output error");
                }
                return super.read(into, at, length);
              }
            };
          }
        };
    LargeBodyEngine engine = new LargeBodyEngine(rows, dir, files);
    assertThatThrownBy(() -> engine.get(BODIES, key(1))).isInstanceOf(DamagedException.class);
    int deleted = engine.get(BODIES, key(0)).length;
    engine.write(new Batch().delete(BODIES, key(0)));
    fails[0] = true;
    engine.shrink();
    assertThat(fails[0]).isFalse();
    assertThat(Files.readAllBytes(dir.resolve("bodies.1"))).startsWith(new byte[deleted]);
    assertThat(engine.isUntidy()).isTrue();
    engine.shrink();
    assertHoldsOnly(engine, dir, i -> i > 0);
    fails[0] = true;
    assertThatThrownBy(() -> engine.rewriteFiles((key, body) -> body))
        .hasMessageContaining("Input/output error");
  }

  @Test
  void aDeletedBodyIsOverwritten() throws IOException {
    Engine engine = new LargeBodyEngine(rows, dir, false);
    engine.write(putting(0));
    Path sameBlocks = Files.createLink(crashes.resolve("link"), dir.resolve("bodies.1"));
    engine.write(new Batch().delete(BODIES, key(0)));
    engine.shrink();
    assertThat(dir).isEmptyDirectory();
    assertThat(Files.readString(sameBlocks, ISO_8859_1).chars().sum()).isZero();
  }

  @Test
  void anInterruptedThreadStillWritesAndStaysInterrupted() {
    Engine engine = new LargeBodyEngine(rows, dir, true);
    Thread.currentThread().interrupt();
    engine.write(putting(0));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(engine.get(BODIES, key(0))).isEqualTo(body(0));
  }
}
