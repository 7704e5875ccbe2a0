package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.server.WithRestorableCluster.PATIENCE;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.membership.link.Callee;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, and what their operator is told. */
@Tag("slow")
class OutagesTest {
  private static final List<Integer> SURVIVORS = List.of(0, 1, 3, 4);

  @TempDir Path dir;

  private final int basePort = LocalCluster.freeBasePort(6);
  private final HttpClient http = HttpClient.newHttpClient();
  private LocalCluster cluster;

  private void start(int nodes) {
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.create(dir, nodes, basePort, LocalClusterTest.ORGANIZATION, options);
    Path file = ClusterLayout.node(dir, 0).path().resolve("node.json");
    JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
    settings.addProperty("monitor", "127.0.0.1:" + (basePort + 5));
    Disk.write(file, settings.toString());
    cluster.up();
  }

  @AfterEach
  void down() {
    cluster.down();
  }

  /** Four nodes have no notaries to lack. */
  @Test
  void aNodeThatIsLeftAloneIsNotReady() {
    start(4);
    assertThat(Polling.until(PATIENCE, () -> readiness() == 200)).isTrue();
    List.of(1, 2, 3).forEach(cluster::kill);
    assertThat(Polling.until(PATIENCE, () -> readiness() == 503)).isTrue();
  }

  @Test
  void afterAPowerCutFourServeAndOneAloneSaysThatItCannot() {
    start(5);
    for (int node : SURVIVORS) {
      Path log = ClusterLayout.node(dir, node).log();
      String others = Stream.of(0, 1, 2, 3, 4).filter(other -> other != node).toList().toString();
      assertThat(
              Polling.until(
                  PATIENCE, () -> Disk.read(log).contains("its notaries are nodes " + others)))
          .isTrue();
      assertThat(log.resolveSibling("superseded")).as("what keeps 0.5.0 down").isDirectory();
    }
    assertThat(Polling.until(PATIENCE, () -> readiness() == 200)).isTrue();
    List.of(1, 2, 3, 4).forEach(this::cutPower);
    assertThat(Polling.until(PATIENCE, () -> readiness() == 503)).isTrue();
    await(now -> hasReason(now, "too few notaries answer node 0"));

    cutPower(0);
    SURVIVORS.forEach(cluster::start);
    await(
        now ->
            now.waiting() == 0
                && SURVIVORS.stream()
                    .allMatch(n -> now.node(n).state() == LocalCluster.State.SERVING));
    assertThat(Polling.until(PATIENCE, () -> readiness() == 200)).isTrue();
  }

  @Test
  void aNodeThatCannotWriteTheMapIsNotSaidToNeedAnUpgrade() throws IOException {
    start(4);
    Path charter = ClusterLayout.node(dir, 3).path().resolve(CharterFile.NAME);
    Files.createDirectories(charter.resolve("in-the-way"));
    try (Operator operator = new Operator(dir)) {
      operator.order(Order.newBuilder().setReplaceAfterSeconds(1000));
    }

    await(
        now -> {
          assertThat(now.nodes())
              .map(Member::state)
              .doesNotContain(LocalCluster.State.INCOMPATIBLE);
          return hasReason(now, "node 3 " + Callee.FOLDER_FAILS);
        });
  }

  private void cutPower(int node) {
    cluster.kill(node);
    cluster.loseMark(node);
  }

  private void await(Predicate<ClusterStatus> wanted) {
    WithRestorableCluster.await(dir, wanted);
  }

  private static boolean hasReason(ClusterStatus status, String reason) {
    return status.troubles().stream().anyMatch(one -> one.reason().contains(reason));
  }

  private int readiness() {
    URI page = URI.create("http://127.0.0.1:" + (basePort + 5) + "/readyz");
    return http.sendAsync(HttpRequest.newBuilder(page).build(), BodyHandlers.discarding())
        .join()
        .statusCode();
  }
}
