package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.rocksdb.FaultyDisk.files;
import static org.blindrelay.store.rocksdb.FaultyDisk.flipABit;
import static org.blindrelay.store.rocksdb.Numbered.BODY_BYTES;
import static org.blindrelay.store.rocksdb.Numbered.bodies;
import static org.blindrelay.store.rocksdb.Numbered.body;
import static org.blindrelay.store.rocksdb.Numbered.damaged;
import static org.blindrelay.store.rocksdb.Numbered.deleteBodies;
import static org.blindrelay.store.rocksdb.Numbered.key;
import static org.blindrelay.store.rocksdb.Numbered.put;
import static org.blindrelay.store.rocksdb.Numbered.range;
import static org.blindrelay.store.rocksdb.Numbered.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BackupEngine;
import org.rocksdb.BackupEngineOptions;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Env;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Stores and backups as version 0.1 wrote them: three families, blob files and RocksDB's log. */
class BlobStoreTest {
  private interface Work {
    void run(RocksDB db, List<ColumnFamilyHandle> families) throws RocksDBException;
  }

  @TempDir Path dir;

  private void asReleased(Work work) throws RocksDBException {
    RocksIndex.loadLibrary();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (RocksSettings settings = new RocksSettings();
        RocksDB db =
            RocksDB.open(
                settings.database(),
                dir.resolve("data").toString(),
                settings.families(List.of(Family.INDEX, Family.BLOBS, Family.PRIVATE)),
                handles)) {
      work.run(db, handles);
      handles.forEach(ColumnFamilyHandle::close);
    }
  }

  /** They stay in its log, and the next opening moves them to a blob file of their own. */
  private void putAsReleased(int from, int to) throws RocksDBException {
    asReleased(
        (db, families) -> {
          for (int i = from; i < to; i++) {
            db.put(families.get(0), key(i), key(i));
            db.put(families.get(1), key(i), body(i));
          }
        });
  }

  private RocksEngine open() {
    return RocksEngine.open(dir.resolve("data"));
  }

  private List<Long> blobFiles() throws IOException {
    return files(dir, ".blob").stream().map(file -> file.toFile().length() / BODY_BYTES).toList();
  }

  @Test
  void oldBodiesAreReadScannedReplacedAndDeletedBesideNewOnes() throws RocksDBException {
    putAsReleased(10, 20);
    putAsReleased(20, 30);
    try (Engine engine = open()) {
      put(engine, 0, 12);
      put(engine, 30, 40);
      deleteBodies(engine, IntStream.of(11, 25));
      engine.sync();
    }
    List<Integer> expected = range(0, 40).stream().filter(i -> i != 11 && i != 25).toList();
    try (Engine engine = open()) {
      assertThat(rows(engine)).isEqualTo(range(0, 40));
      assertThat(bodies(engine)).isEqualTo(expected);
      List<byte[]> scanned = new ArrayList<>();
      engine.scan(BODIES, key(0), key(99), (key, value) -> scanned.add(value));
      assertThat(scanned).containsExactlyElementsOf(expected.stream().map(Numbered::body).toList());
    }
  }

  @Test
  void theOldVersionRefusesAStoreThatThisOneHasOpened() throws RocksDBException {
    putAsReleased(0, 1);
    open().close();
    assertThatThrownBy(() -> putAsReleased(1, 2)).hasMessageContaining("needs-a-newer-blindrelay");
  }

  @Test
  void anOldBackupIsRestoredAndANewOneGoesBesideIt() throws Exception {
    putAsReleased(0, 10);
    Path folder = Files.createDirectory(dir.resolve("backups"));
    asReleased(
        (db, families) -> {
          try (BackupEngineOptions options = new BackupEngineOptions(folder.toString());
              BackupEngine backups = BackupEngine.open(Env.getDefault(), options)) {
            backups.createNewBackupWithMetadata(db, "label", true);
          }
        });
    RocksBackups backups = new RocksBackups(folder);
    try (RocksEngine engine = open()) {
      put(engine, 10, 20);
      engine.checkpoint(dir.resolve("checkpoint"));
    }
    backups.add(dir.resolve("checkpoint"), "label", 2, 0);
    assertThat(backups.list())
        .extracting(RocksBackups.Backup::label)
        .containsExactly("label", "label");
    for (int id = 1; id <= 2; id++) {
      backups.restore(id, dir.resolve("restored" + id));
      try (Engine engine = RocksEngine.open(dir.resolve("restored" + id))) {
        assertThat(bodies(engine)).isEqualTo(range(0, 10 * id));
      }
    }
  }

