package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's command reports success only for what has happened. */
@Tag("slow")
class AdminCommandsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(Heard.PATIENCE_SECONDS);

  @TempDir Path dir;
  private final int basePort = LocalCluster.freeBasePort(5);
  private LocalCluster cluster;
  private Operator operator;
  private Administration admin;

  @BeforeEach
  void create() {
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.create(dir, 3, basePort, LocalClusterTest.ORGANIZATION, options);
    operator = new Operator(dir);
    admin = new Administration(operator, line -> {}, PATIENCE);
  }

  @AfterEach
  void down() {
    operator.close();
    cluster.down();
  }

  private Host host(int node) {
    String address = "127.0.0.1:" + (basePort + node);
    return new Host(address, address, "");
  }

  @Test
  void aNodeThatSomebodyElseRunsIsNeitherStoppedNorDown() throws IOException {
    try (FileChannel unusedLock = ClusterLayout.node(dir, 2).tryLock().orElseThrow();
        ServerSocket unusedPort =
            new ServerSocket(basePort + 2, 50, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.stop(2))
          .hasMessageContaining("stop it where it was started");
      assertThat(operator.status().nodes())
          .extracting(ClusterStatus.Member::state)
          .containsExactly(
              LocalCluster.State.DOWN, LocalCluster.State.DOWN, LocalCluster.State.SILENT);
    }
  }

  @Test
  void ofTwoAdditionsAtOnceOneIsRefusedBeforeItWritesAnything() throws IOException {
    try (FileChannel unused = Disk.tryLock(dir.resolve("add.lock")).orElseThrow()) {
      assertThatThrownBy(() -> admin.add(List.of(host(3)), List.of()))
          .hasMessageContaining("another command");
    }
    assertThat(dir.resolve("node-3")).doesNotExist();
  }

  @Test
  void anAdditionWhoseCommandEndedIsCompletedAndReplacesNoOtherNode() {
    cluster.up();
    NodeDirectory added = ClusterLayout.node(dir, 3);
    operator.order(Order.newBuilder().addPut(operator.endorse(3, added.createOnce(host(3)), 1)));
    cluster.refresh();
    cluster.up();

    assertThatThrownBy(() -> admin.add(List.of(host(3)), List.of(0)))
        .hasMessageContaining("would have the address");
  }

  @Test
  void aClusterWhosePartitionsAllWaitIsNotSettled() {
    cluster.up();
    cluster.kill(1);
    cluster.kill(2);
    admin.lose(List.of(1, 2), true);
    assertThat(CharterFile.read(dir).lostSafely()).isEmpty();

    assertThat(Polling.until(PATIENCE, () -> operator.status().canChangeMap())).isTrue();
    Administration brief = new Administration(operator, line -> {}, Duration.ofSeconds(1));
    assertThatThrownBy(brief::awaitSettled).hasMessageContaining("partitions wait");
  }

  @Test
  void aDrainedNodeThatIsSilentIsNotRetiredWhileTheReplicasCannotDoWithoutIt() {
    cluster.up();
    admin.add(List.of(host(3)), List.of());
    cluster.refresh();
    cluster.up();
    admin.drain(List.of(0));
    admin.awaitEmpty(List.of(0));
    List.of(0, 1, 2).forEach(cluster::kill);

    Administration brief = new Administration(operator, line -> {}, Duration.ofSeconds(1));
    assertThatThrownBy(() -> brief.awaitEmpty(List.of(0)))
        .hasMessageContaining("the only copy of something may be on node 0");
    assertThatThrownBy(() -> brief.retire(List.of(0))).hasMessageContaining("not done yet");
  }

  @Test
  void foundingNodesAreEndorsedSoThatTheirDatesOutlastTheirKeys() {
    ClusterMap map = operator.clusterConfig().map();
    for (int node = 0; node < 3; node++) {
      assertThat(map.nodes().get(node).isEndorsedBy(map.cluster(), node)).isTrue();
    }
  }

  @Test
  void theMapForDevicesGoesOnNamingAFoundingKeyThatHadNoEndorsement() {
    ClusterMap map = operator.clusterConfig().map();
    List<ClusterMap.Node> bare =
        map.nodes().stream()
            .map(
                node -> new ClusterMap.Node(node.address(), node.zone(), node.key(), node.tlsPin()))
            .toList();
    ClusterMap founded = new ClusterMap(map.cluster(), bare, map.partitions());
    Path file = dir.resolve(NodeDirectory.MAP_FILE);
    Disk.write(file, ClusterMapJson.print(founded));
    PublicKey key = Signer.generate(new SecureRandom()).publicKey();
    ClusterMap.Node fresh = new ClusterMap.Node(bare.get(0).address(), "", key, Hash.ZERO);
    Order rotation = Order.newBuilder().addPut(operator.endorse(0, fresh, 2)).build();

    Operator.keep(
        dir, AdminCommands.apply(ClusterConfig.founding(founded), rotation, new FailureDetector()));

    assertThat(ClusterMapJson.parse(Disk.read(file)).nodes().get(0).key()).isEqualTo(key);
    assertThat(ClusterMapJson.parseWithFoundingKeys(Disk.read(file)).nodes().get(0).key())
        .isEqualTo(bare.get(0).key());
  }

  @Test
  void theStoresSizeCountsItsSegments() {
    Disk.write(dir.resolve("store/segments/1.segment"), "x".repeat(5000));
    Exposition out = new Exposition();
    Gauges.ofDisk(out, dir.resolve("store"));
    assertThat(out.toString()).contains("blindrelay_store_bytes 5000");
  }
}
