package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MirrorTest extends WithMirror {
  @Test
  void itCopiesPhotosSurvivesAKillTakesErasedBytesOutOfItsFilesAndCanBeWithdrawn() {
    shell.fails(1, "blindrelay mirror run --dir m", "holds no mirror");
    shell.fails(1, "blindrelay mirror init --dir c", "is not empty");
    shell.fails(
        1, "blindrelay mirror init --dir m > key; blindrelay mirror run --dir m", "admit-mirror");
    shell.fails(1, "blindrelay --home t1 org admit-mirror $(cat key)", "administrator");
    shell.fails(2, "blindrelay --home admin org admit-mirror m", "64 digits");
    shell.ok(PHOTO);

    String out =
        shell.ok(
            running
                + """
                stored() { cat m/data/segments/* | wc -c; }
                [ $(stored) -gt 3000000 ]
                curl -fs MONITOR/metrics
                blindrelay mirror run --dir m 2>&1 || true
                kill -9 $!; wait $! || true
                blindrelay --home admin sync
                blindrelay --home admin erasure confirm aurora survey-2027 --recovery admin-recovery-key.json --yes
                blindrelay mirror run --dir m 2> m.log &
                until bytes=$(stored) && [ $bytes -lt 1000000 ]; do sleep 1; done
                blindrelay --home admin org withdraw-mirror $key
                blindrelay --home admin sync
                until grep -q withdrawn m/status.json; do sleep 1; done
                blindrelay mirror status --dir m || true
                """
                    .replace("MONITOR", monitor));

    assertThat(out)
        .containsPattern("blindrelay_mirror_lag_seconds \\d{1,3}\n")
        .contains("blindrelay_mirror_lacking_objects 0", "the mirror is running in m")
        .contains("the mirror was withdrawn");
  }
}
