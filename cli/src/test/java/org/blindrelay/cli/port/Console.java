package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;

/** What an operator sees of three nodes that serve metrics, and scrub every second. */
final class Console {
  private static final int MAX_POLLS = 1200;

  private final HttpClient http = HttpClient.newHttpClient();
  private final int basePort = LocalCluster.freeBasePort();

  void configure(LocalCluster cluster) {
    for (int node = 0; node < 3; node++) {
      Path file = cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
      settings.addProperty("monitor", address(node));
      settings.addProperty("scrub_every_hours", 1.0 / 3600);
      settings.addProperty("scrub_mib_per_second", 64);
      settings.addProperty("reclaim_after_days", 1.0 / 86_400);
      Disk.write(file, settings.toString());
    }
  }

  /** The last of the range, which a cluster of three would not take. */
  private String address(int node) {
    return "127.0.0.1:" + (basePort + 15 - node);
  }

  HttpResponse<String> get(int node, String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address(node) + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }

  double metric(int node, String name) throws IOException, InterruptedException {
    String start = "blindrelay_" + name + " ";
    String page = get(node, "/metrics").body();
    String line = page.lines().filter(each -> each.startsWith(start)).findAny().orElseThrow();
    return Double.parseDouble(line.substring(start.length()));
  }

  void awaitReady(int node) throws Exception {
    await("node " + node + " is ready", () -> get(node, "/readyz").statusCode() == 200);
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    boolean holds = condition.call();
    for (int i = 0; i < MAX_POLLS && !holds; i++) {
      Thread.sleep(50);
      holds = condition.call();
    }
    assertThat(holds).as(what).isTrue();
  }
}
