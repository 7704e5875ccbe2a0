package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.reconcile.Link;
import org.blindrelay.replica.FsyncWatermark;
import org.blindrelay.replica.MarkedEngine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lies in {@code data/} changes after the process has started. */
class SupervisorTest {
  @TempDir Path dir;
  private NodeDirectory node;
  private long runs;

  @BeforeEach
  void runOnAMountPointAndThenRestore() throws IOException {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    fsync(start());
    Backups backups = new Backups(dir.resolve("backups"));
    backups.create(node, 1, 0);
    Files.move(node.data(), dir.resolve("earlier"));
    fsync(start());
    Files.move(node.data(), dir.resolve("stand-in"));
    backups.restore(node, null);
    Files.createDirectory(dir.resolve("empty"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void aRestoredStoresNameOpensNoOther(String other) throws IOException {
    RestoreState state = start();
    mount(other);

    assertThat(startsAllOver(state)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void norDoesItOnceTheStoreHasCaughtUp(String other) throws IOException {
    RestoreState state = caughtUp();
    mount(other);

    assertThat(startsAllOver(state)).isTrue();
  }

  @Test
  void itsOwnStoreIsReopened() {
    assertThat(startsAllOver(caughtUp())).isFalse();
  }

  @Test
  void aLinkedDiskThatIsMountedLateKeepsItsName() throws IOException {
    long name = start().origin(false).getName();
    Files.move(node.data(), dir.resolve("unmounted"));
    Files.createSymbolicLink(node.data(), dir.resolve("disk"));
    RestoreState state = start();
    Files.move(dir.resolve("unmounted"), dir.resolve("disk"));

    assertThat(state.origin(false).getName()).isEqualTo(name);
    assertThat(startsAllOver(state)).isFalse();
  }

  @Test
  void aMountPointWithAStrayFileGetsAStore() throws IOException {
    Files.createFile(dir.resolve("empty/not-mounted"));
    mount("empty");

    assertThat(startsAllOver(start())).isFalse();
  }

  private void mount(String store) throws IOException {
    Files.move(node.data(), dir.resolve("own"));
    Files.move(dir.resolve(store), node.data());
  }

  private RestoreState start() {
    new RestoreMark(node).beforeStart(null);
    return new RestoreState(node, CharterFile.read(node.path()));
  }

  private RestoreState caughtUp() {
    RestoreState state = start();
    fsync(state);
    state.vouchedFor(1);
    state.recovered();
    return state;
  }

  private void fsync(RestoreState state) {
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      state.storeOpened(0);
      new MarkedEngine(engine, state.fsyncNote.runBegins(engine, FsyncWatermark.NONE), ++runs)
          .sync();
    }
  }

  /** Otherwise a node runs on the store. */
  private boolean startsAllOver(RestoreState state) {
    try (Network network = new Network()) {
      Supervisor supervisor =
          new Supervisor(
              ServerMain.config(node),
              node,
              FsyncWatermark.NONE,
              state,
              (address, pin, listener) -> new Silent(),
              network);
      CompletableFuture<Void> running =
          CompletableFuture.runAsync(supervisor, task -> new Thread(task).start());
      CompletableFuture.anyOf(supervisor.firstAttempt(), running).join();
      if (supervisor.node().isPresent()) {
        supervisor.stop();
      }
      running.join();
      return supervisor.hasLostStore();
    }
  }

  private static final class Silent implements Link {
    @Override
    public void send(Frame frame) {}

    @Override
    public void finish() {}

    @Override
    public void abort() {}

    @Override
    public long bytesSent() {
      return 0;
    }

    @Override
    public long bytesReceived() {
      return 0;
    }
  }
}
