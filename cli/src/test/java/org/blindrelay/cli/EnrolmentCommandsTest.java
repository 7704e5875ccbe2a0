package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enrolment, rosters and the recovery key, through the command line. */
@Tag("slow")
class EnrolmentCommandsTest {
  private static final String AS = "as() { blindrelay --home \"$@\"; }\n";
  private static final Pattern FINGERPRINT = Pattern.compile("([0-9a-f]{5}-){4}[0-9a-f]{5}");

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

  @Test
  void startingARestoredClusterSaysThatItAwaitsAnAdministrator() throws IOException {
    shell = new Shell(dir);
    shell.ok(Harbour.example());
    String said =
        ok(
            """
            for n in 0 1 2; do blindrelay backup create --dir c/node-$n --to backup-$n; done >&2
            blindrelay cluster down --dir c
            for n in 0 1 2; do
              rm -r c/node-$n
              blindrelay backup restore --dir c/node-$n --from backup-$n
            done >&2
            blindrelay backup confirm --dir c/node-0 >&2
            blindrelay cluster up --dir c 2>&1
            """);
    assertThat(said).contains("administrator").doesNotContain("are serving");
  }

  @Test
  void aRosterRunAgainUndoesNoDecisionUnlessAsked() {
    shell = new Shell(dir);
    ok("as admin org create Tidewater > org.json");
    String enrolled =
        ok(
            """
            echo 'device,space,role,request' > crew.csv
            for t in lost chief junior deck; do
              as $t device request $t > $t.json 2>> shown
              echo "$t,aurora,writer,$t.json" >> crew.csv
            done
            as admin roster crew.csv --invites invites --create-spaces
            """);
    assertThat(enrolled).contains(ok("grep -oE '([0-9a-f]{5}-?){5}' shown").split("\n"));
    String invite =
        enrolled.lines().filter(line -> line.startsWith("lost")).findAny().orElseThrow();
    ok("as lost device join invites/lost.json --fingerprint " + lastFingerprint(invite));

    String said =
        ok(
            """
            as admin space remove aurora lost --offline
            as admin org promote chief
            as admin space add aurora junior --role reader
            sed -i 's/deck,aurora,writer/deck,aurora,reader/' crew.csv
            echo 'chief,borealis,writer,' >> crew.csv
            as admin roster crew.csv --invites invites --create-spaces 2>&1
            """);
    assertThat(said)
        .contains("line 2: lost", "line 3: chief", "line 4: junior", "line 6: chief", "--override");
    assertThat(ok("as admin space members aurora"))
        .containsPattern("chief +admin.*\ndeck +reader.*\njunior +reader")
        .doesNotContain("lost");
    assertThat(
            ok(
                "as admin roster crew.csv --invites invites --override >&2; as admin space members aurora"))
        .containsPattern("chief +writer.*\ndeck +reader.*\njunior +writer.*\nlost +writer");
    fails(
        "printf 'device,space,role,request,fingerprint\\nlost,,,lost.json,\\nlost,aurora,writer,,12345' > odd.csv; as admin roster odd.csv --dry-run",
        "line 3",
        "swapped");
  }

  @Test
  void aRosterSkipsRevokedDevicesAndEnrolsAReplacementOfTheSameName() {
    shell = new Shell(dir);
    String said =
        ok(
            """
            as admin org create Tidewater > org.json
            for t in lost gone hire; do as $t device request $t > $t.json; done
            as admin device enroll lost.json > /dev/null
            as admin device enroll gone.json > /dev/null
            as admin org revoke lost --offline
            as admin org revoke gone --offline
            printf '%s\\n' device,space,role,request lost,aurora,writer,lost.json \\
              gone,aurora,writer, hire,aurora,writer,hire.json > crew.csv
            as admin roster crew.csv --invites invites --create-spaces --override 2>&1
            """);
    assertThat(said).contains("line 2: lost was revoked", "line 3: gone was revoked");
    assertThat(ok("as admin space members aurora; ls invites"))
        .contains("hire")
        .doesNotContain("lost", "gone");

    ok("as spare device request lost > lost.json; as admin roster crew.csv --invites invites");
    assertThat(ok("as admin space members aurora")).containsPattern("lost +writer");
  }

