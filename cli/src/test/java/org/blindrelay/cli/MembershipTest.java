package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands on real processes, with Ratis, in long stories that share a cluster. */
@Tag("slow")
class MembershipTest {
  @TempDir Path dir;

  @AfterEach
  void stopTheCluster() {
    Harbour.stop(dir);
  }

  @Test
  void twoReplicasOfAPartitionAreGivenUpOnlyIfTheLossIsAccepted() throws IOException {
    Shell shell = new Shell(dir);
    shell.ok(Harbour.example() + "\nblindrelay --home t1 sync");
    String lost = "blindrelay cluster lost --dir c --node ";
    shell.fails(Exit.FAILED, lost + "0 --accept-data-loss", "node 0 still runs");
    shell.ok("for n in 0 1; do blindrelay cluster stop --dir c --node $n; done");

    shell.fails(Exit.FAILED, lost + "0,1", "66 partitions would lose two", "--accept-data-loss");
    assertThat(mapVersion(shell)).isOne();

    shell.fails(Exit.FAILED, lost + "0", "no answer from node 1", "--accept-data-loss");
    shell.ok("blindrelay cluster up --dir c; blindrelay cluster may-stop --dir c --node 0");
    shell.fails(
        Exit.FAILED, "blindrelay cluster may-stop --dir c --node 0,1", "cannot all be spared");
    shell.fails(Exit.USAGE, "blindrelay cluster may-stop --dir c --node ,", "names no node");
    shell.fails(Exit.USAGE, "blindrelay cluster drain --dir c --node ,", "names no node");
    shell.ok("blindrelay cluster stop --dir c --node 0");
    shell.fails(Exit.FAILED, "blindrelay cluster may-stop --dir c --node 1", "needed for a quorum");
    shell.ok(lost + "0");
    shell.ok("blindrelay cluster stop --dir c --node 1");
    int version = mapVersion(shell);
    shell.fails(Exit.FAILED, lost + "1", "66 partitions would lose two", "--accept-data-loss");
    assertThat(mapVersion(shell)).isEqualTo(version);

    shell.ok(lost + "1 --accept-data-loss; blindrelay cluster add --dir c --nodes 2");
    assertThat(
            shell.ok(
                "blindrelay --home admin sync >&2; blindrelay --home admin doc get aurora survey-2027"))
        .contains("pitted");
  }

  private static int mapVersion(Shell shell) {
    return shell.json("blindrelay cluster status --dir c --json").get("map_version").getAsInt();
  }

  @Test
  void aClusterLosesAVoterForGoodAndCarriesOnUnderNewKeys() throws IOException {
    Shell shell = new Shell(dir);
    shell.ok(Harbour.example().replace("--nodes 3", "--nodes 4") + "\nblindrelay --home t1 sync");
    shell.ok("printf '%064d' 7 > wrong.key");
    shell.fails(
        Exit.FAILED,
        "blindrelay cluster drain --dir c --node 3 --operator-key wrong.key",
        "not this cluster's operator key");

    shell.ok(
        """
        kill -9 $(cat c/node-0/pid)
        blindrelay cluster stop --dir c --node 1
        rm -r c/node-1/data
        blindrelay cluster start --dir c --node 1
        """);
    JsonObject stuck = shell.json("blindrelay cluster status --dir c --json");
    assertThat(stuck.get("map_version").getAsInt()).isOne();
    assertThat(stuck.get("waiting").getAsInt()).isPositive();
    assertThat(stuck.getAsJsonArray("troubles").toString())
        .containsSubsequence("backup confirm", "lost --node 0");
    shell.fails(
        Exit.FAILED,
        "blindrelay cluster lost --dir c --node 0",
        "node 1 has not caught up",
        "--accept-data-loss");
    shell.fails(
        Exit.FAILED,
        "blindrelay cluster lost --dir c --node 0 --accept-data-loss",
        "to vouch for node 1",
        "backup confirm");
    assertThat(mapVersion(shell)).isOne();

    shell.ok(
        """
        blindrelay backup confirm --dir c/node-1
        blindrelay cluster lost --dir c --node 0 --accept-data-loss
        blindrelay cluster remove --dir c --node 0
        cp c/node-2/identity.json old.json
        blindrelay cluster rotate --dir c --node 2
        if cmp -s c/node-2/identity.json old.json; then exit 1; fi
        """);
    JsonObject healed = shell.json("blindrelay cluster status --dir c --json");
    assertThat(healed.get("serving").getAsInt()).isEqualTo(3);
    assertThat(healed.get("voters").toString()).isEqualTo("[1,2,3]");
    assertThat(healed.getAsJsonArray("troubles")).isEmpty();
    shell.fails(Exit.FAILED, "blindrelay cluster start --dir c --node 0", "has left the cluster");

    shell.ok("blindrelay cluster set --dir c --replace-after 5");
    shell.fails(
        Exit.FAILED,
        "blindrelay cluster add --dir c --host 127.0.0.1:" + LocalCluster.freeBasePort(1),
        "node 4 did not answer");

    assertThat(
            shell.ok(
                "blindrelay --home admin sync >&2; blindrelay --home admin doc get aurora survey-2027"))
        .contains("pitted");
  }
}
