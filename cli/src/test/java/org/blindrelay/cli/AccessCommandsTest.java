package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One organization's bad month, told through the command line on real server processes. */
@Tag("slow")
class AccessCommandsTest {
  private static final String AS = "as() { blindrelay --home \"$@\"; }\n";

  @TempDir Path dir;
  private Shell shell;

  @AfterEach
  void stopTheCluster() {
    Harbour.stop(dir);
  }

  @Test
  void aRosterARemovalAndALostAdministrator() {
    shell = new Shell(dir);
    enrolFromARoster();
    removeAndAdmit();
    aNameKeepsItsMeaning();
    recoverFromALostAdministrator();
  }

  private void enrolFromARoster() {
    ok("as admin org create Tidewater --recovery recovery.json > org.json");
    ok(
        "blindrelay cluster up --dir c --nodes 3 --org org.json --base-port "
            + LocalCluster.freeBasePort());
    ok(
        """
        as admin org connect c/cluster.json
        as t1 device request t1 > t1.json
        as t2 device request t2 > t2.json 2> t2.err
        printf 'Device;Space;Role;Request;Fingerprint\\r\\nt1;aurora;Writer;t1.json;\\r\\n' > crew.csv
        echo "t2;aurora;writer;t2.json;$(grep -oE '([0-9a-f]{5}-?){5}' t2.err)" >> crew.csv
        """);
    fails("as admin device enroll t1.json --fingerprint 12345", "swapped");
    fails("as admin roster crew.csv --invites invites", "line 2", "--create-spaces");
    ok(
        """
        as admin roster crew.csv --invites invites --create-spaces
        as admin sync
        for t in t1 t2; do as $t device join invites/$t.json; as $t sync; done
        """);
  }

  private void removeAndAdmit() {
    ok(
        """
        echo '{"saved":1}' | as t1 doc put aurora report
        echo hull | as t1 doc attach aurora report photo -
        as t1 sync
        as admin space remove aurora t1
        echo '{"saved":1,"late":2}' | as t1 doc put aurora report
        as t1 sync
        as admin sync
        """);
    assertThat(shell.run(AS + "as t1 sync").err()).contains("removed from aurora");
    assertThat(ok("as admin doc get aurora report")).isEqualToIgnoringNewLines("{\"saved\":1}");
    assertThat(shell.run(AS + "as admin doc attachment aurora report photo").err())
        .contains("held");
    assertThat(shell.run(AS + "as admin doc export aurora report > history").err())
        .contains("held");
    assertThat(ok("as admin space held aurora --show")).contains("1 change by t1", "late");
    assertThat(
            ok(
                """
                as admin space admit aurora --author t1
                as admin sync >&2
                as t2 sync >&2
                as t2 doc get aurora report
                """))
        .isEqualToIgnoringNewLines("{\"late\":2,\"saved\":1}");
    assertThat(ok("as t1 space erase aurora; as t1 sync >&2; as t1 space list"))
        .doesNotContain("aurora");
  }

  private void aNameKeepsItsMeaning() {
    ok(
        """
        enrol() {
          as $2 device request $1 > request.json
          as admin device enroll request.json > invite.json
          as $2 device join invite.json
          as admin space add aurora $1 --role $3
        }
        enrol warden warden admin
        enrol wheel lost writer
        for t in admin warden lost; do as $t sync; done
        as admin org revoke wheel --offline
        enrol wheel spare writer
        as admin sync
        """);
    fails("as warden space remove aurora wheel", "wheel~", "not a member");
    fails("as admin org revoke wheel --offline --erase --force", "Several devices");
    fails("as admin space admit aurora --author wheel", "Several devices");
  }

  private void recoverFromALostAdministrator() {
    ok(
        """
        as safe recovery use recovery.json
        as safe org connect c/cluster.json
        as safe sync
        as safe org revoke admin --erase
        as safe org promote t2
        as safe sync
        BLINDRELAY_NEW_PASSPHRASE='changed words' as t2 device passphrase
        """);
    Shell.Result revoked = shell.run(AS + "as admin sync");
    assertThat(revoked.err()).contains("was revoked", "from aurora, and erased it");
    assertThat(revoked.status()).isEqualTo(Exit.FAILED);
    fails("as admin doc get aurora report", "no space called aurora");
    fails("as t2 status", "Wrong passphrase");
    String devices =
        ok(
            """
            export BLINDRELAY_PASSPHRASE='changed words'
            as t2 sync >&2
            as t2 space create borealis
            as t2 space add borealis t1 --role reader
            as t2 sync >&2
            as t2 device list
            """);
    assertThat(devices)
        .containsPattern("admin .* revoked .*\nt1 .* enrolled .*\nt2 .* administrator");
    assertThat(ok("as t1 sync; as t1 space list")).contains("borealis");
  }

  private String ok(String script) {
    return shell.ok(AS + script);
  }

  private void fails(String script, String... words) {
    shell.fails(Exit.FAILED, AS + script, words);
  }
}
