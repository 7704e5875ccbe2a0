package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the tutorial, and of guides for head office and the host, on a cluster. */
@Tag("slow")
class GuidesTest {
  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void start() {
    shell = new Shell(dir);
  }

  @AfterEach
  void stop() {
    Harbour.stop(dir);
  }

  static String commandsOf(String guide) throws IOException {
    return String.join("", blocksOf(guide));
  }

  static List<String> blocksOf(String guide) throws IOException {
    return blocksOf(guide, "sh");
  }

  static List<String> blocksOf(String guide, String language) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Checkout.ROOT.resolve("docs").resolve(guide)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  @Test
  void tutorial() throws IOException {
    // The folder that the tutorial makes is this test's, so that its cluster is always stopped.
    String before = "ln -s \"$(type -P blindrelay)\" .; mktemp() { pwd; }\n";
    String commands =
        commandsOf("tutorial.md").replace("7400", String.valueOf(LocalCluster.freeBasePort()));
    assertThat(shell.ok(before + commands).lines())
        .containsSubsequence(String.join("", blocksOf("tutorial.md", "text")).lines().toList())
        .anyMatch(line -> line.startsWith("/verdict  (written at once)"));
    assertThat(dir.resolve("c/node-0/data")).as("what it searches").isNotEmptyDirectory();
  }

  @Test
  void containers() throws IOException {
    String settings =
        "deploy='%s' port=%d monitor=%d\n"
            .formatted(
                Checkout.ROOT.resolve("deploy"),
                LocalCluster.freeBasePort(),
                LocalCluster.freeBasePort());
    String before =
        """
        blindrelay --home admin org create Tidewater > org.json
        hosts=(127.0.0.1:$port 127.0.0.1:$((port + 1)) 127.0.0.1:$((port + 2)))
        """;
    String after =
        """
        trap 'kill $(jobs -p); wait; rm -r c' EXIT
        pod() {
          mkdir -p volume-$1
          HOSTNAME=blindrelay-$1 NODE_DIR=volume-$1/node SEED_DIR=seeds LISTEN=${hosts[$1]-} \\
            MONITOR=127.0.0.1:$((monitor + $1)) "$deploy/start-node" 2> log-$1 &
        }
        probe() {
          for path in $(grep -o 'path: /[a-z]*' "$deploy/kubernetes/cluster.yaml" | cut -c7-); do
            curl -fs --retry 120 --retry-all-errors --retry-delay 1 -o answer 127.0.0.1:$((monitor + $1))$path
          done
        }
        echo '{"listen": null, "scrub_every_hours": 200}' > c/node-1/node.json
        tar -C c/node-1 -czf seeds/blindrelay-1.tgz .
        for i in 0 1 2; do pod $i; done
        blindrelay cluster begin --dir c
        for i in 0 1 2; do probe $i; done
        grep -q scrub_every_hours volume-1/node/node.json
        rm -r seeds
        kill $!; wait $! || true
        pod 2; probe 2
        blindrelay --home admin org connect c/cluster.json
        blindrelay --home admin sync
        pod 3; wait $! || cat log-3
        """;
    assertThat(shell.ok(settings + before + blocksOf("operations/containers.md").get(1) + after))
        .contains("the volume has no node");
  }

  @Test
  void review() throws IOException {
    shell.ok(Harbour.example());
    String onDemand = "blindrelay --home admin attachments policy aurora --set on_demand\n";
    assertThat(shell.ok(onDemand + commandsOf("guides/review.md")))
        .contains("with 1 photo", "deck-2027\t{", "The originals are the signed ones.");
    assertThat(dir.resolve("deck.html"))
        .content()
        .contains("Cracked weld", "deck-2026")
        .doesNotContain("Worn rail", "risk")
        .hasSizeLessThan(30_000);
    shell.fails(
        1, "blindrelay --home admin doc issue aurora deck-2027 --whole", "signed by its previews");
    assertThat(
            shell.ok(
                "blindrelay --home admin form retire deck '*'; blindrelay --home admin form list aurora"))
        .contains("retired");
  }

