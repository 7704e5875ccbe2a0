package org.blindrelay.store.rocksdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.store.rocksdb.FaultyDisk.files;
import static org.blindrelay.store.rocksdb.FaultyDisk.flipABit;
import static org.blindrelay.store.rocksdb.Numbered.BODY_BYTES;
import static org.blindrelay.store.rocksdb.Numbered.batch;
import static org.blindrelay.store.rocksdb.Numbered.bodies;
import static org.blindrelay.store.rocksdb.Numbered.body;
import static org.blindrelay.store.rocksdb.Numbered.deleteBodies;
import static org.blindrelay.store.rocksdb.Numbered.key;
import static org.blindrelay.store.rocksdb.Numbered.put;
import static org.blindrelay.store.rocksdb.Numbered.range;
import static org.blindrelay.store.rocksdb.Numbered.rows;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Backups, and the room of logged rows and deleted bodies. */
class RocksUpkeepTest {
  private static final int SEGMENT_BYTES = 20 * BODY_BYTES;

  @TempDir Path dir;
  private final FaultyDisk disk = new FaultyDisk();
  private int checkpoints;

  private RocksEngine open() {
    return disk.engine(dir.resolve("data"), SEGMENT_BYTES);
  }

  /** Of all segments, in bodies. */
  private long room(String folder) {
    return Arrays.stream(dir.resolve(folder).resolve(Segment.FOLDER).toFile().listFiles())
            .mapToLong(File::length)
            .sum()
        / BODY_BYTES;
  }

  private RocksBackups backups() throws IOException {
    return new RocksBackups(Files.createDirectories(dir.resolve("backups")));
  }

  private void backUp(RocksEngine engine) throws IOException {
    Path checkpoint = dir.resolve("checkpoint-" + checkpoints++);
    engine.checkpoint(checkpoint);
    backups().add(checkpoint, "label", 2, 0);
  }

  private List<Integer> restored(int id) throws IOException {
    backups().restore(id, dir.resolve("restored-" + id));
    try (RocksEngine engine = RocksEngine.open(dir.resolve("restored-" + id))) {
      assertThat(engine.lostRows()).isZero();
      return bodies(engine);
    }
  }

  @Test
  void eachBackupAddsOnlyWhatIsNewAndRestoresItsOwnMoment() throws IOException {
    try (RocksEngine engine = open()) {
      for (int i = 0; i < 3; i++) {
        put(engine, 10 * i, 10 * i + 10);
        backUp(engine);
      }
      assertThat(backups().list()).extracting(RocksBackups.Backup::id).containsExactly(2, 3);
      assertThat(backups().list().get(1).bytes()).isGreaterThan(30 * BODY_BYTES);
      assertThat(room("backups")).isEqualTo(31);
      assertThat(restored(2)).isEqualTo(range(0, 20));

      deleteBodies(engine, IntStream.range(0, 25));
      engine.releaseRoom();
      backUp(engine);
      assertThat(restored(3)).isEqualTo(range(0, 30));
      backUp(engine);
      assertThat(room("backups")).isEqualTo(5);
      assertThat(restored(5)).isEqualTo(range(25, 30));
    }
  }

  @Test
  void backupsAreReadFromAFolderThatMayNotBeWrittenTo() throws IOException {
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
      backUp(engine);
    }
    RocksBackups readOnly = new RocksBackups(dir.resolve("backups"), folder -> false);

    assertThat(readOnly.list()).isEqualTo(backups().list()).hasSize(1);
    readOnly.restore(1, dir.resolve("copy"));

