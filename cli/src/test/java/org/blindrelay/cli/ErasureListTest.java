package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
        blindrelay search '*' rust > of-all; blindrelay search aurora dent > no-space
        blindrelay search aurora dent --with-space > of-one
        """);
    String erase = " | blindrelay --home h erasure confirm ";
    refuses(shell, "cat of-one" + erase + "borealis", "line 1", "space aurora, not borealis");
    refuses(shell, "cat no-space" + erase + "borealis", "line 1", "names no space");
    refuses(shell, "sed 's/.$//' of-all" + erase + "aurora", "line 1", "is not a document's JSON");
    refuses(shell, "cat of-all no-space" + erase + "'*'", "line 3", "names no space");
    refuses(shell, "printf '1\\t2019'" + erase + "'*'", "line 1", "--count-by");
    refuses(shell, "echo a" + erase + "aurora", "line 1", "names no space");
    refuses(shell, "printf 'aurora\\rb\\n'" + erase + "aurora", "line 1", "carriage return");

    assertThat(
            shell.ok(
                ("cat of-all" + erase + "'*'" + CONFIRM + " > log\n")
                    + ("(cat of-one; printf '\\naurora\\tc\\r\\n')"
                        + erase
                        + "aurora"
                        + CONFIRM
                        + " > log\n")
                    + ("printf 'aurora\\td'" + erase + "'*'" + CONFIRM + " > log\n")
                    + "blindrelay --home h doc list aurora; blindrelay --home h doc list borealis"))
        .isEqualTo("aurora\naurora\nb\nc\nd\n");
  }

  private static void refuses(Shell shell, String command, String... words) {
    shell.fails(Exit.USAGE, command + CONFIRM, words);
  }
}
