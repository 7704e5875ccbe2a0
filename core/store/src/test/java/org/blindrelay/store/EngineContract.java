package org.blindrelay.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.store.Engine.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every engine on a disk must do. */
public abstract class EngineContract {
  private static final byte[] FIRST = {0};
  private static final byte[] LAST = {-1, -1, -1, -1, -1};

  @TempDir protected Path dir;

  protected abstract Engine open(Path folder);

  protected static byte[] key(int number) {
    return ByteBuffer.allocate(4).putInt(number).array();
  }

  protected static byte[] value(int seed, int length) {
    byte[] value = new byte[length];
    new Random(seed).nextBytes(value);
    return value;
  }

  private static List<String> rows(Engine engine, Table table, byte[] from, byte[] to) {
    HexFormat hex = HexFormat.of();
    List<String> rows = new ArrayList<>();
    engine.scan(table, from, to, (k, v) -> rows.add(hex.formatHex(k) + "=" + hex.formatHex(v)));
    return rows;
  }

  @Test
  public void aSoundTableIsInOrderAndKeepsItsRowsWhenItIsIndexedAgain() {
    try (Engine engine = open(dir)) {
      for (Table table : Table.values()) {
        engine.write(new Batch().put(table, key(2), key(20)).put(table, key(1), key(10)));
        engine.sync();
        List<String> before = rows(engine, table, FIRST, LAST);
        assertThat(engine.isInOrder(table)).isTrue();

        engine.reindex(table);
        engine.sync();

        assertThat(rows(engine, table, FIRST, LAST)).hasSize(2).isEqualTo(before);
      }
    }
  }

  @Test
  public void agreesWithTheMemoryEngineAcrossReopening() {
    Random random = new Random(1);
    Engine model = new MemoryEngine();
    for (int round = 0; round < 4; round++) {
      try (Engine engine = open(dir)) {
        for (int step = 0; step < 200; step++) {
          Table table = List.of(INDEX, BODIES, PRIVATE).get(random.nextInt(3));
          byte[] key = value(random.nextInt(60), 1 + random.nextInt(3));
          assertThat(engine.get(table, key)).isEqualTo(model.get(table, key));
          Batch batch = new Batch().put(table, key, value(step, random.nextInt(4) * 150));
          batch.delete(table, value(random.nextInt(60), 1 + random.nextInt(3)));
          engine.write(batch);
          model.write(batch);
          assertThat(rows(engine, table, key, LAST)).isEqualTo(rows(model, table, key, LAST));
        }
        engine.sync();
      }
    }
  }

  @Test
  public void aLongBatchTakesEffectInOrder() {
    Random random = new Random(1);
    Engine model = new MemoryEngine();
    Batch batch = new Batch();
    for (int i = 0; i < 2000; i++) {
      byte[] key = key(random.nextInt(100));
      switch (random.nextInt(50)) {
        case 0 -> batch.delete(INDEX, key);
        case 1 -> batch.put(BODIES, key, key(i));
        default -> batch.put(INDEX, key, value(i, i % 3));
      }
    }
    model.write(batch);
    try (Engine engine = open(dir)) {
      engine.write(batch);
      for (Table table : Table.values()) {
        assertThat(rows(engine, table, FIRST, LAST)).isEqualTo(rows(model, table, FIRST, LAST));
      }
    }
  }

  @Test
  public void aScanExcludesItsEndStopsWhenToldAndMayNest() {
    try (Engine engine = open(dir)) {
      IntStream.range(0, 9).forEach(i -> engine.write(new Batch().put(INDEX, key(i), key(i))));
      List<Integer> sizes = new ArrayList<>();
      engine.scan(
          INDEX,
          key(2),
          key(8),
          (key, value) -> sizes.add(rows(engine, INDEX, key, key(8)).size()) && sizes.size() < 3);
      assertThat(sizes).containsExactly(6, 5, 4);
    }
  }

