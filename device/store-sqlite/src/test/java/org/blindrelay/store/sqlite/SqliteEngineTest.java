package org.blindrelay.store.sqlite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.EngineContract;
import org.blindrelay.store.MirroredEngine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Test;

public class SqliteEngineTest extends EngineContract {
  private static final int ABC = 0x41424300;

  @Override
  protected SqliteEngine open(Path folder) {
    return SqliteEngine.open(folder.resolve("store"), true);
  }

  /** Seven rows, of which one has a key that has become greater than all the others. */
  private Engine withARottenKey(Engine.Table table, int which) throws IOException {
    Path folder = Files.createDirectory(dir.resolve(table.name()));
    try (Engine engine = open(folder)) {
      IntStream.range(0, 7)
          .forEach(i -> engine.write(new Batch().put(table, key(ABC + i), key(i))));
    }
    byte[] file = Files.readAllBytes(folder.resolve("store"));
    file[new String(file, ISO_8859_1).lastIndexOf(new String(key(ABC + which), ISO_8859_1))] ^= 2;
    Files.write(folder.resolve("store"), file);
    return open(folder);
  }

  @Test
  void aRowWithARottenKeyIsNeitherReadNorDeletedInPlaceOfAnother() throws IOException {
    for (Engine.Table table : Engine.Table.values()) {
      try (Engine engine = withARottenKey(table, 1)) {
        assertThat(engine.get(table, key(ABC + 3))).isNotEqualTo(key(1));
        engine.write(new Batch().delete(table, key(ABC + 3)));

        engine.reindex(table);
        List<byte[]> values = new ArrayList<>();
        engine.scan(table, key(0), key(-1), (key, value) -> values.add(value));
        assertThat(values).contains(key(1));
      }
    }
  }

  @Test
  void whatARottenKeyHidOrDoubledIsFoundOnceItsTableIsIndexedAgain() throws IOException {
    for (Engine.Table table : Engine.Table.values()) {
      try (Engine engine = withARottenKey(table, 3)) {
        assertThat(engine.get(table, key(ABC + 5))).isNull();
        engine.write(new Batch().put(table, key(ABC + 6), key(60)));
        assertThat(engine.isInOrder(table)).isFalse();

        engine.reindex(table);

        assertThat(engine.isInOrder(table)).isTrue();
        assertThat(engine.get(table, key(ABC + 5))).isEqualTo(key(5));
        assertThat(engine.get(table, key(ABC + 6)))
            .isEqualTo(table == INDEX ? new byte[0] : key(60));
      }
    }
  }

  @Test
  void aWriteToTheKeyThatAnotherHasRottedIntoLeavesThatRowAlone() throws IOException {
    byte[] rotten = key((ABC + 6) ^ (2 << 24));
    for (Engine.Table table : List.of(BODIES, Engine.Table.PRIVATE)) {
      try (Engine engine = withARottenKey(table, 6)) {
        Batch put = new Batch().put(table, key(1), key(1)).put(table, rotten, key(60));
        for (Batch batch : List.of(put, new Batch().delete(table, rotten))) {
          assertThatThrownBy(() -> engine.write(batch)).hasMessageContaining("device salvage");
        }

        engine.reindex(table);
        assertThat(engine.get(table, key(ABC + 6))).isEqualTo(key(6));
        assertThat(engine.get(table, key(1))).isNull();
      }
    }
  }

  @Test
  void aScanThatARottenKeyHasMisledGivesNoRowFromBeforeItsStart() throws IOException {
    for (Engine.Table table : Engine.Table.values()) {
      try (Engine engine = new MirroredEngine(withARottenKey(table, 3))) {
        List<byte[]> keys = new ArrayList<>();
        assertThatThrownBy(() -> engine.scanKeys(table, key(ABC + 6), key(ABC << 1), keys::add))
            .hasMessageContaining("device salvage");
        assertThat(keys).doesNotContain(key(ABC + 4), key(ABC + 5));
      }
    }
  }

  @Test
  void aFullDiskDropsOnlyUnsyncedWritesAndTheEngineWorksOnceThereIsRoom() throws SQLException {
    Batch large = new Batch().put(INDEX, key(3), key(3)).put(BODIES, key(3), value(3, 1 << 20));
    try (SqliteEngine engine = open(dir)) {
      engine.write(new Batch().put(INDEX, key(1), key(1)));
      engine.sync();
      engine.limitPages(20);
      engine.write(new Batch().put(INDEX, key(2), key(2)));
      assertThatThrownBy(() -> engine.write(large)).hasMessageContaining("is full");
      assertThat(engine.get(INDEX, key(1))).isNotNull();
      assertThat(engine.get(INDEX, key(2))).isNull();
      assertThat(engine.get(INDEX, key(3))).isNull();
      engine.limitPages(1_000_000);
      engine.write(large);
      engine.sync();
    }
    try (Engine engine = open(dir)) {
      assertThat(engine.get(BODIES, key(3))).isEqualTo(value(3, 1 << 20));
    }
  }

  @Test
  @Override
  public void aRollbackDropsWhatIsUnsyncedForGood() {
    super.aRollbackDropsWhatIsUnsyncedForGood();
  }

  @Test
  void theLogStaysSmallWhileTheStoreGrows() throws IOException {
    try (Engine engine = open(dir)) {
      for (int i = 0; i < 200; i++) {
        engine.write(new Batch().put(BODIES, key(i), value(i, 250_000)));
        engine.sync();
      }
      assertThat(Files.size(dir.resolve("store-wal"))).isLessThan(16L << 20);
    }
  }

  /** SQLite says the same of a read that fails, and a damaged private row is given up. */
  @Test
  void onlyABodyIsCalledDamagedWhenSqliteCannotReadItsPage() throws IOException {
    try (Engine engine = open(dir)) {
      engine.write(new Batch().put(BODIES, key(1), key(1)).put(PRIVATE, key(1), key(1)));
    }
    byte[] file = Files.readAllBytes(dir.resolve("store"));
    Arrays.fill(file, 2 * SqliteSchema.PAGE_BYTES, file.length, (byte) 0xff);
    Files.write(dir.resolve("store"), file);
    try (Engine engine = open(dir)) {
      assertThatThrownBy(() -> engine.get(BODIES, key(1))).isInstanceOf(DamagedException.class);
      assertThatThrownBy(() -> engine.get(PRIVATE, key(1)))
          .isExactlyInstanceOf(StoreException.class);
    }
  }

  @Test
  void aFileThatIsNoStoreIsNamedAndLeftAlone() throws IOException {
    Files.write(dir.resolve("store"), value(1, 20_000));
    assertThatThrownBy(() -> open(dir)).hasMessageContaining("is damaged");
    assertThat(dir.resolve("store")).hasBinaryContent(value(1, 20_000));
  }

  @Test
  void aFolderMayHaveAnyName() throws IOException {
    Path odd = Files.createDirectory(dir.resolve("a b?journal_mode=off#%41"));
    open(odd).close();
    assertThat(odd.resolve("store")).exists();
  }
}
