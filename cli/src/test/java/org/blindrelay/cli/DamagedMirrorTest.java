package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DamagedMirrorTest extends WithMirror {
  @Test
  void aFoundedClusterGetsFromATabletWhatRottedOnTheMirror() throws IOException {
    shell.ok("blindrelay --home admin attachments budget 0\n" + PHOTO);

    String out =
        shell.ok(
            running
                + founding(3)
                    .replace("id=$(", overwrite(1_500_000, 8) + "id=$(")
                    .replace("blindrelay mirror run --dir m 2>> m.log &\n", "")
                    .replace("mirror found", "mirror found 2>&1")
                + """
                blindrelay --home admin file write stick
                blindrelay --home t1 file read stick
                blindrelay --home t1 sync
                blindrelay --home t1 attachments budget 0
                blindrelay --home admin doc attachment aurora survey-2027 hull --fetch | cmp - hull.jpg
                """);

    assertThat(out).containsPattern("no sound copy of \\d objects?.*in space [0-9a-f]{64}");
  }
}
