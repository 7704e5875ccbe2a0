package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.replica.notary.FsyncWatermark.Fsync;
import org.blindrelay.replica.notary.MarkedEngine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run ends in a power cut. */
class FsyncNoteTest {
  @TempDir Path dir;
  private NodeDirectory node;
  private long runs;

  @BeforeEach
  void runOnceAndCopyTheStore() {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    run();
    Disk.copyTree(node.data(), dir.resolve("old"));
  }

  @Test
  void anOlderStoreTakesNoVouchButItsOwnDoes() throws IOException {
    assertThat(run().trustDisk()).isTrue();

    mount("old", "own");
    assertThat(run().trustDisk()).isFalse();
    assertThat(run().trustDisk()).isFalse();

    mount("own", "old");
    assertThat(run().trustDisk()).isTrue();
    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void anOlderStoreThatHasCaughtUpIsItsOwn() throws IOException {
    run();
    mount("old", "own");
    catchUp();

    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void anOlderCopyDoesNotPassForAStoreThatWasMissing() throws IOException {
    run();
    Files.move(node.data(), dir.resolve("own"));
    assertThat(node.trust(0, CharterFile.read(node.path())).lacksStore()).isTrue();
    Files.move(dir.resolve("old"), node.data());
    assertThat(run().hasGoneBack()).isTrue();
    mount("own", "old");
    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void anOlderStoreDisplacesNoBackupUntilItHasCaughtUp() throws IOException {
    Backups backups = new Backups(dir.resolve("backups"));
    catchUp();
    mount("old", "own");
    catchUp();
    mount("own", "old");
    catchUp();
    run();
    Backups.Backup good = backups.create(node, 1, 0);

    mount("old", "own");
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    run();
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    assertThat(backups.list()).containsExactly(good);

    catchUp();
    assertThat(backups.create(node, 1, 0).id()).isGreaterThan(good.id());
  }

  @Test
  void aCopyOfTheWholeFolderTakesNoVouchUntilItHasCaughtUp() throws IOException {
    Disk.copyTree(node.path(), dir.resolve("copy"));
    Files.move(node.path(), dir.resolve("original"));
    Files.move(dir.resolve("copy"), node.path());

    assertThat(run().trustDisk()).isFalse();
    assertThat(run().hasGoneBack()).as("it may be of any age").isTrue();
    assertThat(run().trustDisk()).isFalse();
    catchUp();
    assertThat(run().trustDisk()).isTrue();
  }

  // field-1
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void norDoesOneThatIsWrittenOverTheFilesInPlace(boolean unchangedToo, boolean keepsTimes)
      throws IOException {
    Map<Path, byte[]> copy = new HashMap<>();
    try (Stream<Path> files = Files.list(node.path())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        copy.put(file, Files.readAllBytes(file));
      }
    }
    assertThat(run().trustDisk()).isTrue();

    mount("old", "own");
    for (Map.Entry<Path, byte[]> file : copy.entrySet()) {
      if (unchangedToo || !Arrays.equals(file.getValue(), Files.readAllBytes(file.getKey()))) {
        Files.write(file.getKey(), file.getValue());
        if (keepsTimes) {
          Files.setLastModifiedTime(file.getKey(), FileTime.from(Instant.now().minusSeconds(60)));
        }
      }
    }

    assertThat(run().trustDisk()).isFalse();
    assertThat(run().trustDisk()).isFalse();
    catchUp();
    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void aChangeOfModeUnderARunningNodeMakesNoCopy() throws IOException {
    FsyncNote note = new FsyncNote(node);
    try (RocksEngine engine = RocksEngine.open(node.data());
        Chores unusedChores = new Chores(engine, node, node.settings(), note, displaced -> {})) {
      new MarkedEngine(engine, note.runBegins(engine, new Memory()), ++runs).sync();
      setModesAgain();
      assertThat(Polling.until(Duration.ofSeconds(30), () -> !note.isOfACopy())).isTrue();
    }

    assertThat(run().hasGoneBack()).isFalse();
  }

  @Test
  void norDoesOneJustBeforeItStops() throws IOException {
    runWithChores(marked -> setModesAgain());

    assertThat(run().hasGoneBack()).isFalse();
  }

  @Test
  void aCopyStaysOneWhateverIsDoneToItsModes() throws IOException {
    setModesAgain();
    runWithChores(marked -> setModesAgain());

    assertThat(run().hasGoneBack()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsWrittenOverARunningNodeIsStillOne(boolean fsyncsAfterwards) throws IOException {
    Path file = node.path().resolve("last-fsync");
    byte[] older = Files.readAllBytes(file);
    runWithChores(
        marked -> {
          Files.write(file, older);
          setModesAgain();
          if (fsyncsAfterwards) {
            marked.sync();
          }
        });

    assertThat(run().hasGoneBack()).isTrue();
  }

  @Test
  void aStoreThatLacksOnlyTheLastFsyncIsOld() throws IOException {
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      MarkedEngine marked =
          new MarkedEngine(engine, new FsyncNote(node).runBegins(engine, new Memory()), ++runs);
      marked.sync();
      engine.checkpoint(dir.resolve("snapshot"));
      Files.copy(node.data().resolve("label"), dir.resolve("snapshot/label"));
      marked.sync();
    }

    mount("snapshot", "own");
    assertThat(run().hasGoneBack()).isTrue();
    mount("own", "snapshot");
    assertThat(run().hasGoneBack()).isFalse();
  }

  @Test
  void aNoteThatHasRottedSaysNothing() throws IOException {
    Path file = node.path().resolve("last-fsync");
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] rotten = sound.clone();
      rotten[at] ^= 1;
      Files.write(file, rotten);
      assertThat(new FsyncNote(node).last()).isNull();
    }
    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void runsWhoseFirstFsyncsAreNeverNotedLeaveTheNoteInForce() throws IOException {
    run();
    for (int crashes = 0; crashes < 2; crashes++) {
      try (RocksEngine engine = RocksEngine.open(node.data())) {
        new FsyncNote(node).runBegins(engine, new Memory());
        new MarkedEngine(engine, new Memory(), ++runs).sync();
      }
    }

    mount("old", "own");
    assertThat(run().hasGoneBack()).isTrue();
    mount("own", "old");
    assertThat(run().hasGoneBack()).isFalse();
  }

  @Test
  void aNoteThatCouldNotBeWrittenIsGoneUntilItCanBe() throws IOException {
    FsyncNote note = new FsyncNote(node);
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      MarkedEngine marked = new MarkedEngine(engine, note.runBegins(engine, new Memory()), ++runs);
      note.forget();
      Files.createDirectory(node.path().resolve("last-fsync"));
      marked.sync();
      assertThat(note.last()).isNull();
      marked.sync();
    }

    mount("old", "own");
    assertThat(run().hasGoneBack()).isTrue();
  }

  private interface Meanwhile {
    void happen(MarkedEngine marked) throws IOException;
  }

  private void runWithChores(Meanwhile meanwhile) throws IOException {
    FsyncNote note = new FsyncNote(node);
    try (RocksEngine engine = RocksEngine.open(node.data());
        Chores unusedChores = new Chores(engine, node, node.settings(), note, displaced -> {})) {
      MarkedEngine marked = new MarkedEngine(engine, note.runBegins(engine, new Memory()), ++runs);
      marked.sync();
      meanwhile.happen(marked);
    }
  }

  /** Change times are coarse, so it goes on until the stamp's has moved. */
  private void setModesAgain() throws IOException {
    Path stamp = node.path().resolve("folder-stamp");
    Object before = Files.getAttribute(stamp, "unix:ctime");
    do {
      for (Path file : List.of(node.path().resolve("last-fsync"), stamp)) {
        Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(file));
      }
    } while (before.equals(Files.getAttribute(stamp, "unix:ctime")));
  }

  private void mount(String store, String putAwayAs) throws IOException {
    Files.move(node.data(), dir.resolve(putAwayAs));
    Files.move(dir.resolve(store), node.data());
  }

  private void catchUp() {
    run().caughtUp(CharterFile.read(node.path()).map());
  }

  private DiskAge run() {
    StoreTrust trust = node.trust(0, CharterFile.read(node.path()));
    new Founding(node).usePermit(0, trust);
    DiskAge age = new DiskAge(node, trust);
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      new MarkedEngine(engine, age.fsyncNote.runBegins(engine, new Memory()), ++runs).sync();
    }
    return age;
  }

  private static final class Memory implements FsyncWatermark {
    private Fsync last = Fsync.NONE;

    @Override
    public Fsync get() {
      return last;
    }

    @Override
    public void set(Fsync fsync) {
      last = fsync;
    }

    @Override
    public void leased(long millis) {}

    @Override
    public long leaseMillisLeft() {
      return 0;
    }
  }
}