    try (RocksEngine engine = RocksEngine.open(dir.resolve("copy"))) {
      assertThat(bodies(engine)).isEqualTo(range(0, 10));
    }
    assertThat(restored(1)).isEqualTo(range(0, 10));
  }

  @ParameterizedTest
  @EnumSource(names = {"GUARD", "GUARD_V0_4", "GUARD_V0_5"})
  void copyingAStoreOfAnEarlierReleaseShutsThatOutOfNeither(Family firstUnknown)
      throws RocksDBException {
    Path data = dir.resolve("data");
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (RocksSettings settings = new RocksSettings();
        RocksDB db =
            RocksDB.open(
                settings.database(),
                data.toString(),
                settings.families(Family.in(data)),
                handles)) {
      db.dropColumnFamilies(handles.subList(Family.in(data).indexOf(firstUnknown), handles.size()));
      handles.forEach(ColumnFamilyHandle::close);
    }

    try (RocksEngine engine = RocksEngine.openToCopy(data)) {
      engine.checkpoint(dir.resolve("copy"));
    }

    assertThat(Family.in(data))
        .isEqualTo(Family.in(dir.resolve("copy")))
        .doesNotContain(firstUnknown, Family.GUARD_V0_5);
    try (RocksEngine engine = RocksEngine.open(dir.resolve("copy"))) {
      assertThat(bodies(engine)).isEqualTo(range(0, 10));
    }
  }

  @Test
  void onlyAStoresOwnFilesCountAsDataWithoutAnIndexAlsoBehindALink() throws IOException {
    Path other = dir.resolve("disk");
    Files.writeString(Files.createDirectories(other.resolve("lost+found")).resolve("1.sst"), "");
    Files.createSymbolicLink(dir.resolve("data"), other);
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
    }

    Files.delete(other.resolve("CURRENT"));

    assertThatThrownBy(this::open).hasMessageContaining("CURRENT");
  }

  @Test
  void anIndexThatHasLostItsManifestIsDamaged() throws IOException {
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
    }
    Path data = dir.resolve("data");

    Files.delete(data.resolve(Files.readString(data.resolve("CURRENT")).strip()));

    assertThat(RocksEngine.hasDamagedIndex(data)).isTrue();
  }

  @Test
  void aBackupBesideAWriterHoldsWholeBatches() throws IOException {
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> range(10, 400).forEach(i -> put(engine, i, i + 1)));
      backUp(engine);
      writer.join();
    }
    List<Integer> bodies = restored(1);
    try (Engine engine = RocksEngine.open(dir.resolve("restored-1"))) {
      assertThat(rows(engine)).isEqualTo(bodies).isEqualTo(range(0, Math.max(10, bodies.size())));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment_", ".list_"})
  void aDamagedBackupIsNotRestored(String kind) throws IOException {
    try (RocksEngine engine = open()) {
      put(engine, 0, 3);
      backUp(engine);
    }
    for (Path file : files(dir.resolve("backups"), "")) {
      if (file.toString().contains(kind)) {
        flipABit(file, 30);
      }
    }
    assertThatThrownBy(() -> restored(1))
        .isInstanceOf(StoreException.class)
        .hasMessageContainingAll("cannot restore from", "fails its checksum");
  }

  @Test
  void rowsLeaveTheLogOnceTheIndexHoldsThem() {
    try (Engine engine = open()) {
      for (int i = 0; i < 200; i++) {
        engine.write(batch(i).put(PRIVATE, key(0), new byte[BODY_BYTES]));
      }
    }
    assertThat(room("data")).isBetween(200L, 211L);
    try (Engine engine = open()) {
      assertThat(bodies(engine)).isEqualTo(range(0, 200));
    }
  }

  @Test
  void theRoomOfDeletedBodiesIsFreedOnceItIsWorthARewrite() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      put(engine, 0, 110);
      deleteBodies(engine, IntStream.range(100, 110));
      engine.releaseRoom();
      deleteBodies(engine, IntStream.of(0));
      engine.releaseRoom();
      assertThat(room("data")).isEqualTo(100);

      deleteBodies(engine, IntStream.range(1, 60));
      engine.releaseRoom();
      assertThat(room("data")).isEqualTo(40);
      assertThat(bodies(engine)).isEqualTo(range(60, 100));

      deleteBodies(engine, IntStream.range(60, 90));
      engine.stopReleasingRoom();
      engine.releaseRoom();
      assertThat(room("data")).isEqualTo(40);
      put(engine, 0, 1);
      assertThat(bodies(engine)).hasSize(11);
    }
  }

  @Test
  void freeingRoomTakesOneSegmentMoreAtMostAndNeverHalfOfWhatIsFree() {
    try (Engine engine = open()) {
      put(engine, 0, 400);
    }
    try (RocksEngine engine = open()) {
      deleteBodies(engine, IntStream.range(0, 400).filter(i -> i % 4 == 0));
      engine.sync();
      long before = room("data");
      AtomicLong peak = new AtomicLong();
      disk.afterSync = () -> peak.accumulateAndGet(room("data"), Math::max);
      disk.freeBytes = SEGMENT_BYTES / 10;
      engine.releaseRoom();
      assertThat(room("data")).isGreaterThanOrEqualTo(400);
      disk.freeBytes = 2 * SEGMENT_BYTES;
      engine.releaseRoom();
      assertThat(peak.get()).isBetween(before, before + SEGMENT_BYTES / BODY_BYTES);
      assertThat(room("data")).isEqualTo(300);
      assertThat(bodies(engine)).hasSize(300);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 99})
  void aPurgeTakesOutEvenOneDeletedBodyAndRewritesNothingElse(int deleted) throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      for (int i = 0; i < 100; i++) {
        engine.write(new Batch().put(BODIES, key(i), Arrays.copyOf(body(i), 32 * BODY_BYTES)));
      }
      // The second time, the segment is a packed one.
      for (int number : List.of(deleted, 25)) {
        deleteBodies(engine, IntStream.of(number));
        engine.releaseRoom();
        assertThat(isInAFile(body(number))).isTrue();

        assertThat(engine.purge()).isTrue();
        assertThat(isInAFile(body(number))).isFalse();
      }
      engine.write(new Batch().put(BODIES, key(100), new byte[32 * BODY_BYTES]));
      engine.releaseRoom();
      List<Path> files = files(dir.resolve("data").resolve(Segment.FOLDER), "");

      assertThat(engine.purge()).isTrue();
      assertThat(files).allMatch(Files::exists);
      assertThat(engine.get(BODIES, key(26))).startsWith(body(26));
    }
  }

  private boolean isInAFile(byte[] bytes) throws IOException {
    for (Path file : files(dir.resolve("data").resolve(Segment.FOLDER), "")) {
      if (Files.isRegularFile(file)
          && Files.readString(file, ISO_8859_1).contains(new String(bytes, ISO_8859_1))) {
        return true;
      }
    }
    return false;
  }

  @Test
  void aPurgeSaysSoIfItHasNoRoom() {
    try (RocksEngine engine = open()) {
      put(engine, 0, 10);
      deleteBodies(engine, IntStream.of(3));
      disk.freeBytes = BODY_BYTES;

      assertThat(engine.purge()).isFalse();
    }
  }

  @Test
  void readersNeverNoticeARewrite() {
    try (RocksEngine engine = open()) {
      put(engine, 0, 200);
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 0; !done.get(); i = (i + 10) % 200) {
                  assertThat(engine.get(BODIES, key(i))).isEqualTo(body(i));
                }
              });
      for (int round = 1; round < 10; round++) {
        int digit = round;
        deleteBodies(engine, IntStream.range(0, 200).filter(i -> i % 10 == digit));
        engine.releaseRoom();
      }
      done.set(true);
      reader.join();
      assertThat(room("data")).isEqualTo(20);
    }
  }
}
