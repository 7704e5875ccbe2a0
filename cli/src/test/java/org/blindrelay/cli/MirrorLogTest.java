package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Zeros that span a chunk break the chain of batches in the mirror's log. */
@Tag("slow")
class MirrorLogTest extends WithMirror {
  private static final String FOUND =
      """
      blindrelay mirror found --dir m --to founded 2>&1 \\
        --administrator $(blindrelay --home admin status --json | jq -r .device_id) \\
        --host 127.0.0.1:1 --host 127.0.0.1:2 --host 127.0.0.1:3""";

  @Test
  void afterAStopOnlyTheSpoiledChunksAreLacking() {
    shell.ok(PHOTO);

    String out =
        shell.ok(running + "kill $!; wait $! || true\n" + overwrite(1_500_000, 70_000) + FOUND);

    assertThat(out).containsPattern("no sound copy of [1-3] object");
  }

  @Test
  void afterACrashAllThatFollowsTheDamageIsKeptThoughTheHostIsGone() {
    shell.ok(PHOTO);
    shell.ok(running + "kill -9 $!; wait $! || true\n" + overwrite(1_500_000, 70_000));
    shell.ok("blindrelay cluster down --dir c; sha256sum m/data/segments/* > sums");

    assertThat(shell.ok(FOUND))
        .contains("is damaged", "has yet to catch up")
        .containsPattern("no sound copy of [1-3] object");
    shell.ok("sha256sum --check sums; rm -r founded");

    String out =
        shell.ok(
            """
            blindrelay mirror run --dir m 2> m.log &
            until grep -q ' runs' m.log; do sleep 0.2; done
            kill $!; wait $! || true
            sed s,/data/,/data.damaged/, sums | sha256sum --check
            rm -r m/data.damaged
            cat m.log
            """
                + FOUND);

    assertThat(out)
        .contains("is damaged", "has yet to catch up")
        .containsPattern("no sound copy of [1-3] object");
  }
}
