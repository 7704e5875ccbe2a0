package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.server.WithRestorableCluster.PATIENCE;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four real nodes, and what their operator is told. */
@Tag("slow")
class OutagesTest {

  @TempDir Path dir;

  private final int basePort = LocalCluster.freeBasePort(5);
  private final HttpClient http = HttpClient.newHttpClient();
  private LocalCluster cluster;

  @BeforeEach
  void start() {
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.create(dir, 4, basePort, LocalClusterTest.ORGANIZATION, options);
    Path file = ClusterLayout.node(dir, 0).path().resolve("node.json");
    JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
    settings.addProperty("monitor", "127.0.0.1:" + (basePort + 4));
    Disk.write(file, settings.toString());
    cluster.up();
  }

  @AfterEach
  void down() {
    cluster.down();
  }

  @Test
  void aNodeThatIsLeftAloneIsNotReady() {
    assertThat(Polling.until(PATIENCE, () -> readiness() == 200)).isTrue();
    List.of(1, 2, 3).forEach(cluster::kill);
    assertThat(Polling.until(PATIENCE, () -> readiness() == 503)).isTrue();
  }

  private int readiness() {
    URI page = URI.create("http://127.0.0.1:" + (basePort + 4) + "/readyz");
    return http.sendAsync(HttpRequest.newBuilder(page).build(), BodyHandlers.discarding())
        .join()
        .statusCode();
  }
}
