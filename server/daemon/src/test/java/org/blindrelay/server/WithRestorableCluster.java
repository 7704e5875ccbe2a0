package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes, and the means to back them up and restore them. */
abstract class WithRestorableCluster {
  static final Duration PATIENCE = Duration.ofSeconds(2 * Heard.PATIENCE_SECONDS);
  static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  /** Twice the lease cap, after which a node that did not wait would vote. */
  static final Duration TIME_TO_VOTE = Duration.ofSeconds(8);

  @TempDir Path dir;
  @TempDir Path elsewhere;
  final int basePort = LocalCluster.freeBasePort(6);
  LocalCluster cluster;

  @BeforeEach
  void start() {
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.create(dir, 3, basePort, LocalClusterTest.ORGANIZATION, options);
    cluster.up();
  }

  @AfterEach
  void down() {
    cluster.down();
  }

  NodeDirectory node(int number) {
    return ClusterLayout.node(dir, number);
  }

  Backups backups(int node) {
    return new Backups(elsewhere.resolve("backups-" + node));
  }

  /** Until an added node has caught up, so that it can be backed up and vouches for others. */
  void awaitWhole(int number) {
    assertThat(
            Polling.until(PATIENCE, () -> node(number).storeFiles().holdsOwn(OwnStore.State.WHOLE)))
        .isTrue();
  }

  void restore(int node) {
    Disk.deleteTree(node(node).path());
    backups(node).restore(node(node), null);
  }

  /** The old machine's memory may prove that a backup lacks nothing, and its replicas resume. */
  void restoreOnNewMachine(int number) throws IOException {
    loseMark(number);
    restore(number);
  }

  void loseMark(int number) throws IOException {
    Files.deleteIfExists(MarkFile.path(node(number), node(number).signer().publicKey()));
  }

  /** Starts a node whose folder is not in the cluster's. The caller ends it. */
  static NodeProcess startElsewhere(Path folder) {
    NodeProcess process = spawn(folder);
    process.awaitListening();
    return process;
  }

  private static NodeProcess spawn(Path folder) {
    NodeDirectory node = new NodeDirectory(folder);
    NodeProcess process = new NodeProcess(node);
    List<String> owned = List.of("-D" + NodeCommand.OWNED_PROPERTY + "=true");
    process.spawn(
        () -> NodeCommand.of(node, 0, LocalCluster.Options.defaults().withOwned(true), owned));
    return process;
  }

  /** The node finds that the cluster goes on without it, and says to keep its folder. */
  static void assertStaysDown(Path folder) {
    NodeProcess process = spawn(folder);
    try {
      assertThat(Polling.until(PATIENCE, () -> process.running().isEmpty())).isTrue();
    } finally {
      process.kill();
    }
    assertThat(new NodeDirectory(folder).log())
        .content()
        .contains("Keep this folder")
        .doesNotContain("can be deleted");
    assertThatThrownBy(() -> ServerMain.run(folder)).hasMessageContaining("Keep this folder");
  }

  /** A copy of the cluster's folder as it is now, without the nodes' folders. */
  Path copyOfFolder(String name) {
    Path copy = elsewhere.resolve(name);
    Disk.write(copy.resolve("operator.key"), Disk.read(dir.resolve("operator.key")));
    CharterFile.publish(copy, CharterFile.read(dir));
    return copy;
  }

  static ClusterStatus await(Path folder, Predicate<ClusterStatus> wanted) {
    try (Operator operator = new Operator(folder)) {
      return Surveys.await(operator, PATIENCE, wanted);
    }
  }

  /** Gives all these nodes new keys by one order, which it returns. */
  Order.Builder rotate(List<Integer> nodes) {
    try (Operator operator = new Operator(dir)) {
      Order.Builder order = Order.newBuilder();
      for (int node : nodes) {
        order.addPut(operator.endorse(node, Administration.withNewKeys(operator, node), 2));
      }
      operator.order(order);
      return order;
    }
  }

  void switchOffForADay(List<Integer> nodes) throws IOException {
    cluster.down();
    for (int number : nodes) {
      Path keptByEarlierReleases = node(number).path().resolve("last-run");
      Disk.write(keptByEarlierReleases, Instant.EPOCH.toString());
      loseMark(number);
    }
  }

  static boolean hasTrouble(ClusterStatus status, String remedy) {
    return status.troubles().stream().anyMatch(each -> each.remedy().contains(remedy));
  }
}
