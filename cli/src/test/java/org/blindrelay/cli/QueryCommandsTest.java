package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One device's way from a file to queries, an undo and a file again. */
@Tag("slow")
class QueryCommandsTest {
  @Test
  void aFileIsImportedQueriedEditedAndExported(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    shell.fails(
        Exit.FAILED,
        """
        export BLINDRELAY_HOME=h
        blindrelay org create Tidewater > org.json; blindrelay space create s
        echo '{"id": "a", "n": 10, "t": "Rust på skroget"}' > good
        echo '{"id": "b", "n": 9007199254740993, "t": "10"}' >> good
        (cat good; echo '{"id": "c",}') > bad
        blindrelay import s bad --name-at /id
        """,
        "line 3 of bad",
        "nothing was imported");
    String out =
        shell.ok(
            """
            export BLINDRELAY_HOME=h
            blindrelay import s good --name-at /id
            blindrelay index add s n /n; blindrelay index add s words --text
            blindrelay query s --where-json n gt 9007199254740992 --sort n:desc
            blindrelay search s 'PA "skro' --count-by n
            token=$(blindrelay feed s --json | sed -n 's/.*"token": "\\(.*\\)".*/\\1/p')
            blindrelay doc undo s b
            blindrelay feed s --since "$token"
            blindrelay export s
            """);
    assertThat(out)
        .isEqualTo(
            """
            Imported 2 documents; 0 already there, 0 refused.
            b\t{"id":"b","n":9007199254740993,"t":"10"}
            1\t10
            b\tgone\ton_device
            {"name":"a","value":{"id":"a","n":10,"t":"Rust på skroget"}}
            """);
  }
}
