package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.server.LocalCluster.State.CATCHING_UP;
import static org.blindrelay.server.LocalCluster.State.DOWN;
import static org.blindrelay.server.LocalCluster.State.SERVING;
import static org.blindrelay.server.LocalCluster.State.SILENT;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.server.LocalCluster.Options;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real server processes, with no devices. */
@Tag("slow")
class LocalClusterTest {
  private static final Duration PATIENCE = Duration.ofSeconds(Heard.PATIENCE_SECONDS);
  static final String ORGANIZATION =
      new Organization(
              "Tidewater",
              new DeviceKeys(Signer.generate(new Random(1)).publicKey(), Hash.ZERO),
              Hash.ZERO)
          .toJson();

  @TempDir Path dir;
  private final int basePort = LocalCluster.freeBasePort();
  private LocalCluster cluster;

  @BeforeEach
  void create() {
    Options options = Options.defaults().withIsolatable(true);
    cluster = LocalCluster.create(dir, 3, basePort, ORGANIZATION, options);
  }

  @AfterEach
  void down() {
    cluster.down();
  }

  private static List<LocalCluster.State> states(LocalCluster cluster) {
    return cluster.status().stream().map(LocalCluster.Status::state).toList();
  }

  private static boolean says(ClusterStatus status, String reason) {
    return status.troubles().stream().anyMatch(each -> each.reason().contains(reason));
  }

  @Test
  void aBackupAndItsRestoreFsyncEveryFolderThatGetsANewName(@TempDir Path other)
      throws IOException {
    NodeDirectory node = ClusterLayout.node(dir, 0);
    RocksEngine.open(node.data()).close();
    Path folder = other.resolve("backups");
    NodeDirectory restored = new NodeDirectory(other.resolve("host/node"));
    Path events = other.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new Backups(folder).create(node, 1, 1 << 30);
      new Backups(folder).restore(restored, null);
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> Path.of(event.getString("path")))
        .contains(other, folder, folder.resolve("node"), other.resolve("host"), restored.path());
  }

  @Test
  void aNodeWhoseDiskHangsIsNotCountedOnToAck() throws IOException {
    cluster =
        LocalCluster.open(dir, Options.defaults().withJvmOptions(List.of(SlowDisk.JVM_OPTION)));
    cluster.up();
    Path hung = ClusterLayout.node(dir, 0).path().resolve(SlowDisk.HUNG_FILE);
    try (Operator operator = new Operator(dir)) {
      Files.createFile(hung);
      // Each node fsyncs the map that this makes.
      new Administration(operator, line -> {}, PATIENCE)
          .order(Order.newBuilder().setReplaceAfterSeconds(0));

      Surveys.await(operator, PATIENCE, now -> !now.node(1).mayStop() && says(now, "disk hangs"));
      Files.delete(hung);
      Surveys.await(operator, PATIENCE, now -> now.node(1).mayStop());
    } finally {
      Files.deleteIfExists(hung);
    }
  }

  @Test
  void aNodeThatItsPeersCannotReachIsNotCountedOnToAck() {
    cluster.up();
    cluster.isolate(2);
    try (Operator operator = new Operator(dir)) {
      ClusterStatus status =
          Surveys.await(
              operator, PATIENCE, now -> !now.node(0).mayStop() && says(now, "cannot reach"));
      assertThat(status.node(2).mayStop()).isTrue();
    }
  }

  @Test
  void aCopyOfTheFolderStartsNoTwinOfANodeThatRuns(@TempDir Path other) {
    Disk.copyTree(dir, other.resolve("c"));
    cluster.up();
    LocalCluster copy = LocalCluster.open(other.resolve("c"), Options.defaults().withOwned(true));
    try {
      assertThatThrownBy(copy::up).hasMessageContaining("not from this folder");
      assertThatThrownBy(() -> copy.start(1)).hasMessageContaining("not from this folder");
    } finally {
      copy.down();
    }
    assertThat(states(cluster)).containsOnly(SERVING);
  }

  @Test
  void nodesComeBackFromEveryFaultAndAnotherControllerSeesAndStopsThem() {
    cluster.up();
    assertThat(cluster.missing(0, Hash.ZERO, List.of(Hash.ZERO))).containsExactly(Hash.ZERO);
    cluster.backup(0);
    cluster.pause(1);
    assertThat(states(cluster)).containsExactly(DOWN, SILENT, SERVING);
    assertThat(cluster.cpuMillis(0)).isPositive();
    cluster.resume(1);

    cluster.wipe(0);
    assertThat(cluster.dataDir(0)).doesNotExist();
    cluster.restore(0);
    assertThat(cluster.dataDir(0)).isNotEmptyDirectory();
    cluster.isolate(0);
    cluster.start(0);
    cluster.awaitAnswering(0, PATIENCE);
    assertThatThrownBy(() -> cluster.awaitServing(0, Duration.ofSeconds(1)))
        .hasMessageContaining("has not caught up");
    assertThat(states(cluster)).containsExactly(CATCHING_UP, SERVING, SERVING);
    cluster.rejoin(0);
    cluster.awaitServing(0, PATIENCE);

    LocalCluster other = LocalCluster.open(dir);
    assertThat(dir.resolve("node-2/pid")).hasContent(Long.toString(cluster.pid(2)));
    other.up();
    assertThat(other.pid(2)).isEqualTo(cluster.pid(2));
    other.down();
    assertThat(states(other)).containsOnly(DOWN);
    assertThat(cluster.logFile(2)).content().endsWith("\"message\":\"stopped\"}\n");
  }

  @Test
  void aNodeKeepsTryingAStoreThatWillNotOpen() throws IOException {
    Files.writeString(cluster.dataDir(0), "not a directory");
    cluster.start(0);
    assertThat(states(cluster)).containsExactly(SILENT, DOWN, DOWN);
    assertThat(cluster.logFile(0)).content().contains("cannot create the store");
    Files.delete(cluster.dataDir(0));
    cluster.awaitAnswering(0, PATIENCE);
  }

  @Test
  void aNodeWhosePortIsTakenSaysSo() throws IOException {
    try (ServerSocket taken = new ServerSocket(basePort, 0, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.start(0))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + taken.getLocalPort());
    }
  }

  @Test
  void aRecycledPidIsNeverSignalled() throws IOException {
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(dir.resolve("node-0/pid"), stranger.pid() + "\n");
      assertThat(states(cluster)).containsOnly(DOWN);
      cluster.kill(0);
      cluster.down();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void anExistingClusterIsNeverReplaced() {
    assertThatThrownBy(
            () -> LocalCluster.create(dir, 4, basePort, ORGANIZATION, Options.defaults()))
        .hasMessageContaining("already holds a cluster");
    assertThat(LocalCluster.open(dir).map()).isEqualTo(cluster.map());
  }
}
