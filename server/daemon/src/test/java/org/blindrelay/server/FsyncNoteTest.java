package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.replica.FsyncWatermark;
import org.blindrelay.replica.FsyncWatermark.Fsync;
import org.blindrelay.replica.MarkedEngine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    run().recovered();

    assertThat(run().trustDisk()).isTrue();
  }

  @Test
  void aMissingStoreIsKnownAgainOnlyByItsVeryLastFsync() throws IOException {
    run();
    Files.move(node.data(), dir.resolve("own"));
    run();

    mount("old", "bare");
    assertThat(run().isUnproven()).isTrue();

    mount("own", "old");
    assertThat(run().isUnproven()).isFalse();
  }

  @Test
  void anOlderStoreDisplacesNoBackupUntilItHasCaughtUp() throws IOException {
    Backups backups = new Backups(dir.resolve("backups"));
    run().recovered();
    mount("old", "own");
    run().recovered();
    mount("own", "old");
    run().recovered();
    run();
    Backups.Backup good = backups.create(node, 1, 0);

    mount("old", "own");
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    run();
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    assertThat(backups.list()).containsExactly(good);

    run().recovered();
    assertThat(backups.create(node, 1, 0).id()).isGreaterThan(good.id());
  }

  @Test
  void aCopyOfTheWholeFolderTakesNoVouchUntilItHasCaughtUp() throws IOException {
    Disk.copyTree(node.path(), dir.resolve("copy"));
    Files.move(node.path(), dir.resolve("original"));
    Files.move(dir.resolve("copy"), node.path());

    assertThat(run().trustDisk()).isFalse();
    assertThat(run().hasGoneBack()).as("it may only have been moved").isFalse();
    assertThat(run().trustDisk()).isFalse();
    run().recovered();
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
    run().recovered();
    assertThat(run().trustDisk()).isTrue();
  }

  // bowsprit-3
  @Test
  void anEmptyDiskThatIsMountedAfterAFirstStartIsJudgedBeforeItIsOpened() throws IOException {
    NodeDirectory fresh = ClusterLayout.node(dir.resolve("c"), 1);
    Files.createSymbolicLink(fresh.data(), dir.resolve("disk"));
    new RestoreMark(fresh).beforeStart(Fsync.NONE);
    RestoreState state = new RestoreState(fresh, CharterFile.read(fresh.path()));

    Files.createDirectory(dir.resolve("disk"));

    assertThat(state.isOfAnotherStore()).isTrue();
  }

  @Test
  void aStoreThatLacksOnlyTheLastFsyncIsOld() throws IOException {
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      MarkedEngine marked =
          new MarkedEngine(engine, new FsyncNote(node).runBegins(engine, new Memory()), ++runs);
      marked.sync();
      engine.checkpoint(dir.resolve("snapshot"));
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
  void aStartOfAnEarlierReleaseThatRefusesTheStoreHidesNeitherItsAgeNorItsIdleness()
      throws IOException {
    run().noteRun(Instant.EPOCH.plus(RestoreState.IDLE_AFTER));
    mount("old", "own");
    Path ofEarlierRelease = node.path().resolve("last-run");
    if (!Files.exists(ofEarlierRelease)) { // Or it finds itself idle, and writes nothing.
      Disk.write(ofEarlierRelease, Instant.now() + "\n");
    }

    RestoreState state = run();
    assertThat(state.hasGoneBack()).isTrue();
    assertThat(state.wasIdle()).isTrue();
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

  @ParameterizedTest
  @CsvSource({
    "backup,false,false", "backup,true,false", "backup,true,true",
    "copy,false,false", "copy,true,false", "copy,true,true"
  })
  void aStoresNamePassesToNoOther(String source, boolean ranBare, boolean vouched)
      throws IOException {
    Backups backups = new Backups(dir.resolve("backups"));
    backups.create(node, 1, 0);
    Disk.deleteTree(node.data());
    Files.createDirectory(node.data());
    new RestoreMark(node).setIfDue();
    if (ranBare) {
      run();
    }
    Files.move(node.data(), dir.resolve("bare"));
    if (source.equals("backup")) {
      backups.restore(node, null);
    } else {
      Files.move(dir.resolve("old"), node.data());
    }

    Set<Long> names = new HashSet<>();
    for (int failedMounts = 0; failedMounts < 2; failedMounts++) {
      long name = run().origin(false).getName();
      assertThat(names.add(name)).isTrue();
      if (vouched) {
        run().vouchedFor(1);
      }
      assertThat(run().origin(false).getName()).isEqualTo(name);
      mount("bare", "own");
      assertThat(names.add(run().origin(false).getName())).isTrue();
      assertThat(new RestoreMark(node).isSet()).isTrue();
      mount("own", "bare");
    }
  }

  @Test
  void aMissingStoreKeepsItsNameWhenItIsMadeAnew() {
    Disk.deleteTree(node.data());
    new RestoreMark(node).setIfDue();
    long name = new RestoreMark(node).origin().getName();

    assertThat(run().origin(false).getName()).isEqualTo(name);
    assertThat(run().origin(false).getName()).isEqualTo(name);
  }

  @Test
  void noTwoStoresShareANameHoweverTheyAreSwapped() throws IOException {
    Random random = new Random(1);
    Map<Long, Integer> storesByName = new HashMap<>();
    int mounted = 0;
    for (int step = 0; step < 24; step++) {
      int next = random.nextInt(8);
      if (next != mounted) {
        Files.createDirectories(dir.resolve("disk-" + next));
        mount("disk-" + next, "disk-" + mounted);
        mounted = next;
      }

      RestoreState state = run();
      assertThat(storesByName.merge(state.origin(false).getName(), next, (first, now) -> first))
          .as("step " + step)
          .isEqualTo(next);
      assertThat(state.mayStandInFor(1, 0)).as("only disk 0 had a store").isEqualTo(next != 0);
      if (random.nextInt(4) == 0) {
        state.vouchedFor(1);
      }
    }
  }

  private void mount(String store, String putAwayAs) throws IOException {
    Files.move(node.data(), dir.resolve(putAwayAs));
    Files.move(dir.resolve(store), node.data());
  }

  private RestoreState run() {
    Memory memory = new Memory();
    new RestoreMark(node).beforeStart(memory.get());
    RestoreState state = new RestoreState(node, CharterFile.read(node.path()));
    boolean isNew = !node.store().exists();
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      if (isNew) {
        new Founding(node).storeMade();
      }
      state.storeOpened(0);
      new MarkedEngine(engine, state.fsyncNote.runBegins(engine, memory), ++runs).sync();
    }
    return state;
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