  @Test
  void allSpaces() throws IOException, SQLException {
    shell.ok(Harbour.example());
    String repo = "repo='" + Checkout.ROOT + "'\n";
    String commands = commandsOf("guides/all-spaces.md");
    assertThat(shell.ok(repo + commands))
        .contains("aurora\tsurvey-2027\t{", "deneb\tsurvey-2027\t{", "1\t\"deneb\"")
        .contains("aurora\tsurvey-2027\texists\tsaved\ttablet-1\t{", "2 changed; up to date");
    shell.ok("blindrelay --home admin doc delete deneb survey-2027");
    assertThat(shell.ok(repo + commands.substring(commands.lastIndexOf("java -cp"))))
        .contains("1 changed");
    try (Connection sql = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("fleet.db"));
        ResultSet row =
            sql.createStatement()
                .executeQuery("SELECT group_concat(space || ' ' || authors) FROM documents")) {
      assertThat(row.getString(1)).isEqualTo("aurora tablet-1");
    }
  }

  @Test
  void erasure() throws IOException {
    shell.ok(Harbour.example());
    List<String> blocks = blocksOf("guides/erasure.md");
    shell.ok(blocks.get(0) + "[ \"$(cat t1/* | wc -c)\" -gt 2000000 ]");

    // The guide's commands must leave someone else's request alone.
    shell.ok("blindrelay --home admin erasure request aurora survey-2027");
    assertThat(shell.ok(blocks.get(1) + blocks.get(2)))
        .containsPattern("aurora +medical-17 +2 +1 +0 +\\d+ +requested by admin")
        .containsPattern("aurora +survey-2019 +1 +0 +0 +\\d+ +named here")
        .containsPattern("aurora +medical-17 +1 +0 +0 +\\d+ +came after its erasure");

    assertThat(shell.ok("blindrelay --home t1 sync; blindrelay --home t1 doc list aurora").lines())
        .contains("survey-2027")
        .noneMatch(line -> line.contains("medical-17") || line.contains("survey-2019"));
    shell.fails(1, "blindrelay --home t1 doc get aurora medical-17", "erased for good");
    shell.fails(1, "blindrelay --home admin erasure request aurora nothing", "no document");
    String confirm =
        "blindrelay --home admin erasure confirm aurora --recovery admin-recovery-key.json";
    shell.fails(2, confirm + " --yes", "name the documents");
    shell.fails(1, confirm + " survey-2027 --code 0", "Nothing was erased");
    shell.fails(
        1,
        "BLINDRELAY_RECOVERY_CODE=" + "0".repeat(24) + " " + confirm + " survey-2027 --yes",
        "is locked");
    shell.ok("blindrelay --home t1 doc get aurora survey-2027");
    String code =
        shell.json("blindrelay --home admin erasure plan aurora --json").get("code").getAsString();
    assertThat(shell.ok(confirm + " --code " + code)).contains("survey-2027");
    // The scan had 2 MB, and nothing else here is large.
    shell.ok(
        """
        small() { [ "$(cat "$@" | wc -c)" -lt 1000000 ]; }
        small t1/* && small admin/*
        for try in $(seq 600); do small c/node-*/data/segments/* && exit; sleep 0.2; done; exit 1
        """);
  }

  @Test
  void invitations() throws IOException {
    shell.ok(Harbour.example());
    assertThat(shell.ok(commandsOf("guides/invitations.md")))
        .contains("aurora\n")
        .containsPattern("tablet-7 +inspector-7 +used");
    assertThat(dir.resolve("codes/tablet-7.svg")).content().startsWith("<svg");
  }

  @Test
  void people() throws IOException {
    shell.ok(Harbour.example());
    assertThat(shell.ok(commandsOf("guides/people.md")))
        .contains("create space borealis", "remove laptop-1 of inspector-1 from aurora")
        .containsPattern("warehouse +reader +admin +head office")
        .containsPattern("inspector-1 +laptop-1, tablet-1 +south");
    assertThat(shell.ok("blindrelay --home admin device list"))
        .containsPattern("laptop-1 .* revoked +inspector-1");
    assertThat(shell.run("blindrelay --home l1 sync").err()).contains("revoked");
    assertThat(shell.ok("blindrelay --home hq sync; blindrelay --home hq space list"))
        .contains("aurora", "borealis", "cygnus");
    shell.fails(
        1,
        "blindrelay --home admin people apply staff.csv --confirm 0 --invites invites",
        "Nothing was changed");
    Files.writeString(
        dir.resolve("unclear.csv"), "Person;Team;Space;Role\r\np;north;aurora;writer\r\n");
    shell.fails(
        1,
        "blindrelay --home admin people plan unclear.csv",
        "line 2",
        "either a person or a team");
  }
}
