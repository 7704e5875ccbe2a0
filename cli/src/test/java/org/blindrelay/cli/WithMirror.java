package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The quick start's cluster, and the commands of the mirror's page, with real processes. */
abstract class WithMirror {
  static final String PHOTO =
      """
      head -c 3000000 /dev/urandom > hull.jpg
      blindrelay --home t1 doc attach aurora survey-2027 hull hull.jpg
      blindrelay --home t1 sync
      """;

  @TempDir Path dir;
  Shell shell;
  String monitor;

  /** Starts the mirror, waits until it is current, and stops it when the script ends. */
  String running;

  @BeforeEach
  void start() throws IOException {
    shell = new Shell(dir);
    shell.ok(Harbour.example());
    monitor = "127.0.0.1:" + LocalCluster.freeBasePort();
    running =
        "trap 'kill $(jobs -p) || true; wait' EXIT\n" + block(0).replace("127.0.0.1:7490", monitor);
  }

  @AfterEach
  void stop() {
    if (LocalCluster.exists(dir.resolve("new"))) {
      LocalCluster.open(dir.resolve("new")).down();
    }
    Harbour.stop(dir);
  }

  /** Stops the mirror, founds a cluster of so many nodes, and moves the administrator there. */
  static String founding(int nodes) throws IOException {
    int port = LocalCluster.freeBasePort();
    StringBuilder hosts = new StringBuilder();
    for (int node = 0; node < nodes; node++) {
      hosts.append(" --host 127.0.0.1:").append(port + node);
    }
    return block(2).replaceFirst("( --host \\S+)+", hosts.toString());
  }

  /** Spoils the mirror's largest segment. */
  static String overwrite(int offset, int bytes) {
    return "dd if=/dev/zero of=$(ls -S m/data/segments/* | sed -n 1p) conv=notrunc status=none"
        + (" bs=1 seek=" + offset + " count=" + bytes + "\n");
  }

  static String block(int number) throws IOException {
    return GuidesTest.blocksOf("operations/mirror.md").get(number);
  }
}