  /** For the engines of devices. */
  public void aRollbackDropsWhatIsUnsyncedForGood() {
    try (Engine engine = open(dir)) {
      for (int i = 1; i <= 4; i++) {
        engine.write(new Batch().put(INDEX, key(i), key(i)));
        if (i % 2 == 0) {
          engine.rollback();
        } else {
          engine.sync();
        }
      }
    }
    try (Engine engine = open(dir)) {
      for (int i = 1; i <= 4; i++) {
        assertThat(engine.get(INDEX, key(i))).isEqualTo(i % 2 == 0 ? null : key(i));
      }
    }
  }

  @Test
  public void keepsLargeValues() {
    try (Engine engine = open(dir)) {
      engine.write(
          new Batch()
              .put(BODIES, FIRST, value(1, 256 << 10))
              .put(PRIVATE, FIRST, value(2, 20 << 20)));
      engine.sync();
    }
    try (Engine engine = open(dir)) {
      assertThat(engine.get(BODIES, FIRST)).isEqualTo(value(1, 256 << 10));
      assertThat(engine.get(PRIVATE, FIRST)).isEqualTo(value(2, 20 << 20));
      assertThat(engine.hasRoom()).isTrue();
    }
  }

  @Test
  public void severalThreadsMayWriteAndSync() {
    try (Engine engine = open(dir)) {
      List<CompletableFuture<Void>> writers = new ArrayList<>();
      for (int first : new int[] {0, 50, 100, 150}) {
        Runnable writer =
            () -> {
              for (int i = first; i < first + 50; i++) {
                engine.write(new Batch().put(INDEX, key(i), key(i)));
                engine.sync();
              }
            };
        writers.add(CompletableFuture.runAsync(writer, task -> new Thread(task).start()));
      }
      writers.forEach(CompletableFuture::join);
      assertThat(rows(engine, INDEX, FIRST, LAST)).hasSize(200);
    }
  }

  @Test
  public void refusesASecondOpeningAndUseAfterClosing() {
    open(dir).close();
    Engine engine = open(dir);
    assertThatThrownBy(() -> open(dir)).isInstanceOf(StoreException.class);
    engine.close();
    assertThatThrownBy(() -> engine.get(INDEX, FIRST)).hasMessageContaining("closed");
  }

  @Test
  public void aKillKeepsWhatWasSyncedAndAPrefixOfTheRestAndLeavesNoLibraryBehind(
      @TempDir Path temporary) throws IOException, InterruptedException {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path"),
                EngineContract.class.getName(),
                getClass().getName(),
                dir.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    int synced = 0;
    try (BufferedReader out =
        new BufferedReader(new InputStreamReader(writer.getInputStream(), UTF_8))) {
      while (synced < 3000) {
        synced = Integer.parseInt(out.readLine());
      }
      assertThatThrownBy(() -> open(dir)).isInstanceOf(StoreException.class);
    } finally {
      writer.destroyForcibly().waitFor();
    }
    try (Engine engine = open(dir);
        Stream<Path> leftovers = Files.list(temporary)) {
      int kept = ByteBuffer.wrap(engine.get(INDEX, FIRST)).getInt();
      assertThat(kept).isGreaterThanOrEqualTo(synced);
      for (int i = 1; i <= kept; i++) {
        assertThat(engine.get(BODIES, key(i))).isEqualTo(value(i, 500));
      }
      assertThat(engine.get(BODIES, key(kept + 1))).isNull();
      assertThat(leftovers).isEmpty();
    }
  }

  /** The process that is killed: writes numbered batches, and prints each number that it syncs. */
  public static void main(String[] args) throws ReflectiveOperationException {
    EngineContract test =
        Class.forName(args[0]).asSubclass(EngineContract.class).getConstructor().newInstance();
    Engine engine = test.open(Path.of(args[1]));
    for (int i = 1; !System.out.checkError(); i++) {
      engine.write(new Batch().put(BODIES, key(i), value(i, 500)).put(INDEX, FIRST, key(i)));
      if (i % 37 == 0) {
        engine.sync();
        System.out.println(i);
      }
    }
  }
}
