package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the figures in docs/operations/sizing.md. It runs only by name, and needs SeaweedFS. */
class ColdBenchmark {
  private static final int PHOTOS = Integer.getInteger("photos", 700);
  private static final int PHOTO_BYTES = Integer.getInteger("photoBytes", 3_000_000);
  private static final int SHIPS = 10;
  private static final long OLD_BYTES = (long) PHOTOS / SHIPS * (SHIPS - 1) * PHOTO_BYTES;
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @TempDir Path dir;
  private final int storesPort = LocalCluster.freeBasePort(20);
  private LocalCluster cluster;

  @Test
  void nineTenthsCold() throws IOException {
    List<String> guide = GuidesTest.blocksOf("operations/cold-tier.md");
    try (Port port = new Port(dir.resolve("port"), made -> cluster = made)) {
      Shell shell = new Shell(dir);
      shell.ok(ColdTierTest.onPorts(guide.get(1), storesPort));
      JsonObject settings =
          JsonParser.parseString(
                  ColdTierTest.onPorts(guide.get(2), storesPort).split("END'?", 3)[1])
              .getAsJsonObject();
      settings.getAsJsonObject("cold").addProperty("move_mib_per_second", 10_000);
      settings.getAsJsonObject("cold").addProperty("scrub_mib_per_second", 0.1);
      settings.addProperty("compact_after_seconds", 5);

      List<Device> authors =
          IntStream.range(0, SHIPS).mapToObj(ship -> photograph(port, "ship" + ship)).toList();
      measure("rebuild while empty", this::rebuild);
      measure("upload", () -> authors.stream().skip(1).forEach(Port::sync));
      measure("download while hot", () -> download(port));
      measure("rebuild while hot", this::rebuild);
      backUp(shell, "first backup");

      restartWith(settings);
      measure("move", () -> await(node -> total(node, "cold_moved_bytes") - OLD_BYTES));
      measure(
          "give room back", () -> await(node -> OLD_BYTES / 20 - bytesIn(cluster.dataDir(node))));
      say("node 1 keeps %,d bytes for %,d cold", bytesIn(cluster.dataDir(1)), OLD_BYTES);
      settings.getAsJsonObject("cold").addProperty("after_days", 30);
      restartWith(settings);
      measure("rebuild with all cold", this::rebuild);
      Port.sync(authors.get(0));
      measure("download while cold", () -> download(port));
      measure("rebuild with 90% cold", this::rebuild);
      backUp(shell, "second backup");
    } finally {
      ColdTierTest.stopStores(dir, storesPort);
    }
  }

  private static Device photograph(Port port, String ship) {
    Device author = port.writer(ship);
    for (int photo = 0; photo < PHOTOS / SHIPS; photo++) {
      author.space(ship).document("hull").attach("photo-" + photo, new byte[PHOTO_BYTES]);
    }
    return author;
  }

  /** One ship's photos, to a new device. */
  private static void download(Port port) {
    try (Device reader = port.newcomer("ship1", Role.READER)) {
      long start = System.nanoTime();
      Port.sync(reader);
      say("one ship's photos came in %.2f s", (System.nanoTime() - start) / 1e9);
      assertThat(reader.space("ship1").document("hull").attachmentInfo())
          .hasSize(PHOTOS / SHIPS)
          .allMatch(AttachmentInfo::downloaded);
    }
  }

  private void rebuild() {
    cluster.wipe(0);
    long before = cluster.cpuMillis(0);
    cluster.start(0);
    cluster.awaitServing(0, PATIENCE);
    say(
        "node 0 received %,d bytes, in %,d ms of CPU",
        total(0, "bytes_received"), cluster.cpuMillis(0) - before);
  }

  /** Counts the files that are new, since a backup may also delete some. */
  private void backUp(Shell shell, String what) {
    String create = "blindrelay backup create --to backup --dir " + cluster.dataDir(1).getParent();
    String written =
        shell.ok(
            "touch begun; sleep 1; %s >&2; find backup -type f -newer begun -printf '%%s\\n'"
                .formatted(create));
    say("%s wrote %,d bytes", what, written.lines().mapToLong(Long::parseLong).sum());
  }

  private void restartWith(JsonObject more) {
    cluster.down();
    for (int node : cluster.present()) {
      Path file = cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
      settings.asMap().putAll(more.asMap());
      Disk.write(file, settings.toString());
    }
    cluster.up();
  }

  private void measure(String what, Runnable step) {
    long start = System.nanoTime();
    long cpu = cluster.cpuMillis(1) + cluster.cpuMillis(2);
    step.run();
    say(
        "%s: %.1f s, and %,d ms of CPU on each of nodes 1 and 2",
        what,
        (System.nanoTime() - start) / 1e9,
        (cluster.cpuMillis(1) + cluster.cpuMillis(2) - cpu) / 2);
  }

  /** Until no node has a shortfall. */
  private void await(IntToLongFunction surplus) {
    assertThat(
            Waiting.until(
                PATIENCE,
                () -> {
                  Waiting.sleep(Duration.ofMillis(500));
                  return cluster.present().stream()
                      .allMatch(node -> surplus.applyAsLong(node) >= 0);
                }))
        .isTrue();
  }

  private long total(int node, String measure) {
    return cluster.totals(node, PATIENCE).get(measure);
  }

  private static long bytesIn(Path data) {
    return Stream.of(data.toFile().listFiles(), data.resolve("segments").toFile().listFiles())
        .flatMap(Stream::of)
        .mapToLong(File::length)
        .sum();
  }

  @FormatMethod
  private static void say(String format, Object... values) {
    System.out.println("cold: " + format.formatted(values));
  }
}
