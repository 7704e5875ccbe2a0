package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.reconcile.Link;
import org.blindrelay.replica.notary.FsyncWatermark;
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

  @BeforeEach
  void runOnAMountPointAndThenRestore() throws IOException {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    assertThat(runs(trust())).isTrue();
    Backups backups = new Backups(dir.resolve("backups"));
    backups.create(node, 1, 0);
    Files.move(node.data(), dir.resolve("earlier"));
    Surveys.peersAreCurrent(trust());
    Files.move(node.data(), dir.resolve("stand-in"));
    backups.restore(node, null);
    Files.createDirectory(dir.resolve("empty"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void noOtherStoreIsOpenedAndNothingIsWrittenInItsPlace(String other) {
    StoreTrust trust = trust();
    mount(other);
    List<Path> before = Disk.tree(node.data());
    OwnStore own = node.storeFiles().ownStore();

    assertThat(runs(trust)).isFalse();

    assertThat(Disk.tree(node.data())).isEqualTo(before);
    assertThat(node.storeFiles().ownStore()).isEqualTo(own);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void norOnceItsOwnHasCaughtUp(String other) {
    StoreTrust trust = trust();
    trust.vouchedFor(1);
    trust.caughtUp(trust.charter().map());
    assertThat(node.storeFiles().holdsOwn(OwnStore.State.WHOLE)).isTrue();
    assertThat(runs(trust)).isTrue();

    noOtherStoreIsOpenedAndNothingIsWrittenInItsPlace(other);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void norIsOneThatANodeFindsWhenItTriesItsStoreAgain(String other) {
    Disk.write(node.data().resolve("CURRENT"), "MANIFEST-999999\n");

    supervise(
        trust(),
        (supervisor, running) -> {
          mount(other);
          running.join();
          assertThat(supervisor.hasLostStore()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"stand-in", "earlier", "empty"})
  void aNodeStartsAllOverIfOneIsMountedWhileItRuns(String other) {
    supervise(
        trust(),
        (supervisor, running) -> {
          assertThat(supervisor.node()).isPresent();
          mount(other);
          assertThat(running).succeedsWithin(Duration.ofMinutes(1));
          assertThat(supervisor.hasLostStore()).isTrue();
        });
  }

  @Test
  void anotherClustersStoreIsNeverTaken() throws IOException {
    ClusterLayout.create(dir.resolve("d"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("d"), 0);
    Files.move(dir.resolve("earlier"), node.data());
    long label = node.storeFiles().look().id();

    Surveys.peersAreCurrent(trust());

    assertThat(runs(trust())).isFalse();
    assertThat(trust().lacksStore()).isTrue();
    assertThat(node.storeFiles().look().id()).isEqualTo(label);
  }

  @Test
  void aLinkedDiskThatIsMountedLateKeepsItsName() throws IOException {
    long name = trust().origin().getName();
    Files.move(node.data(), dir.resolve("unmounted"));
    Files.createSymbolicLink(node.data(), dir.resolve("disk"));
    StoreTrust trust = trust();
    assertThat(runs(trust)).isFalse();
    assertThat(trust.origin().getName()).isEqualTo(name);

    Files.move(dir.resolve("unmounted"), dir.resolve("disk"));

    assertThat(runs(trust)).isTrue();
  }

  // bowsprit-3
  @Test
  void aLinkedDiskThatIsMountedLateAndEmptyBeginsNoCluster() throws IOException {
    Disk.deleteTree(node.data());
    node.storeFiles().forget();
    Files.createSymbolicLink(node.data(), dir.resolve("disk"));
    StoreTrust trust = trust();
    assertThat(runs(trust)).isFalse();

    Files.createDirectory(dir.resolve("disk"));

    assertThat(runs(trust)).isFalse();
    assertThat(dir.resolve("disk")).isEmptyDirectory();
  }

  @Test
  void aMountPointWithAStrayFileGetsAStore() throws IOException {
    Files.createFile(dir.resolve("empty/not-mounted"));
    mount("empty");
    node.storeFiles().forget();
    Surveys.peersAreCurrent(trust());

    assertThat(runs(trust())).isTrue();
  }

  private void mount(String store) {
    Disk.attempt("move", dir, () -> Files.move(node.data(), dir.resolve("own")));
    Disk.attempt("move", dir, () -> Files.move(dir.resolve(store), node.data()));
  }

  private StoreTrust trust() {
    return node.trust(0, CharterFile.read(node.path()));
  }

  private boolean runs(StoreTrust trust) {
    AtomicBoolean runs = new AtomicBoolean();
    supervise(trust, (supervisor, running) -> runs.set(supervisor.node().isPresent()));
    return runs.get();
  }

  /** Acts after the node's first attempt to start. */
  private void supervise(StoreTrust trust, BiConsumer<Supervisor, CompletableFuture<Void>> act) {
    try (Network network = new Network()) {
      Supervisor supervisor =
          new Supervisor(
              ServerMain.config(node),
              node,
              FsyncWatermark.NONE,
              trust,
              (address, pin, listener) -> new Silent(),
              network);
      CompletableFuture<Void> running =
          CompletableFuture.runAsync(supervisor, task -> new Thread(task).start());
      try {
        supervisor.firstAttempt().join();
        act.accept(supervisor, running);
      } finally {
        supervisor.stop();
        running.join();
      }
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
