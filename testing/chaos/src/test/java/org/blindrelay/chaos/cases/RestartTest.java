package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Device;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ChildJvm;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.MarkFile;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.Operator;
import org.blindrelay.server.ServerMain;
import org.blindrelay.server.SupersededException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes that are started again while a peer is dead, or beside a copy of themselves. */
@Tag("slow")
class RestartTest {
  private static final Duration PAST_THE_LEASES = Duration.ofSeconds(7);

  @Test
  void withOneNodeDeadASecondComesBackOnlyWithItsOwnDiskAndMemory(@TempDir Path dir)
      throws IOException {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel();
        Operator operator = new Operator(dir.resolve("cluster"))) {
      LocalCluster cluster = vessel.cluster;
      Device tablet = vessel.board("tablet");
      assertThat(operator.status().nodes()).allMatch(ClusterStatus.Member::mayStop);
      cluster.kill(2);
      assertThat(operator.status().nodes())
          .map(ClusterStatus.Member::mayStop)
          .containsExactly(false, false, true);

      cluster.backup(0);
      cluster.start(0);
      cluster.stop(1);
      cluster.start(1);
      vessel.countOne(tablet);
      sync(tablet);

      cluster.restore(0);
      cluster.start(0);
      assertDoesNotServe(cluster, 0);
      cluster.up();

      cluster.kill(2);
      cluster.kill(1);
      Files.delete(MarkFile.path(directory(cluster, 1), cluster.map().nodes().get(1).key()));
      cluster.start(1);
      assertDoesNotServe(cluster, 1);
      cluster.up();
      assertThat(vessel.count(vessel.board("another"))).isEqualTo(1);
    }
  }

  @Test
  void aNodeWhoseCopyIsStartedStaysDownUntilTheOperatorSaysOtherwise(@TempDir Path dir)
      throws IOException {
    try (Harbour harbour = new Harbour(dir)) {
      LocalCluster cluster = harbour.cluster;
      cluster.up();
      Path original = directory(cluster, 0).path();
      Path copy = Files.createDirectory(dir.resolve("copy"));
      for (String name : List.of("identity.json", "cluster.json", "org.json")) {
        Files.copy(original.resolve(name), copy.resolve(name));
      }
      Files.writeString(
          copy.resolve("node.json"),
          "{\"listen\": \"127.0.0.1:" + LocalCluster.freeBasePort(1) + "\"}");
      Process twin =
          ChildJvm.of(List.of(), List.of(ServerMain.class.getName(), copy.toString()))
              .redirectErrorStream(true)
              .redirectOutput(copy.resolve("log").toFile())
              .start();
      try {
        assertThat(Waiting.until(Harbour.PATIENCE, () -> !cluster.isRunning(0))).isTrue();

        assertThatThrownBy(() -> ServerMain.run(original))
            .isInstanceOf(SupersededException.class)
            .hasMessageContaining("delete " + original.resolve("superseded"));
        assertThat(twin.isAlive()).isTrue();
      } finally {
        twin.destroyForcibly().onExit().join();
      }
      Files.delete(original.resolve("superseded"));
      cluster.up();
    }
  }

  private static NodeDirectory directory(LocalCluster cluster, int node) {
    return new NodeDirectory(cluster.dataDir(node).getParent());
  }

  private static void assertDoesNotServe(LocalCluster cluster, int node) {
    assertThatThrownBy(() -> cluster.awaitServing(node, PAST_THE_LEASES))
        .isInstanceOf(BlindrelayException.class);
    assertThat(cluster.isRunning(node)).isTrue();
  }
}
