package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.SupersededException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node starts, or refuses to, on a host that is not as it should be. */
@Tag("slow")
class ServerStartTest {
  private static final String SERVER = "blindrelay server --dir c/node-0";

  @TempDir Path dir;

  @Test
  void aMisspeltJvmOptionIsNamed() {
    assertThat(new Shell(dir).run("BLINDRELAY_JAVA_OPTS=-XX:MaxRAMPercent=40 " + SERVER).err())
        .contains("Unrecognized VM option 'MaxRAMPercent=40'");
  }

  @Test
  void aSupersededNodeExitsWithTheStatusThatTheUnitDoesNotRestart() {
    int status = SupersededException.EXIT_STATUS;

    new Shell(dir)
        .fails(status, "mkdir -p c/node-0; touch c/node-0/superseded; " + SERVER, "delete");

    assertThat(Checkout.ROOT.resolve("deploy/blindrelay.service"))
        .content()
        .contains("RestartPreventExitStatus=" + status);
  }

  @Test
  void bothUnitsCanWriteADataFolderOnAnotherDiskAndWaitForItsMount() {
    for (String unit : new String[] {"blindrelay.service", "blindrelay-backup.service"}) {
      assertThat(Checkout.ROOT.resolve("deploy").resolve(unit))
          .content()
          .contains("\nProtectSystem=full\n", "\nRequiresMountsFor=/var/lib/blindrelay/data");
    }
  }

  @Test
  void theDailyBackupNeverGoesToTheNodesOwnDiskForWantOfAMount() {
    assertThat(Checkout.ROOT.resolve("deploy/blindrelay-backup.service"))
        .content()
        .contains(
            "--to /var/backups/blindrelay\n", "AssertPathIsMountPoint=/var/backups/blindrelay\n");
  }

  @Test
  void noServerInheritsAPassphrase() throws IOException {
    Shell shell = new Shell(dir);
    shell.ok("export BLINDRELAY_NEW_PASSPHRASE=other\n" + Harbour.example());
    try {
      String environments =
          shell.ok(
              """
              blindrelay cluster stop --dir c --node 0
              blindrelay server --dir c/node-0 &> by-hand.log &
              for i in {1..1200}; do [[ $(cat c/node-0/pid) == $! ]] && break; sleep 0.1; done
              for pid in $(cat c/node-*/pid); do tr '\\0' '\\n' < /proc/$pid/environ; done
              kill $!; wait
              """);
      assertThat(environments).contains("MALLOC_ARENA_MAX").doesNotContain("PASSPHRASE");
    } finally {
      Harbour.stop(dir);
    }
  }

  @Test
  void aCacheThatIsMountedNoexecIsPassedOver() {
    Shell shell = new Shell(dir);
    String mounted = "unshare -m bash -c 'mount -t tmpfs -o noexec tmpfs cache && %s'";
    assumeTrue(shell.run("mkdir cache; " + mounted.formatted("true")).status() == 0, "may mount");
    int port = LocalCluster.freeBasePort();
    shell.ok(
        "blindrelay --home admin org create Tests > org.json\n"
            + ("blindrelay cluster init --dir c --org org.json --host 127.0.0.1:" + port)
            + " --host 127.0.0.1:"
            + (port + 1)
            + " --host 127.0.0.1:"
            + (port + 2));

    // An owned node stops at the end of its input.
    String untilItListens =
        "for i in {1..600}; do [[ -e c/node-0/pid ]] && break; sleep 0.1; done | ";
    Shell.Result result =
        shell.run(
            untilItListens
                + mounted.formatted(
                    "XDG_CACHE_HOME=$PWD/cache BLINDRELAY_JAVA_OPTS=-Dblindrelay.owned=true "
                        + SERVER));

    assertThat(result.status()).as(result.err()).isZero();
    assertThat(dir.resolve("c/node-0/data")).isNotEmptyDirectory();
  }
}
