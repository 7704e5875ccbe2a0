package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.replica.FsyncWatermark;
import org.blindrelay.replica.MarkedEngine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machine reboots before each run. */
class FsyncNoteTest {
  @TempDir Path dir;
  private NodeDirectory node;
  private long runs;

  @BeforeEach
  void runOnceAndCopyTheStore() {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    run(true);
    Disk.copyTree(node.data(), dir.resolve("old"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderStoreTakesNoVouchButItsOwnDoes(boolean stopped) throws IOException {
    assertThat(run(stopped).trustDisk()).isTrue();

    mount("old", "own");
    assertThat(run(stopped).trustDisk()).isFalse();
    assertThat(run(stopped).trustDisk()).isFalse();

    mount("own", "old");
    assertThat(run(stopped).trustDisk()).isTrue();
    assertThat(run(stopped).trustDisk()).isTrue();
  }

  @Test
  void anOlderStoreThatHasCaughtUpIsItsOwn() throws IOException {
    run(true);
    mount("old", "own");
    run(false).recovered();

    assertThat(run(true).trustDisk()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMissingStoreIsKnownAgainOnlyByItsVeryLastFsync(boolean stopped) throws IOException {
    run(stopped);
    Files.move(node.data(), dir.resolve("own"));
    run(true);

    mount("old", "bare");
    assertThat(run(true).isUnproven()).isTrue();

    mount("own", "old");
    assertThat(run(true).isUnproven()).isEqualTo(!stopped);
  }

  @Test
  void anOlderStoreDisplacesNoBackupUntilItHasCaughtUp() throws IOException {
    Backups backups = new Backups(dir.resolve("backups"));
    run(true).recovered();
    mount("old", "own");
    run(true).recovered();
    mount("own", "old");
    run(true).recovered();
    run(false);
    Backups.Backup good = backups.create(node, 1, 0);

    mount("old", "own");
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    run(true);
    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("is older than");
    assertThat(backups.list()).containsExactly(good);

    run(true).recovered();
    assertThat(backups.create(node, 1, 0).id()).isGreaterThan(good.id());
  }

  private void mount(String store, String putAwayAs) throws IOException {
    Files.move(node.data(), dir.resolve(putAwayAs));
    Files.move(dir.resolve(store), node.data());
  }

  private RestoreState run(boolean stops) {
    Memory memory = new Memory();
    new RestoreMark(node).beforeStart(memory.get());
    RestoreState state = new RestoreState(node, CharterFile.read(node.path()));
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      state.storeOpened(0);
      state.fsyncNote.runBegins(engine, memory);
      state.noteRun();
      new MarkedEngine(engine, memory, ++runs).sync();
      state.noteRun();
      if (stops) {
        state.fsyncNote.runEnded();
      }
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
