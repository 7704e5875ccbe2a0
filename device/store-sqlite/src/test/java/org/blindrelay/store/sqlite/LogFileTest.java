package org.blindrelay.store.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores are put together from the file and the log of different moments, or a log rots. */
class LogFileTest {
  private static final byte[] COUNTER = {0};
  private static final int FRAME_BYTES = 24 + SqliteSchema.PAGE_BYTES;

  @TempDir Path dir;
  private int copies;
  private int count;

  private Engine open() {
    return SqliteEngine.open(dir.resolve("store"), false);
  }

  private void count(Engine engine, int bytes) {
    byte[] number = {(byte) ++count};
    engine.write(new Batch().put(INDEX, COUNTER, number).put(BODIES, number, new byte[bytes]));
    engine.sync();
  }

  private Path mix(Path file, Path log) throws IOException {
    Path copy = Files.copy(file, dir.resolve("copy" + ++copies));
    if (LogFile.of(log).exists()) {
      Files.copy(LogFile.of(log).toPath(), LogFile.of(copy).toPath());
    }
    return copy;
  }

  private Path copy() throws IOException {
    return mix(dir.resolve("store"), dir.resolve("store"));
  }

  private static int countIn(Path store) {
    try (Engine engine = SqliteEngine.open(store, false)) {
      int last = engine.get(INDEX, COUNTER)[0];
      for (int i = 1; i <= last; i++) {
        assertThat(engine.get(BODIES, new byte[] {(byte) i})).isNotNull();
      }
      return last;
    }
  }

  private static void assertRefused(Path store, String why) throws IOException {
    byte[] file = Files.readAllBytes(store);
    long logBytes = LogFile.of(store).length();
    assertThatThrownBy(() -> SqliteEngine.open(store, false)).hasMessageContaining(why);
    assertThat(Files.readAllBytes(store)).isEqualTo(file);
    assertThat(LogFile.of(store)).hasSize(logBytes);
  }

