package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The organization leaves a host that keeps running, through the command line. */
@Tag("slow")
class MoveCommandTest {
  private static final String KEY = " --recovery admin-recovery-key.json";

  @TempDir Path dir;

  @AfterEach
  void stopTheClusters() {
    Harbour.stop(dir);
    if (LocalCluster.exists(dir.resolve("new"))) {
      LocalCluster.open(dir.resolve("new")).down();
    }
  }

  @Test
  void aTabletFromSeaBringsWhatOnlyTheFormerHostHadSaved() throws IOException {
    Shell shell = new Shell(dir);
    shell.ok(Harbour.example());
    shell.ok("echo '{\"hull\": \"cracked\"}' | blindrelay --home t1 doc put aurora report");
    String up = "blindrelay cluster up --dir new --org org.json";
    String move = "blindrelay --home admin org move ";
    shell.ok(up + " --nodes 3 --base-port " + LocalCluster.freeBasePort());
    shell.ok("blindrelay cluster down --dir new");
    shell.fails(1, move + "new/cluster.json" + KEY, "does not take this device");
    shell.ok("blindrelay cluster up --dir new");

    shell.fails(1, "blindrelay --home t1 org move new/cluster.json" + KEY, "not an administrator");
    shell.fails(1, move + "c/cluster.json" + KEY, "names the cluster that is left");

    assertThat(shell.run(GuidesTest.commandsOf("guides/changing-hosts.md")).err())
        .startsWith("Moved");
    shell.fails(1, "blindrelay --home admin org connect c/cluster.json", "moved away");

    shell.ok("blindrelay --home t1 sync");
    Harbour.stop(dir);
    shell.ok("blindrelay --home admin sync");
    assertThat(shell.ok("blindrelay --home admin doc get aurora report")).contains("cracked");
    assertThat(shell.ok("blindrelay --home t1 org losses")).isEmpty();
    shell.fails(1, "blindrelay --home t1 org losses --check org.json", "no proof of a loss");
  }
}
