package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the guide to the cold tier against two real SeaweedFS servers, and goes on from there. */
@Tag("slow")
class ColdTierTest {
  private static final int PHOTO_BYTES = 20_000_000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;
  private final int port = LocalCluster.freeBasePort(20);

  /** Moves the guide's two stores to the twenty ports from this one. */
  static String onPorts(String commands, int port) {
    return Pattern.compile("91([01]0)")
        .matcher(commands)
        .replaceAll(found -> String.valueOf(port + Integer.parseInt(found.group(1))));
  }

  @AfterEach
  void stop() {
    Harbour.stop(dir);
    stopStores(dir, port);
  }

  static void stopStores(Path dir, int port) {
    new Shell(dir).run("cat store-*.pid | xargs -r kill -9"); // Else it lingers for 30 s.
    // SeaweedFS leaves a socket for each port behind.
    new Shell(dir).run("rm -f /tmp/seaweedfs-*-{%d..%d}.sock".formatted(port, port + 19));
  }

  @Test
  void aColdPhotoIsInNoBackupAndNoRebuildAndOutlivesABucketAndAllDisks() throws IOException {
    Shell shell = new Shell(dir);
    assumeTrue(shell.run("type weed jq").status() == 0, "it needs SeaweedFS and jq");
    shell.ok(Harbour.example());
    shell.ok(
        onPorts(GuidesTest.commandsOf("operations/cold-tier.md"), port)
            + ("rm store-" + port + ".pid"));

    LocalCluster cluster = LocalCluster.open(dir.resolve("c"));
    cluster.wipe(0);
    cluster.start(0);
    cluster.awaitServing(0, PATIENCE);
    Map<String, Long> totals = cluster.totals(0, PATIENCE);
    assertThat(totals.get("bytes_received")).isLessThan(PHOTO_BYTES / 5);
    assertThat(totals.get("cold_faults")).as("the stopped store").isPositive();
    assertThat(Files.readString(cluster.logFile(0)))
        .contains("bucket http://127.0.0.1:" + port + "/photos failed")
        .doesNotContain("secret");

    String backedUp =
        shell.ok(
            """
            blindrelay cluster down --dir c >&2
            for node in 0 1 2; do
              blindrelay backup create --dir c/node-$node --to backup-$node
              rm -r c/node-$node/data
              blindrelay backup restore --dir c/node-$node --from backup-$node
            done >&2
            du -sb backup-1 | cut -f1
            """);
    assertThat(Long.parseLong(backedUp.strip())).isLessThan(PHOTO_BYTES / 5);
    for (int node = 0; node < 3; node++) {
      cluster.start(node);
    }
    for (int node = 0; node < 3; node++) {
      cluster.awaitAnswering(node, PATIENCE);
    }
    shell.ok(
        "blindrelay backup confirm --dir c/node-0\n"
            + Harbour.enrol("t2", "reader")
            + """
            blindrelay --home t2 sync
            blindrelay --home t2 doc attachment aurora survey-2027 hull.jpg | cmp - hull.jpg
            """);

    assertThat(packsAt(shell, port + 10)).isEqualTo(5);
    shell.ok(
        "blindrelay --home admin erasure confirm aurora survey-2027"
            + " --recovery admin-recovery-key.json --yes");
    String startBoth =
        GuidesTest.blocksOf("operations/cold-tier.md").get(1).split("(?<=done\n)", 2)[0];
    shell.ok(onPorts(startBoth.replace(" 9110", "").replace("mkdir", "test -d"), port));
    assertThat(Waiting.until(PATIENCE, () -> packsAt(shell, port + 10) == 0)).isTrue();
    assertThat(Waiting.until(PATIENCE, () -> packsAt(shell, port) == 0)).isTrue();
  }

  private static long packsAt(Shell shell, int port) {
    String listing =
        shell.ok(
            "curl -fs --retry 60 --retry-all-errors --retry-delay 1"
                + " --aws-sigv4 aws:amz:us-east-1:s3 --user trial:secret"
                + (" http://127.0.0.1:" + port + "/photos"));
    return Pattern.compile("<Key>packs/\\w+/\\w+/\\w+<").matcher(listing).results().count();
  }
}
