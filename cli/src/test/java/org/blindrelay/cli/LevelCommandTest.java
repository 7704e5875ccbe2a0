package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The format level, through the command line. {@code release/mixed-fleet} has the real 0.6.0. */
@Tag("slow")
class LevelCommandTest {
  private static final String LEVEL = "blindrelay --home admin org level";

  @TempDir Path dir;

  @AfterEach
  void stopTheCluster() {
    Harbour.stop(dir);
  }

  @Test
  void aRaiseNeedsAnAdministratorEveryNodeAndAConfirmation() throws IOException {
    Shell shell = new Shell(dir);
    shell.ok(Harbour.example().replace("org create", "org create --level 0.5"));

    shell.fails(2, LEVEL + " 0.4", "0.5, 0.6");
    shell.fails(1, "blindrelay --home t1 org level 0.6 --yes", "not an administrator");
    shell.fails(1, LEVEL + " 0.6", "will still save its work", "Nothing was changed", "--yes");
    shell.ok("pid=$(cat c/node-2/pid); kill $pid; while kill -0 $pid; do sleep 0.1; done");
    shell.fails(1, LEVEL + " 0.6 --yes", "was not raised", "node 2");
    assertThat(shell.ok(LEVEL).strip()).isEqualTo("0.5");

    shell.ok(LEVEL + " 0.6 --yes --force");
    shell.ok("blindrelay --home admin sync && blindrelay --home t1 sync");

    assertThat(shell.ok("blindrelay --home t1 org level").strip()).isEqualTo("0.6");
    shell.ok(LEVEL + " 0.6");
    shell.fails(1, LEVEL + " 0.5 --yes", "never goes down");

    String status = "blindrelay --home admin status 2>&1";
    assertThat(shell.ok(status)).contains("'org level 0.7'");
    shell.ok(LEVEL + " 0.7 --yes --force");
    assertThat(shell.ok(status)).doesNotContain("org level");
  }
}