  @Test
  void aRosterChecksARowByTheDeviceThatItMeans() {
    shell = new Shell(dir);
    ok(
        """
        as admin org create Tidewater > org.json
        echo device,request > crew.csv
        for t in gone hire; do as $t device request $t > $t.json 2> $t.said; echo $t,$t.json >> crew.csv; done
        as admin roster crew.csv --invites invites
        as admin org revoke gone --offline
        as admin device list > devices
        """);
    String roster =
        """
        id() { grep "^$1" devices | grep -oE '[0-9a-f]{8}' | sed -n 1p; }
        roster() {
          printf '%s\\n' device,space,role,fingerprint "$@" > crew.csv
          as admin roster crew.csv --create-spaces
        }
        """;
    String hires = lastFingerprint(ok("cat hire.said"));
    String another = lastFingerprint(ok("cat gone.said"));

    fails(roster + "roster hire,aurora,admin," + another, "line 2", "swapped");
    fails(roster + "roster hire~$(id hire),aurora,admin, hire,aurora,reader,", "another role");
    assertThat(
            ok(
                roster
                    + "roster gone~$(id gone),aurora,writer, hire,aurora,reader,"
                    + hires
                    + " 2>&1"))
        .contains("was revoked, so the row was skipped");
    assertThat(ok("as admin space members aurora")).containsPattern("hire +reader");
  }

  @Test
  void aRosterOverwritesNothingButInvites() {
    shell = new Shell(dir);
    ok(
        """
        as admin org create Tidewater > org.json
        as one device request deck > deck.json
        as two device request admin-recovery-key > two.json
        printf '%s\\n' device,request deck,deck.json > deck.csv
        printf '%s\\n' device,request admin-recovery-key,two.json > two.csv
        cksum *.json > before
        """);
    fails("as admin roster deck.csv --invites .", "deck.json", "not an invite");
    fails("as admin roster two.csv --invites .", "admin-recovery-key.json", "not an invite");
    assertThat(ok("cksum *.json | cmp - before; as admin device list"))
        .doesNotContain("deck", "recovery");
  }

  @Test
  void aRosterIsAppliedWholeOrNotAtAll() {
    shell = new Shell(dir);
    String name = "Ж".repeat(48);
    ok(
        """
        as admin org create Tidewater > org.json
        as one device request NAME > one.json
        printf '%s\\n' device,space,role,request NAME,borealis,writer,one.json > crew.csv
        as admin roster crew.csv --invites out --create-spaces
        as one device join out/NAME.json
        rm -r out
        as admin space unfollow borealis
        printf '%s\\n' device,space,role NAME,aurora,admin NAME,borealis,reader > crew.csv
        """
            .replace("NAME", name));
    fails("as admin roster crew.csv --create-spaces", "line 3", "Follow it", "Nothing was changed");
    assertThat(ok("as admin space list")).doesNotContain("aurora");
  }

  @Test
  void aFounderThatHoldsTheRecoveryKeyExportsItLocked() {
    shell = new Shell(dir);
    Unlock lock = Unlock.passphrase("correct horse battery staple".toCharArray());
    Internals.createOrganization(dir.resolve("admin"), lock, "o", DeviceOptions.defaults()).close();
    assertThat(ok("as admin recovery export key.json; as admin status")).doesNotContain("recovery");
    fails("unset BLINDRELAY_RECOVERY_CODE; as finder recovery use key.json", "locked");
    ok("BLINDRELAY_PASSPHRASE='some other words' as safe recovery use key.json");
  }

  // plumb-4
  @Test
  void aRecoveryFileNeedsItsCodeWhichIsStoredNowhere() throws IOException {
    shell = new Shell(dir);
    String getCode = GuidesTest.blocksOf("guides/access.md", "bash").get(0);
    String code = ok(getCode + "echo $BLINDRELAY_RECOVERY_CODE").strip();
    String use = " as safe recovery use admin-recovery-key.json";
    fails(use, "locked with the code", "BLINDRELAY_RECOVERY_CODE");
    fails("BLINDRELAY_RECOVERY_CODE=$BLINDRELAY_PASSPHRASE" + use, "recovery");
    assertThat(ok("cat org.json admin-recovery-key.json; as admin status")).doesNotContain(code);
    ok("BLINDRELAY_RECOVERY_CODE=" + code + use);
  }

  @Test
  void aRecoveryFileOfAnEarlierReleaseOpensWithItsPassphrase() throws IOException {
    shell = new Shell(dir);
    try (InputStream in = getClass().getResourceAsStream("/stored/recovery-key-0.5.0.json")) {
      Files.copy(in, dir.resolve("key.json"));
    }
    fails(
        "BLINDRELAY_PASSPHRASE='a wrong guess' as guess recovery use key.json",
        "locked with the passphrase");
    ok("as safe recovery use key.json");
  }

  private static String lastFingerprint(String text) {
    return FINGERPRINT.matcher(text).results().reduce((first, last) -> last).orElseThrow().group();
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
        "BLINDRELAY_RECOVERY_CODE=" + "0".repeat(24) + " as guess recovery use stick/key.json",
        "locked with the code");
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
    assertThat(said).contains("that admin made at sea, and has not sent, is lost");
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
    String ofTheInvite = lastFingerprint(Files.readString(dir.resolve("honest.err")));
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
