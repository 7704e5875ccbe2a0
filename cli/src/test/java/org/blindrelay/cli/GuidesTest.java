package org.blindrelay.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of head office's guides, on a cluster. */
class GuidesTest {
  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void start() throws IOException {
    shell = new Shell(dir);
    shell.ok(Harbour.example());
  }

  @AfterEach
  void stop() {
    Harbour.stop(dir);
  }

  private static String commandsOf(String guide) throws IOException {
    return Pattern.compile("(?s)```sh\n(.*?)```")
        .matcher(Files.readString(Checkout.ROOT.resolve("docs").resolve(guide)))
        .results()
        .map(block -> block.group(1))
        .collect(joining());
  }

  @Test
  void allSpaces() throws IOException, SQLException {
    String repo = "repo='" + Checkout.ROOT + "'\n";
    String commands = commandsOf("all-spaces.md");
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
  void people() throws IOException {
    assertThat(shell.ok(commandsOf("people.md")))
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
