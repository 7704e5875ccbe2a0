package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The quick start, and syncs on the cluster that it starts. */
@Tag("slow")
class PortSyncTest {
  @TempDir static Path dir;
  private static Shell shell;
  private static String exampleOutput;

  @BeforeAll
  static void runTheExample() throws IOException {
    shell = new Shell(dir);
    exampleOutput = shell.ok(Harbour.example());
    shell.ok(
        Harbour.enrol("t2", "writer") + "blindrelay --home t1 sync; blindrelay --home t2 sync");
  }

  @AfterAll
  static void stopTheCluster() {
    try {
      shell.ok(
          "pid=$(cat c/node-0/pid); blindrelay cluster down --dir c; test ! -s /proc/$pid/cmdline");
      assertThat(shell.json("blindrelay cluster status --dir c --json").get("serving").getAsInt())
          .isZero();
    } finally {
      Harbour.stop(dir);
    }
  }

  @Test
  void theExamplePrintsItsDocument() {
    assertThat(exampleOutput).endsWith("\n{\"hull\":{\"frame12\":\"pitted\"}}\n");
  }

  @Test
  void aTabletSavesTheChangesOfAShipmateThatNeverArrives() throws InterruptedException {
    shell.ok("echo '{\"rudder\": \"bent\"}' | blindrelay --home t1 doc put aurora stern");
    Shell.Job serving = shell.start("exec blindrelay --home t2 peer serve --port 0");
    try {
      String address = serving.awaitOutput("\n").strip().replace("Listening on ", "");
      JsonObject handed = shell.json("blindrelay sync --home t1 --json --peer " + address);
      assertThat(handed.get("changes_sent").getAsInt()).isEqualTo(1);
      assertThat(handed.get("up_to_date").getAsBoolean()).isFalse();
      String port = address.replace("127.0.0.1:", "");
      shell.fails(Exit.FAILED, "blindrelay --home t1 peer serve --port " + port, port);
    } finally {
      serving.process().destroy();
      serving.await();
    }
    assertThat(unacked("t1")).isEqualTo(1);
    assertThat(unacked("t2")).isEqualTo(1);

    JsonObject relayed = shell.json("blindrelay --home t2 sync --json");
    assertThat(relayed.keySet())
        .contains("as_of", "changes_received", "bytes_sent", "bytes_received");
    assertThat(relayed.get("up_to_date").getAsBoolean()).isTrue();
    assertThat(relayed.get("changes_sent").getAsInt()).isEqualTo(1);

    JsonObject accessOnly = shell.json("blindrelay --home admin sync --access-only --json");
    assertThat(accessOnly.get("up_to_date").getAsBoolean()).isFalse();
    assertThat(accessOnly.get("changes_received").getAsInt()).isZero();
    assertThat(
            shell.ok(
                "export BLINDRELAY_HOME=admin; blindrelay sync; blindrelay doc get aurora stern"))
        .endsWith("{\"rudder\":\"bent\"}\n");
    shell.ok("blindrelay --home t1 sync");
  }

  @Test
  void aChangeStaysUnsavedWithOneServerAndIsSavedOnceTheOthersReturn() {
    shell.ok(
        """
        kill -9 $(cat c/node-0/pid c/node-1/pid)
        echo '{"keel": "sound"}' | blindrelay --home t1 doc put aurora keel
        """);
    Shell.Result refused = shell.run("blindrelay --home t1 sync --timeout 1 --json");
    assertThat(refused.status()).isEqualTo(Exit.NOT_UP_TO_DATE);
    assertThat(JsonParser.parseString(refused.out()).getAsJsonObject().get("up_to_date"))
        .hasToString("false");
    assertThat(unacked("t1")).isEqualTo(1);

    shell.fails(Exit.FAILED, "blindrelay cluster up --dir c --nodes 4", "another --nodes");
    shell.ok(
        """
        blindrelay cluster start --dir c --node 1
        blindrelay cluster up --dir c --nodes 3 --org org.json
        blindrelay --home t1 sync
        """);
    assertThat(unacked("t1")).isZero();
    shell.ok("blindrelay --home t2 sync");
  }

