package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** One device with no cluster: editing, and bad input. */
@Tag("slow")
class DocCommandTest {
  private static final String HOME = "export BLINDRELAY_HOME=admin\n";

  @TempDir static Path dir;
  private static Shell shell;

  @BeforeAll
  static void makeADevice() {
    shell = new Shell(dir);
    shell.ok(HOME + "blindrelay org create Tidewater > org.json; blindrelay space create s");
  }

  @Test
  void aWordThatLooksLikeTheHelpOptionIsRefusedOrTakenAsText() {
    shell.fails(2, HOME + "echo '{}' | blindrelay doc put s -hull-12", "DOC");
    shell.fails(2, HOME + "echo '{}' | blindrelay doc put s -h", "--");
    String out =
        shell.ok(
            HOME
                + """
                echo '{"tide": "-high"}' | blindrelay doc put s -- -hull-12
                blindrelay index add s tide /tide
                blindrelay query s --where tide eq -high --where tide ne --
                """);
    assertThat(out).contains("-hull-12");
  }

  @Test
  void aSearchFindsWordsThatLieInTwoIndexes() {
    String out =
        shell.ok(
            HOME
                + """
                blindrelay space create two
                echo '{"title": "Rust", "notes": "at the bow"}' | blindrelay doc put two found
                blindrelay index add two title /title --text
                blindrelay index add two notes /notes --text
                blindrelay search two rust , bow
                """);
    assertThat(out).contains("found\t");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNameThatHoldsTheReplacementCharacterCanBeGiven() {
    String name = "$'Troms\\xef\\xbf\\xbd'";
    shell.ok(HOME + "echo '{\"a\": 1}' | blindrelay doc put s " + name);
    assertThat(shell.ok(HOME + "blindrelay doc get s " + name)).contains("\"a\"");
  }

  @Test
  void thatNeedsNoProcAndLetsNoBadByteThrough() {
    // From a file, the JVM's arguments are not in /proc.
    String script =
        """
        mkdir -p jdk/bin
        cat > jdk/bin/java <<END
        #!/usr/bin/env bash
        printf '"%s"\\n' "\\$@" > arguments
        exec "$JAVA_HOME/bin/java" @arguments
        END
        chmod +x jdk/bin/java
        echo '{}' | JAVA_HOME=$PWD/jdk blindrelay doc put s $'Bod\\xef\\xbf\\xbd'
        """;
    shell.ok(HOME + script);
    shell.fails(
        Exit.USAGE, HOME + "blindrelay doc get s $'Bod\\xef\\xbf\\xbd\\xf8'", "is not UTF-8");
  }

  @Test
  void aPipeThatHasANameIsReadLikeStandardInput() {
    String script =
        """
        blindrelay doc put s piped <(echo '{}')
        blindrelay doc attach s piped scan <(seq 60000)
        blindrelay doc attachment s piped scan | cmp - <(seq 60000)
        blindrelay import s <(echo '{"id": "piped-too"}') --name-at /id
        """;
    assertThat(shell.ok(HOME + script)).contains("Imported 1 document");
    shell.fails(Exit.FAILED, HOME + "blindrelay file read <(echo)", "Copy it to a file");
  }

  @Test
  void anImportReportsItsBadLinesAsJsonThoughItWritesNothing() {
    String script =
        """
        printf '{"name": "fine", "value": {}}\\nnot json\\n' > half
        blindrelay import s half --json || test $? = 1
        """;
    assertThat(shell.json(HOME + script).toString())
        .contains("\"imported\":0", "\"refused\":1", "\"line\":2");
  }

  @Test
  void aConflictsKeyCannotSteerTheTerminal() {
    String out =
        shell.ok(
            """
            blindrelay --home one org create Tidewater > one.json
            blindrelay --home one space create s
            cp -r one twin
            echo '{"x\\n\\u001b[2J": 1}' | blindrelay --home one doc put s d
            echo '{"x\\n\\u001b[2J": 2}' | blindrelay --home twin doc put s d
            blindrelay --home twin file write twin.work
            blindrelay --home one file read twin.work
            blindrelay --home one doc conflicts s d
            """);
    assertThat(out).contains("/x\\u000a\\u001b[2J").doesNotContain("\033");
    // ledger-6
    assertThat(shell.ok("blindrelay --home one doc get s d 2>&1")).contains("has conflicts");
    assertThat(shell.ok("blindrelay --home twin doc get s d 2>&1")).doesNotContain("conflict");
  }

  @Test
  void namesValuesAndAttachmentsSurviveTheCLocale() {
    String out =
        shell.ok(
            HOME
                + """
                echo '{"é": "船🚢", "n": 12345678901234567890.10}' | blindrelay doc put s Ærø
                blindrelay doc get s Ærø | sed 's/船/ship/' | blindrelay doc put s Ærø
                head -c 700000 /dev/urandom > fotó.jpg
                blindrelay doc attach s Ærø @photo fotó.jpg
                blindrelay doc attachment s Ærø @photo | cmp - fotó.jpg
                blindrelay doc get s Ærø
                blindrelay doc list s
                """);
    assertThat(out.lines()).contains("{\"n\":12345678901234567890.10,\"é\":\"ship🚢\"}", "Ærø");
  }

  @Test
  void unsentAttachmentsAreCountedAndOutliveABudgetOfNothing() {
    String out =
        shell.ok(
            HOME
                + """
                echo '{}' | blindrelay doc put s album
                head -c 700000 /dev/urandom > bow.jpg
                echo small > small.jpg
                blindrelay doc attach s album bow bow.jpg --preview small.jpg
                blindrelay attachments budget 0
                blindrelay doc attachments s album --long
                blindrelay attachments budget 1.5GB
                blindrelay attachments policy s album --set on_demand
                blindrelay status
                """);
    assertThat(out)
        .containsPattern("on_device +here +700,000 +bow")
        .contains("of a budget of 1,500.0 MB", "on_demand", " to send (");
  }

  @Test
  void aPastVersionCanBeReadAndAnExportVerifiedWithNoDevice() {
    String out =
        shell.ok(
            HOME
                + """
                echo '{"v": 1}' | blindrelay doc put s past
                echo '{"v": 2}' | blindrelay doc put s past
                blindrelay doc history s past > changes
                blindrelay doc get s past --at "$(head -c 12 changes)"
                blindrelay doc export s past > past.history
                BLINDRELAY_HOME= blindrelay doc verify past.history --org org.json
                """);
    assertThat(out).startsWith("{\"v\":1}\n").contains("{\"v\":2}\nVerified 2 changes to past");
    assertThat(shell.ok(HOME + "blindrelay doc history s past --values"))
        .containsPattern("written 20.*Z \\(author's clock\\)\n    /v: 1 -> 2");
    shell.fails(
        Exit.FAILED,
        "head -c -1 past.history | blindrelay doc verify --org org.json",
        "does not verify");
    shell.fails(Exit.USAGE, "blindrelay doc verify past.history", "--org");
  }

  @Test
  void aReportOnTheFirmsFormIsSignedAmendedIssuedAndVerified() {
    String out =
        shell.ok(
            HOME
                + ("form=" + Checkout.ROOT.resolve("example/forms/thickness.json") + "\n")
                + """
                id=$(blindrelay form publish "$form" s)
                echo '{"$form": "'$id'", "vessel": "A", "date": "2027-01-05", "gauge": {"serial": "7"}}' |
                  blindrelay doc put s hull
                load() { printf 'Point;Measured\\nf12;%s' $1 | blindrelay csv import s --table hull /readings --key point; }
                load 11,5
                blindrelay doc review s hull | awk '/^Version/ { print $2 }' > version
                blindrelay doc sign s hull "$(cat version)"
                load 7,9
                blindrelay doc review s hull
                blindrelay query s --sign-off amended --csv
                blindrelay doc issue s hull > hull.html
                BLINDRELAY_HOME= blindrelay doc verify hull.html --org org.json
                """);
    assertThat(out)
        .contains(
            "amended /readings/0/measured: 11.5 -> 7.9",
            "\n\"hull\",",
            "Verified hull of Tidewater");
    shell.fails(Exit.USAGE, HOME + "blindrelay query '*' --csv", "--csv takes one space");
    shell.fails(
        Exit.FAILED,
        HOME + "blindrelay doc sign s hull $(cat version) --reason x",
        "not the present version");
    shell.fails(
        Exit.FAILED,
        "sed 's/>11.5</>12.5</' hull.html | blindrelay doc verify --org org.json",
        "was changed");
    shell.fails(Exit.USAGE, "blindrelay doc verify hull.html", "--org");
  }

  @Test
  void anEditStopsAtItsFirstBadLineAndAppliesNoPartOfIt() {
    shell.fails(
        Exit.FAILED,
        HOME
            + """
            blindrelay doc edit s log <<'END'
            [{"op":"add","path":"/n","value":1},{"op":"add","path":"/t","value":"ab"}]

            [{"op":"increment","path":"/n","by":2},{"op":"splice","path":"/t","at":1,"delete":0,"insert":"-"}]
            [{"op":"increment","path":"/n","by":100},{"op":"remove","path":"/absent"}]
            [{"op":"increment","path":"/n","by":1000}]
            END
            """,
        "line 4 of standard input",
        "/absent");
    assertThat(shell.ok(HOME + "blindrelay doc get s log")).isEqualTo("{\"n\":3,\"t\":\"a-b\"}\n");
    assertThat(shell.ok(HOME + "blindrelay doc history s log").lines()).hasSize(2);
  }

  @Test
  void aDeletedDocumentCanBeRestored() {
    shell.ok(HOME + "echo '{\"a\":1}' | blindrelay doc put s old; blindrelay doc delete s old");
    shell.fails(Exit.FAILED, HOME + "blindrelay doc get s old", "deleted");
    assertThat(shell.ok(HOME + "blindrelay doc restore s old; blindrelay doc get s old"))
        .isEqualTo("{\"a\":1}\n");
  }

  @Test
  void badInputGetsAPlainMessage() {
    fails("BLINDRELAY_PASSPHRASE=wrong blindrelay status", "passphrase");
    fails("blindrelay org create Again", "already");
    fails("blindrelay status --home nowhere", "nowhere");
    fails("echo '{\"a\": ' | blindrelay doc put s d", "standard input", "malformed");
    fails("printf '{\"a\": \"\\xff\"}' | blindrelay doc put s d", "not UTF-8");
    fails("blindrelay doc put s d absent.json", "absent.json", "no such file");
    fails("blindrelay doc get s unwritten", "unwritten");
    fails("blindrelay doc list borealis", "borealis");
    fails("blindrelay space add s stranger --role reader", "stranger");
    fails("blindrelay org show > /dev/full", "cannot write to standard output");
    fails("blindrelay cluster status --dir nowhere", "holds no cluster");
    fails("echo '{\"sevrers\": 3}' > w.json; blindrelay fleet run w.json --out o.json", "sevrers");
  }

  @Test
  void aBusyPortLeavesNoClusterBehind() throws IOException {
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port = String.valueOf(busy.getLocalPort());
      fails("blindrelay cluster up --dir c --org org.json --base-port " + port, port, "in use");
    }
    assertThat(dir.resolve("c")).doesNotExist();
  }

  @Test
  void wrongUsageHasItsOwnStatus() {
    shell.fails(Exit.USAGE, "blindrelay", "--help");
    shell.fails(Exit.USAGE, "blindrelay synk", "sync");
    shell.fails(Exit.USAGE, "blindrelay doc get s", "DOC");
    shell.fails(Exit.USAGE, "blindrelay status", "--home");
    shell.fails(Exit.USAGE, "blindrelay sync --timeout soon", "seconds");
    shell.fails(Exit.USAGE, HOME + "blindrelay doc get s $'\\xff'", "not UTF-8");
  }

  private static void fails(String script, String... words) {
    shell.fails(Exit.FAILED, HOME + script, words);
  }
}
