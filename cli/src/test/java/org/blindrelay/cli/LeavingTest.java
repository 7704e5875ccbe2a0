package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LeavingTest extends WithMirror {
  /** The former host runs on. The photo's author never syncs again, and the office has none. */
  @Test
  void aClusterIsFoundedWithAPhotoThatOnlyTheMirrorHasAndATabletFromSeaBringsTheRest()
      throws IOException {
    shell.ok(
        Harbour.enrol("t2", "writer")
            + "blindrelay --home t2 sync\n"
            + "blindrelay --home admin attachments budget 0\n"
            + PHOTO);

    String out =
        shell.ok(
            running
                + founding(4)
                + """
                blindrelay mirror found --dir m --to c --administrator $id --host 127.0.0.1:1 2>&1 || true
                blindrelay mirror moved --dir m c/cluster.json || echo "status $?"
                until blindrelay mirror moved --dir m new/cluster.json; do sleep 1; done
                echo '{"hull": "cracked"}' | blindrelay --home t2 doc put aurora from-sea
                blindrelay --home t2 sync
                blindrelay --home admin file write stick
                blindrelay --home t2 file read stick
                blindrelay --home t2 sync
                blindrelay --home admin attachments budget --default
                blindrelay --home admin sync
                blindrelay --home admin doc get aurora from-sea
                blindrelay --home admin doc attachment aurora survey-2027 hull | cmp - hull.jpg
                """);

    assertThat(out).contains("c exists", "has not heard", "status 75", "host can go", "cracked");
  }

  /** The mirror is paused, and then stopped, while the firm moves back and away again. */
  @Test
  void aMirrorThatMayHaveMissedANoticeCannotTellThatTheFormerHostCanGo() throws IOException {
    String out =
        shell.ok(
            running
                + founding(3)
                + """
                mirror=$!
                until blindrelay mirror moved --dir m new/cluster.json; do sleep 1; done > first
                kill -STOP $mirror
                for to in c new; do
                  blindrelay --home admin org move $to/cluster.json --recovery admin-recovery-key.json || true
                done
                blindrelay mirror moved --dir m new/cluster.json || echo "paused $?"
                kill -KILL $mirror; wait $mirror || true
                blindrelay mirror moved --dir m new/cluster.json || echo "stopped $?"
                """);

    assertThat(out).contains("cannot tell", "paused 75", "stopped 75").doesNotContain("can go");
  }
}
