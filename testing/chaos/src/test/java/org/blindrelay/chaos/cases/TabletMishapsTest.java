package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.chaos.cases.Vessel.sync;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.format.BlindrelayException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Edits in mid-sync, clones, killed processes, wrong clocks and size limits. */
@ExtendWith(SharedHarbour.class)
@Tag("slow")
class TabletMishapsTest {
  @Test
  void anEditMadeDuringASyncIsAckedOrCountedAsUnackedAlsoAfterARestart(Vessel vessel) {
    Device other = vessel.board("other");
    vessel.board("tablet").close();
    long edits = 0;
    for (int round = 0; round < 4; round++) {
      Device tablet = vessel.open("tablet");
      CompletableFuture<Void> syncing = Waiting.inBackground(() -> sync(tablet));
      do {
        vessel.countOne(tablet);
        edits++;
      } while (!syncing.isDone());
      syncing.join();
      long unacked = tablet.status().unackedChanges();
      tablet.close();

      sync(other);
      assertThat(vessel.count(other) + unacked).isEqualTo(edits);
      try (Device restarted = vessel.open("tablet")) {
        assertThat(restarted.status().unackedChanges()).isEqualTo(unacked);
      }
    }
    sync(vessel.open("tablet"));
    sync(other);
    assertThat(vessel.count(other)).isEqualTo(edits);
  }

  @Test
  void everyEditOfATabletAndItsCloneCountsOnceUnderANonceOfItsOwn(Vessel vessel)
      throws IOException {
    Device original = vessel.board("tablet");
    vessel.countOne(original);
    sync(original);
    vessel.countOne(original);
    original.close();
    copy(vessel.home("tablet"), vessel.home("clone"));
    copy(vessel.home("tablet"), vessel.home("backup"));
    List<Device> copies = Stream.of("tablet", "clone", "backup").map(vessel::open).toList();

    for (int round = 0; round < 3; round++) {
      // The backup comes back only after the others have moved on.
      List<Device> working = copies.subList(0, round < 2 ? 2 : 3);
      working.forEach(vessel::countOne);
      working.forEach(Vessel::sync);
    }

    Device other = vessel.board("other");
    assertThat(vessel.count(other)).isEqualTo(2 + 2 + 2 + 3);
    for (Device copy : copies) {
      sync(copy);
      assertThat(copy.status().unackedChanges()).isZero();
      assertThat(vessel.report(copy).json()).isEqualTo(vessel.report(other).json());
    }
    Stream<String> nonces =
        vessel.bundles(other).stream()
            .flatMap(bundle -> bundle.changes().stream())
            .map(
                change -> List.of(change.id().toString(), HexFormat.of().formatHex(change.nonce())))
            .distinct()
            .map(idAndNonce -> idAndNonce.get(1));
    assertThat(nonces).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void aSecondProcessIsRefusedUntilTheFirstIsKilledAndNoEditIsLost(Vessel vessel) throws Exception {
    vessel.board("tablet").close();
    Path home = vessel.home("tablet");
    Process first =
        Errand.java(List.of(), Errand.class, home.toString(), vessel.name, "count").start();
    long confirmed;
    try (BufferedReader out = first.inputReader(UTF_8)) {
      for (int edit = 1; edit <= 20; edit++) {
        assertThat(out.readLine()).isEqualTo(String.valueOf(edit));
      }
      DeviceOptions impatient = DeviceOptions.defaults().withLockWait(Duration.ZERO);
      assertThatThrownBy(() -> Device.open(home, Harbour.UNLOCK, impatient))
          .isInstanceOf(BlindrelayException.class)
          .hasMessageContaining("in use");
      first.toHandle().destroyForcibly();
      confirmed = 20 + out.lines().count();
    } finally {
      first.destroyForcibly().waitFor();
    }

    Device tablet = vessel.open("tablet");
    assertThat(vessel.count(tablet)).isBetween(confirmed, confirmed + 1);
    sync(tablet);
    assertThat(vessel.count(vessel.board("other"))).isEqualTo(vessel.count(tablet));
  }

  @Test
  void aLaterEditWinsThoughClocksAreYearsOff(Vessel vessel) throws Exception {
    assumeTrue(Errand.works("faketime", "-f", "+1y", "true"), "this needs faketime");
    vessel.board("ahead").close();
    vessel.board("behind").close();
    Device other = vessel.board("other");

    writeStatusWithClock(vessel, "ahead", +20);
    writeStatusWithClock(vessel, "behind", -20);

    sync(other);
    assertThat(vessel.report(other).read().get("status").getAsString()).isEqualTo("behind");
    assertThat(vessel.report(other).history()).hasSize(3);
    assertThat(vessel.report(other).conflicts()).isEmpty();
  }

  @Test
  void anOversizedEditIsRefusedAtOnceAndABacklogOfTheLargestSyncs(Vessel vessel) {
    Device tablet = vessel.board("tablet");
    Document report = vessel.report(tablet);
    String tooLong = "x".repeat(Document.MAX_EDIT_BYTES);
    assertThatThrownBy(() -> report.edit(tx -> tx.set("/notes", tooLong)))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContaining(String.valueOf(Document.MAX_EDIT_BYTES));
    assertThat(tablet.status().unackedChanges()).isZero();

    // More than any frame or queue on the way can hold.
    int edits = 360;
    String longest = tooLong.substring(200);
    for (int i = 0; i < edits; i++) {
      vessel.document(tablet, "scan-" + i).edit(tx -> tx.set("/notes", longest));
    }

    assertThat(sync(tablet).changesSent()).isEqualTo(edits);
    Device other = vessel.board("other");
    assertThat(other.space(vessel.name).documents()).hasSize(edits + 1);
    assertThat(vessel.document(other, "scan-" + (edits - 1)).json()).contains(longest);
  }

  private static void writeStatusWithClock(Vessel vessel, String device, int years)
      throws IOException, InterruptedException {
    List<String> wrapper =
        List.of("faketime", "-m", "--exclude-monotonic", "-f", "%+dy".formatted(years));
    String home = vessel.home(device).toString();
    ProcessBuilder command = Errand.java(wrapper, Errand.class, home, vessel.name, device);
    // Otherwise faketime ends the JVM's timed waits at once.
    command.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    Process errand = command.start();
    String output = new String(errand.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(errand.waitFor()).as(output).isZero();
    int off = Integer.parseInt(output) - Year.now(ZoneOffset.UTC).getValue();
    assertThat(off).isBetween(years - 1, years + 1);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