  @Test
  void concurrentEditsMergeToEqualBytesAndKeepTheLosingValue() {
    String both =
        shell.ok(
            """
            echo '{"paint": "red"}' | blindrelay --home t1 doc put aurora deck
            echo '{"paint": "grey", "rail": 2}' | blindrelay --home t2 doc put aurora deck
            for home in t1 t2 t1; do blindrelay --home $home sync >/dev/null; done
            for home in t1 t2; do blindrelay --home $home doc get aurora deck; done
            """);
    assertThat(both.lines().distinct()).singleElement().asString().contains("\"rail\":2");
    assertThat(shell.ok("blindrelay --home t1 doc conflicts aurora deck"))
        .contains("/paint", "\"red\"  by tablet-1", "\"grey\"  by t2");
    String id =
        shell
            .ok("blindrelay --home t1 doc conflicts aurora deck")
            .lines()
            .findFirst()
            .orElseThrow();
    shell.ok("blindrelay --home t1 doc resolve aurora deck " + id.replaceAll(".* ", "") + " 1");
    assertThat(shell.ok("blindrelay --home t1 doc conflicts aurora deck")).isEmpty();
    assertThat(shell.ok("blindrelay --home t1 doc history aurora deck --values"))
        .containsOnlyOnce("disputed")
        .containsPattern("/paint: .* -> .*  \\(disputed");
    assertThat(shell.ok("blindrelay --home t1 doc get aurora deck"))
        .isNotIn(both.lines().map(line -> line + "\n").toList());
    shell.ok("for home in t1 t2; do blindrelay --home $home sync; done");
  }

  // plumb-2
  @Test
  void noCommandPrintsADisputedValueWithoutItsMark() {
    shell.ok(
        """
        blindrelay --home t1 index add aurora gauge /gauge
        blindrelay --home t1 index add aurora words --text
        echo '{"gauge": "7 mm", "rows": [{"mm": 7}]}' | blindrelay --home t1 doc put aurora keel
        echo '{"gauge": "8 mm", "rows": [{"mm": 8}]}' | blindrelay --home t2 doc put aurora keel
        for home in t1 t2 t1; do blindrelay --home $home sync; done
        """);
    String t1 = "blindrelay --home t1 ";
    for (String reader :
        List.of("query aurora", "search aurora mm", "query aurora --count-by gauge", "feed '*'")) {
      assertThat(shell.ok(t1 + reader).lines().filter(line -> line.contains(" mm")))
          .singleElement()
          .asString()
          .endsWith("\thas conflicts");
    }
    assertThat(shell.ok(t1 + "query aurora --with-space 2>&1")).contains("'keel' in aurora has");
    assertThat(shell.ok(t1 + "export aurora | tee all.jsonl")).contains("\"disputed\":[\"/gauge\"");
    shell.fails(Exit.FAILED, t1 + "import aurora all.jsonl", "had conflicts");
    shell.fails(Exit.FAILED, t1 + "query aurora --csv", "'keel' has a conflict");
    assertThat(shell.ok(t1 + "query aurora --csv --where-json '$conflicts' eq false"))
        .doesNotContain("keel");
    assertThat(shell.ok(t1 + "doc export aurora keel | blindrelay doc verify --org org.json"))
        .contains("is disputed at '/gauge'");
    shell.ok(t1 + "doc delete aurora keel");
    assertThat(shell.ok(t1 + "query aurora --with-space 2>&1")).contains("'keel' in aurora has");
    shell.ok("for home in t1 t2; do blindrelay --home $home sync; done");
  }

  private static int unacked(String home) {
    return shell.json("blindrelay status --json --home " + home).get("unacked_changes").getAsInt();
  }
}
