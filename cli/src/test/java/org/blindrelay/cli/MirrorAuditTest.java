package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MirrorAuditTest extends WithMirror {
  @Test
  void anAuditFindsPhotosThatWereZeroedOnEveryNode() throws IOException {
    shell.ok(PHOTO);

    String out =
        shell.ok(
            running
                + block(1)
                + """
                blindrelay --home t1 sync
                for file in c/node-*/data/segments/*; do
                  dd if=/dev/zero of=$file bs=100000 seek=10 count=10 conv=notrunc status=none
                done
                blindrelay mirror audit --dir m || echo "status $?"
                curl -fs MONITOR/metrics
                """
                    .replace("MONITOR", monitor));

    assertThat(out)
        .containsSubsequence(
            "Nothing is lost of the sample",
            "node 0, unreadable: chunk",
            "node 1, unreadable: chunk",
            "node 2, unreadable: chunk",
            "The host has lost data",
            "status 1")
        .containsPattern("audit_lost_objects [1-9]");
    shell.fails(1, block(1), "does not run");
  }
}
