package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.chaos.FaultyBucket;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each release's backups, buckets, mirror, sync files, exports and issued reports, from make-files.
 */
@Tag("slow")
class StoredFilesTest {
  static final List<String> RELEASES =
      List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0");

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String CONFIRM = "blindrelay backup confirm --dir c/node-0";

  /**
   * Before 0.3.0 a node had its revocations only in its store. From 0.5.0 on its folder can tell
   * that it was unpacked from a copy, whose list may be old.
   */
  private static final String CONFIRM_WITH_ADMINISTRATOR =
      CONFIRM
          + """
           --administrator "$(blindrelay --home admin status --json | jq -r .device_id)"
          blindrelay cluster up --dir c
          blindrelay --home admin org connect c/cluster.json
          blindrelay --home admin sync
          """;

  private static final String HAS_ALL =
      """
      blindrelay --home newcomer doc attachment aurora survey photo | cmp - <(seq 25000)
      blindrelay --home newcomer doc attachment aurora draft sketch | cmp - <(printf 'sketch bytes')
      for name in survey log draft; do blindrelay --home newcomer doc get aurora $name; done
      """;
  private static final String ALL = "{\"notes\":\"rust\"} {\"by\":\"courier\"} {\"unsaved\":true}";

  @TempDir Path dir;

  @AfterEach
  void stop() {
    Harbour.stop(dir);
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void itsBackupsAndBucketsAreRestoredAndItsFileOfWorkIsDelivered(String release)
      throws IOException {
    unpack(release);
    boolean trustsItsList =
        Files.exists(dir.resolve("c/node-0/revocations"))
            && !Files.exists(dir.resolve("c/node-0/last-fsync"));
    try (FaultyBucket first = new FaultyBucket();
        FaultyBucket second = new FaultyBucket()) {
      if (Files.exists(dir.resolve("bucket-0"))) {
        serveTheBuckets(first, second);
      }
      run("for n in 0 1 2; do blindrelay backup restore --dir c/node-$n --from backup-$n; done");
      LocalCluster cluster = LocalCluster.open(dir.resolve("c"));
      List.of(0, 1, 2).forEach(cluster::start);
      List.of(0, 1, 2).forEach(node -> cluster.awaitAnswering(node, PATIENCE));

      run(trustsItsList ? CONFIRM : CONFIRM_WITH_ADMINISTRATOR);
      run(
          """
          blindrelay cluster up --dir c
          blindrelay file deliver work --cluster c/cluster.json --receipts more-receipts
          blindrelay --home newcomer org connect c/cluster.json
          blindrelay --home newcomer sync
          """);

      assertThat(run(HAS_ALL)).isEqualToIgnoringWhitespace(ALL);
    }
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void itsBackupGivesANewMachineTheNodesKeys(String release) throws IOException {
    unpack(release);

    run("mkdir new; blindrelay backup restore --dir new --from backup-1");

    assertThat(dir.resolve("new/identity.json"))
        .hasSameTextualContentAs(dir.resolve("c/node-1/identity.json"));
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void itsSyncFilesAreRead(String release) throws IOException {
    unpack(release);
    assertThat(unsavedChanges()).isEqualTo(3);

    run("blindrelay --home writer file read receipts; blindrelay --home newcomer file read whole");

    assertThat(unsavedChanges()).as("the draft and its sketch").isEqualTo(2);
    assertThat(run(HAS_ALL)).isEqualToIgnoringWhitespace(ALL);
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void itsHistoryVerifiesAndItsLinesAreImported(String release) throws IOException {
    unpack(release);

    assertThat(run("blindrelay doc verify history --org org.json")).contains("writer");
    run("blindrelay --home new org create Other; blindrelay --home new space create copy");
    run("blindrelay --home new import copy lines");

    run("blindrelay --home new doc attachment copy survey photo | cmp - <(seq 25000)");
    assertThat(run("blindrelay --home new doc get copy survey"))
        .isEqualToIgnoringWhitespace("{\"notes\":\"rust\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
  void itsIssuedReportVerifies(String release) throws IOException {
    unpack(release);

    assertThat(run("blindrelay doc verify issued.html --org org.json"))
        .contains("Verified survey", "with 1 attachment", "signed it off as writer");
  }

  @ParameterizedTest
  @ValueSource(strings = "0.6.0")
  void itsCustomersCopyVerifiesAndIsIssuedAgain(String release) throws IOException {
    unpack(release);

    run("blindrelay --home writer doc issue boreas deck > again.html");

    for (String file : List.of("copy.html", "again.html")) {
      assertThat(run("blindrelay doc verify " + file + " --org org.json"))
          .contains("Verified deck");
      assertThat(dir.resolve(file)).content().contains("Cracked weld").doesNotContain("slow payer");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.6.0")
  void itsMirrorFoundsACluster(String release) throws IOException {
    unpack(release);

    run(
        """
        port=%d
        id=$(blindrelay --home admin status --json | jq -r .device_id)
        mv c former
        blindrelay mirror found --dir mirror --to c --administrator $id \\
          --host 127.0.0.1:$port --host 127.0.0.1:$((port + 1)) --host 127.0.0.1:$((port + 2))
        blindrelay cluster up --dir c
        BLINDRELAY_RECOVERY_CODE=$(cat recovery-code) \\
          blindrelay --home admin org move c/cluster.json --recovery admin-recovery-key.json
        blindrelay --home admin sync
        blindrelay --home newcomer org connect c/cluster.json
        blindrelay --home newcomer sync
        blindrelay --home newcomer doc attachment aurora survey photo | cmp - <(seq 25000)
        """
            .formatted(LocalCluster.freeBasePort()));

    assertThat(run("blindrelay --home newcomer doc get aurora survey")).contains("rust");
  }

  private void unpack(String release) throws IOException {
    StoredArchive.unpack("files-" + release, dir, LocalCluster.freeBasePort());
  }

  /** The nodes' backups lack the photo, which only these have. */
  private void serveTheBuckets(FaultyBucket... buckets) throws IOException {
    JsonArray addresses = new JsonArray();
    for (int number = 0; number < buckets.length; number++) {
      Path folder = dir.resolve("bucket-" + number);
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          buckets[number].put(folder.relativize(file).toString(), Files.readAllBytes(file));
        }
      }
      addresses.add(buckets[number].settings());
    }
    for (int node = 0; node < 3; node++) {
      Path file = dir.resolve("c/node-" + node + "/node.json");
      JsonObject settings = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
      settings.getAsJsonObject("cold").add("buckets", addresses);
      Files.writeString(file, settings.toString());
    }
  }

  private int unsavedChanges() {
    return JsonParser.parseString(run("blindrelay --home writer status --json"))
        .getAsJsonObject()
        .get("unacked_changes")
        .getAsInt();
  }

  private String run(String script) {
    return new Shell(dir)
        .ok("export " + Passphrase.VARIABLE + "='" + StoredArchive.PASSPHRASE + "'\n" + script);
  }
}