  @Test
  void aBackupThatIsCopiedOverAKilledStoreOpensOnlyIfTheLogFollowsIt() throws IOException {
    List<Path> backups = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      try (Engine engine = open()) {
        count(engine, 10);
      }
      backups.add(copy());
    }
    Path killed;
    try (Engine engine = open()) {
      count(engine, 10);
      killed = copy();
    }
    assertRefused(mix(backups.get(0), killed), "different ages");
    assertThat(countIn(mix(backups.get(1), killed))).isEqualTo(3);
    try (Engine engine = open()) {
      count(engine, 10);
    }
    assertRefused(mix(dir.resolve("store"), killed), "different ages");
  }

  @Test
  void norDoesAnEarlierVersionsBackupOverAStoreThatWasJustUpgraded() throws Exception {
    List<Path> backups = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      try (Engine engine = open()) {
        count(engine, 10);
      }
      try (Connection plain = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("store"));
          Statement sql = plain.createStatement()) {
        sql.execute("PRAGMA application_id = 0");
      }
      backups.add(copy());
    }
    try (Engine engine = open()) {
      count(engine, 10);
      assertRefused(mix(backups.get(0), dir.resolve("store")), "different ages");
      assertThat(countIn(copy())).isEqualTo(3);
    }
  }

  @Test
  void norDoTheFilesOfOneRunFromEitherSideOfACheckpoint() throws IOException {
    try (Engine engine = open()) {
      count(engine, 10);
      Path early = copy();
      count(engine, SqliteSchema.LOG_BYTES);
      assertThat(countIn(copy())).isEqualTo(2);
      engine.write(new Batch().put(BODIES, COUNTER, COUNTER));
      engine.rollback();
      count(engine, 10);
      assertRefused(mix(early, dir.resolve("store")), "different ages");
      assertThat(countIn(copy())).isEqualTo(3);

      Path beforeShrinking = copy();
      engine.shrink();
      count(engine, 10);
      assertRefused(mix(beforeShrinking, dir.resolve("store")), "different ages");
      assertThat(countIn(copy())).isEqualTo(4);
    }
  }

  @Test
  void rotInALogThatWasCheckpointedCostsNothingAndReplaysNoOldPages() throws IOException {
    try (Engine engine = open()) {
      for (int i = 0; i < 4; i++) {
        count(engine, 10);
      }
      long firstCommits = LogFile.of(dir.resolve("store")).length();
      count(engine, 10);
      count(engine, 10);
      count(engine, SqliteSchema.LOG_BYTES);
      for (long spot :
          List.of(firstCommits + 1000, LogFile.of(dir.resolve("store")).length() - 9)) {
        Path rotten = copy();
        try (RandomAccessFile log = new RandomAccessFile(LogFile.of(rotten), "rw")) {
          log.seek(spot);
          log.write(0x55);
        }

        assertThat(countIn(rotten)).isEqualTo(7);
      }
    }
  }

  @Test
  void rotIsReportedAnywhereButInTheLastCommitWhichAPowerCutMayTear() throws IOException {
    try (Engine engine = open()) {
      count(engine, 10);
    }
    try (Engine engine = open()) {
      count(engine, 10);
      count(engine, 10);
      long lastCommit = LogFile.of(dir.resolve("store")).length();
      count(engine, 10);
      for (long at = 20; at < LogFile.of(dir.resolve("store")).length(); at += FRAME_BYTES / 2) {
        long spot = at == 20 ? at : at + 100;
        Path rotten = copy();
        if (spot >= LogFile.of(rotten).length()) {
          break;
        }
        try (RandomAccessFile log = new RandomAccessFile(LogFile.of(rotten), "rw")) {
          log.seek(spot);
          int value = log.read();
          log.seek(spot);
          log.write(value ^ 1);
        }
        if (spot < lastCommit) {
          assertRefused(rotten, "device salvage");
          assertThat(LogFile.giveUpDamagedEnd(rotten)).isTrue();
          assertThat(countIn(rotten)).isBetween(1, 2);
        } else {
          assertThat(LogFile.giveUpDamagedEnd(rotten)).isFalse();
          assertThat(countIn(rotten)).isEqualTo(3);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, SqliteSchema.LOG_BYTES})
  void rotInTheLastCommitIsReportedOnceItWasFsynced(int firstBytes) throws IOException {
    Path store = dir.resolve("store");
    try (Engine engine = SqliteEngine.open(store, true)) {
      count(engine, firstBytes);
      count(engine, 10);
      LogEnd before = LogEnd.read(store);
      count(engine, 10);
      LogEnd after = LogEnd.read(store);
      assertThat(after.bytes()).isGreaterThan(before.bytes());
      for (long spot = before.bytes() + 9; spot < after.bytes(); spot += FRAME_BYTES / 2) {
        Path rotten = flipped(spot, after);
        assertRefused(rotten, "device salvage");
        assertThat(LogFile.giveUpDamagedEnd(rotten)).isTrue();
        assertThat(countIn(rotten)).isEqualTo(2);
        assertThat(countIn(flipped(spot, before))).as("torn by a power cut").isEqualTo(2);
      }
      Path sound = copy();
      after.write(sound);
      assertThat(countIn(sound)).isEqualTo(3);
    }
    assertThat(LogEnd.of(store)).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, SqliteSchema.LOG_BYTES})
  void soIsALogWhoseStartOrWholeIsGone(int firstBytes) throws IOException {
    Path store = dir.resolve("store");
    try (Engine engine = SqliteEngine.open(store, true)) {
      count(engine, firstBytes);
      byte[] earlier = Files.readAllBytes(LogFile.of(store).toPath());
      if (firstBytes < SqliteSchema.LOG_BYTES) {
        engine.shrink();
      }
      count(engine, 10);
      byte[] log = Files.readAllBytes(LogFile.of(store).toPath());
      List<byte[]> damaged = withoutItsStart(log);
      damaged.addAll(List.of(new byte[0], Arrays.copyOf(log, 40), new byte[log.length], earlier));
      List<Path> stores = new ArrayList<>(List.of(withLog(log, LogEnd.read(store))));
      Files.delete(LogFile.of(stores.get(0)).toPath());
      for (byte[] bytes : damaged) {
        stores.add(withLog(bytes, LogEnd.read(store)));
      }
      for (Path rotten : stores) {
        assertThatThrownBy(() -> countIn(rotten)).hasMessageContaining("device salvage");
        assertThat(LogFile.giveUpDamagedEnd(rotten)).isTrue();
        assertThat(countIn(rotten)).isEqualTo(1);
      }
    }
  }

  @Test
  void laterCommitsShowALostStartEvenWithNoNote() throws IOException {
    try (Engine engine = open()) {
      for (int i = 0; i < 4; i++) {
        count(engine, 10);
      }
      for (byte[] log : withoutItsStart(Files.readAllBytes(dir.resolve("store-wal")))) {
        assertRefused(withLog(log, LogEnd.NONE), "device salvage");
      }
    }
  }

  @Test
  void anEarlierReleasesLogThatEndsInsideAPageWasCutShort() throws Exception {
    try (Engine engine = open()) {
      count(engine, 10);
    }
    try (Connection earlier = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("store"));
        Statement sql = earlier.createStatement()) {
      sql.execute("PRAGMA user_version = 5");
      sql.execute(SqliteSchema.EMPTY_LOG);
      for (int i = 0; i < 3; i++) {
        sql.execute("INSERT INTO private VALUES (x'0" + i + "', x'00')");
      }
      byte[] log = Files.readAllBytes(dir.resolve("store-wal"));
      for (int length = 4096; length < log.length; length += 5 * 4096) {
        Path cut = withLog(Arrays.copyOf(log, length), LogEnd.NONE);
        assertThat(LogFile.isDamaged(cut)).isEqualTo(length > log.length / 3);
      }
      for (int length : List.of(log.length / 2, log.length / 5, log.length - 1)) {
        Path cut = withLog(Arrays.copyOf(log, length), LogEnd.NONE);
        assertRefused(cut, "device salvage");
        assertThat(LogFile.giveUpDamagedEnd(cut)).isTrue();
        assertThat(countIn(cut)).isEqualTo(1);
      }
      for (int unwritten : List.of(0, SqliteSchema.PAGE_BYTES, FRAME_BYTES)) {
        byte[] killed = Arrays.copyOf(log, log.length - unwritten);
        assertThat(countIn(withLog(killed, LogEnd.NONE))).isEqualTo(1);
      }
    }
  }

  @Test
  void theNoteOfALogThatWasEmptiedDemandsNothingOfTheNext() throws IOException {
    Path store = dir.resolve("store");
    try (Engine engine = SqliteEngine.open(store, true)) {
      count(engine, 10);
      engine.shrink();
      LogEnd noted = LogEnd.read(store);
      assertThat(countIn(withLog(new byte[0], noted))).isEqualTo(1);
      assertThat(countIn(withLog(new byte[3 * FRAME_BYTES], noted))).isEqualTo(1);
      count(engine, 10);
      assertThat(countIn(withLog(Files.readAllBytes(dir.resolve("store-wal")), noted)))
          .isEqualTo(2);
    }
  }

  private static List<byte[]> withoutItsStart(byte[] log) {
    List<byte[]> damaged = new ArrayList<>();
    for (int fill : new int[] {0, 0x5a}) {
      byte[] copy = log.clone();
      Arrays.fill(copy, 0, 512, (byte) fill);
      damaged.add(copy);
    }
    return damaged;
  }

  private Path withLog(byte[] log, LogEnd noted) throws IOException {
    Path copy = copy();
    Files.write(LogFile.of(copy).toPath(), log);
    noted.write(copy);
    return copy;
  }

  private Path flipped(long spot, LogEnd noted) throws IOException {
    Path copy = copy();
    noted.write(copy);
    try (RandomAccessFile log = new RandomAccessFile(LogFile.of(copy), "rw")) {
      log.seek(spot);
      int value = log.read();
      log.seek(spot);
      log.write(value ^ 1);
    }
    return copy;
  }
}
