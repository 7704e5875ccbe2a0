package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's set-up, and then a lost founder, on real server processes. */
class EnrolmentCommandsTest {
  private static final String AS = "as() { blindrelay --home \"$@\"; }\n";
  private static final String FINGERPRINT = "(?:[0-9a-f]{5}-){4}[0-9a-f]{5}";

  @TempDir Path dir;
  private Shell shell;

  @AfterEach
  void stopTheCluster() {
    Harbour.stop(dir);
  }

  @Test
  void theFoundersTabletKeepsNeitherTheRecoveryKeyNorASayInTheCluster() throws IOException {
    shell = new Shell(dir);
    shell.ok(Harbour.example());
    theRecoveryKeyIsInAFileOfItsOwn();
    revokingTheFounderSaysWhatCouldBeLeftOpen();
    anInviteToAnotherClusterIsRefused();
  }

  private void theRecoveryKeyIsInAFileOfItsOwn() throws IOException {
    fails("as admin recovery export stolen.json", "not on this device");
    Path file = dir.resolve("admin-recovery-key.json");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(ok("as admin status")).contains("admin-recovery-key.json");
    ok("mkdir stick; mv admin-recovery-key.json stick/key.json");
    assertThat(ok("as admin status")).doesNotContain("recovery");
    fails(
        "BLINDRELAY_PASSPHRASE='a wrong guess' as guess recovery use stick/key.json",
        "locked with the passphrase");
  }

  private void revokingTheFounderSaysWhatCouldBeLeftOpen() {
    String said =
        ok(
            """
            as t2 device request tablet-2 > t2.json
            as admin device enroll t2.json > honest.json 2> honest.err
            as safe recovery use stick/key.json
            as safe org connect c/cluster.json
            as safe sync
            as safe org revoke admin 2>&1
            as safe sync
            """);
    assertThat(said).contains("admin created the organization", "recovery key");
  }

  private void anInviteToAnotherClusterIsRefused() throws IOException {
    ok(
        """
        sed -E 's/("cluster": *")[0-9a-f]{64}/\\1'"$(grep -oE '[0-9a-f]{64}' c/cluster.json | sed -n 2p)"/ \\
          c/cluster.json > other.json
        as admin org connect other.json
        as admin device enroll t2.json > swapped.json
        as admin device enroll request.json > moved.json
        """);
    Matcher shown =
        Pattern.compile(FINGERPRINT).matcher(Files.readString(dir.resolve("honest.err")));
    String ofTheInvite = shown.results().reduce((first, last) -> last).orElseThrow().group();
    fails("as t2 device join swapped.json --fingerprint " + ofTheInvite, "swapped");
    ok("as t2 device join honest.json --fingerprint " + ofTheInvite);
    fails("as t1 device join moved.json", "another cluster");
    ok("as t1 device join invite.json; as t1 sync");
  }

  private String ok(String script) {
    return shell.ok(AS + script);
  }

  private void fails(String script, String... words) {
    shell.fails(Exit.FAILED, AS + script, words);
  }
}