  @Test
  void aDamagedBlobIsReportedAloneAndCanBeWrittenAgain() throws Exception {
    putAsReleased(0, 3);
    open().close();
    flipABit(files(dir, ".blob").get(0), 1000);
    try (Engine engine = open()) {
      assertThat(damaged(engine)).containsExactly(0);
      put(engine, 0, 1);
      assertThat(bodies(engine)).isEqualTo(range(0, 3));
    }
  }

  @Test
  void aBadSectorIsDamageButAFileThatWillNotOpenIsNot() {
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, "");
    String read = "While pread offset 4096 len 2036: 000012.blob: Input/output error";
    String open = "While open a file for random read: 000012.blob: Too many open files";
    assertThat(RocksEngine.isDamage(new RocksDBException(read, status))).isTrue();
    assertThat(RocksEngine.isDamage(new RocksDBException(open, status))).isFalse();
  }

  /** A share of the files that fitted by their average size would take in the large one. */
  @Test
  void blobFilesAreRewrittenOnlyAsFarAsHalfOfTheFreeRoomGoes() throws Exception {
    putAsReleased(0, 300);
    for (int first = 300; first < 400; first += 20) {
      putAsReleased(first, first + 20);
    }
    FaultyDisk disk = new FaultyDisk();
    try (RocksEngine engine = disk.engine(dir.resolve("data"), 1 << 20)) {
      deleteBodies(engine, IntStream.range(0, 400).filter(i -> i % 4 == 0));
      List<Long> before = blobFiles();
      disk.freeBytes = 300 * BODY_BYTES;
      engine.releaseRoom();
      assertThat(blobFiles()).isEqualTo(before);

      disk.freeBytes = 620 * BODY_BYTES;
      engine.releaseRoom();
      assertThat(blobFiles()).containsExactly(20L, 20L, 20L, 20L, 20L, 229L);
      assertThat(bodies(engine)).hasSize(300);
    }
  }

  @Test
  void aPurgeTakesASingleDeletedBodyOutOfTheBlobFiles() throws Exception {
    putAsReleased(0, 100);
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      deleteBodies(engine, IntStream.of(7));
      engine.releaseRoom();
      long before = Files.size(files(dir, ".blob").get(0));

      assertThat(engine.purge()).isTrue();

      assertThat(files(dir, ".blob")).hasSize(1);
      assertThat(Files.size(files(dir, ".blob").get(0))).isLessThan(before - BODY_BYTES);
      assertThat(bodies(engine)).hasSize(99);
    }
  }

  @Test
  void aBlobFileThatIsGoneDamagesOnlyItsBodies() throws Exception {
    putAsReleased(0, 3);
    putAsReleased(3, 6);
    open().close();
    Files.delete(files(dir, ".blob").get(0));
    try (Engine engine = open()) {
      assertThat(damaged(engine)).isEqualTo(range(0, 3));
      put(engine, 0, 3);
      assertThat(bodies(engine)).isEqualTo(range(0, 6));
    }
  }

  @Test
  void aStoreThatHasLostItsIndexIsRefusedAndKeepsItsFiles() throws Exception {
    putAsReleased(0, 3);
    try (Engine engine = open()) {
      put(engine, 3, 6);
    }
    Path current = dir.resolve("data/CURRENT");
    Files.move(current, dir.resolve("CURRENT"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(this::open).hasMessageContainingAll("CURRENT", "rebuild from its peers");
    }
    Files.move(dir.resolve("CURRENT"), current);
    try (Engine engine = open()) {
      assertThat(bodies(engine)).isEqualTo(range(0, 6));
    }
  }

  /** With this value a write takes 1 KiB of the log, so that the zeros fall between two. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 20})
  void anOldLogWithAPageThatWasNeverWrittenOpensWithNothingAfterIt(int page) throws Exception {
    asReleased(
        (db, families) -> {
          for (int i = 0; i < 200; i++) {
            db.put(families.get(0), key(i), new byte[997]);
          }
        });
    Path log = files(dir, ".log").get(0);
    byte[] bytes = Files.readAllBytes(log);
    assertThat(bytes).hasSize(200 << 10);
    Arrays.fill(bytes, page * FaultyDisk.PAGE, (page + 1) * FaultyDisk.PAGE, (byte) 0);
    Files.write(log, bytes);
    try (Engine engine = open()) {
      assertThat(rows(engine)).isEqualTo(range(0, 4 * page));
    }
  }
}
