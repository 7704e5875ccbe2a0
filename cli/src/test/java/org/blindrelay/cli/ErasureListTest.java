package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A list in another form than an erasure expects must not be read as naming other documents. */
@Tag("slow")
class ErasureListTest {
  private static final String CONFIRM = " --from - --recovery key.json --yes --offline";

  @Test
  void onlyAListOfTheExpectedFormErases(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    shell.ok(
        """
        export BLINDRELAY_HOME=h
        blindrelay org create Tidewater > org.json; mv h-recovery-key.json key.json
        blindrelay space create aurora
        printf '{"id": "%s", "t": "%s"}\\n' aurora new a rust b dent c old d old > all
        blindrelay import aurora all --name-at /id
        blindrelay space create borealis; blindrelay import borealis all --name-at /id
        blindrelay index add aurora words --text; blindrelay index add '*' words --text
        blindrelay search '*' rust --with-space > of-all; blindrelay search aurora dent > no-space
        blindrelay search aurora dent --with-space > of-one
        """);
    String erase = " | blindrelay --home h erasure confirm ";
    refuses(shell, "cat of-one" + erase + "borealis", "line 1", "space aurora, not borealis");
    refuses(shell, "cat no-space" + erase + "borealis", "line 1", "names no space");
    refuses(shell, "sed 's/.$//' of-all" + erase + "aurora", "line 1", "heads");
    refuses(shell, "cut -f 1-3 of-all" + erase + "'*'", "line 1", "heads");
    refuses(shell, "head -n 1 of-all" + erase + "'*'", "cut off");
    refuses(shell, "cat of-all no-space" + erase + "'*'", "line 4", "names no space");
    refuses(shell, "printf '1\\t2019'" + erase + "'*'", "line 1", "--count-by");
    refuses(shell, "echo a" + erase + "aurora", "line 1", "names no space");
    refuses(shell, "printf 'aurora\\rb\\n'" + erase + "aurora", "line 1", "carriage return");
    refuses(shell, "printf 'aurora\\td'" + erase + "aurora", "line 1", "no line end");
    shell.fails(
        Exit.FAILED,
        "sed s/aurora/borealis/ of-one" + erase + "borealis" + CONFIRM,
        "b is not at the version");

    assertThat(
            shell.ok(
                ("cat of-all" + erase + "'*'" + CONFIRM + " > log\n")
                    + ("(cat of-one; printf '\\naurora\\tc\\r\\n')"
                        + erase
                        + "aurora"
                        + CONFIRM
                        + " > log\n")
                    + ("printf 'aurora\\td\\n'" + erase + "'*'" + CONFIRM + " > log\n")
                    + "blindrelay --home h doc list aurora; blindrelay --home h doc list borealis"))
        .isEqualTo("aurora\naurora\nb\nc\nd\n");
  }

  @Test
  void whatChangedIsRefusedAndWhatIsPassedOverIsNamed(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    String run = "blindrelay --home h ";
    shell.ok(
        """
        export BLINDRELAY_HOME=h
        blindrelay org create Tidewater > org.json; mv h-recovery-key.json key.json
        blindrelay space create aurora
        printf '{"id": "%s"}\\n' a b c | blindrelay import aurora --name-at /id
        blindrelay doc delete aurora c
        blindrelay query aurora --with-space > list 2> notes; grep '1 deleted document' notes
        blindrelay doc attach aurora b photo org.json
        blindrelay doc list aurora --deleted --with-space > deleted
        """);
    String erase = run + "erasure confirm aurora" + CONFIRM;
    shell.fails(Exit.FAILED, erase + " < list", "In aurora, b is not at the version");
    shell.fails(Exit.FAILED, run + "erasure request aurora --from list", "b is not at the version");
    shell.ok(erase + " < deleted");
    assertThat(shell.ok(run + "doc list aurora; " + run + "doc list aurora --deleted"))
        .isEqualTo("a\nb\n");
    shell.ok(run + "erasure request aurora a; " + run + "space unfollow aurora");
    assertThat(shell.ok(run + "erasure plan '*' --offline 2>&1")).contains("aurora is left out");
  }

  @Test
  void retentionJudgesDeletedDocumentsByTheirLastValues(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    String left =
        shell.ok(
            """
            export BLINDRELAY_HOME=h
            exec 3>&1 > log
            blindrelay org create Tidewater 2> said; mv h-recovery-key.json key.json
            export BLINDRELAY_RECOVERY_CODE=$(sed -n 's/^Recovery code: //p' said)
            blindrelay space create aurora
            printf '{"id": "%s", "t": "%s"}\\n' a old b old c keep | blindrelay import aurora --name-at /id
            blindrelay doc delete aurora b; blindrelay doc delete aurora c
            blindrelay index add '*' t /t
            blindrelay query '*' --where t ne keep --limit 1 --with-space > short 2> notes
            grep 'leaves out 1 deleted' notes; test $(wc -l < short) = 2
            blindrelay query aurora --sign-off unsigned --with-space > short 2> notes
            grep 'leaves out 2 deleted' notes; test $(wc -l < short) = 2
            blindrelay query '*' --where t ne keep --with-space > list
            blindrelay erasure confirm '*' --from list --recovery key.json --yes --offline
            blindrelay doc list aurora >&3; blindrelay doc list aurora --deleted >&3
            """);
    assertThat(left).isEqualTo("c\n");
  }

  @Test
  void aListThatIsCutOffAnywhereIsRefused(@TempDir Path dir) throws IOException {
    String rest = "\t{}\t" + "a".repeat(64) + "," + "b".repeat(64) + "\n";
    String list = "aurora\treport-170" + rest + "aurora\treport-171" + rest + DocumentList.END;
    for (int length = 1; length < list.length(); length++) {
      Path cut = Files.writeString(dir.resolve("list"), list.substring(0, length));
      assertThatThrownBy(() -> DocumentList.read(cut, "aurora", line -> {}))
          .isInstanceOf(Exit.UsageException.class);
    }
    List<String> names = new ArrayList<>();
    Path saved = Files.writeString(dir.resolve("list"), "\uFEFF" + list + "\t\t\t\r\n\t\t\t\r\n");
    DocumentList.read(saved, "aurora", line -> names.add(line.name()));
    assertThat(names).containsExactly("report-170", "report-171");
  }

  private static void refuses(Shell shell, String command, String... words) {
    shell.fails(Exit.USAGE, command + CONFIRM, words);
  }
}
