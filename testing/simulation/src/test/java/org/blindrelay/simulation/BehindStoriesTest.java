package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.csv.CsvImport;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.lines.Importer;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutcome;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that has not read all of a space says so, and does not act as if it had. */
class BehindStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 20 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Core anna = core(quay.anna);
  private final Core ben = core(quay.ben);

  BehindStoriesTest() {
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.edit(quay.anna, space, 2);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(3 * SECOND);
  }

  @Test
  void aNewSpaceIsBehindUntilASyncHasReadItsDocuments() {
    takeOnlyKeys();
    assertThat(warnings(ben)).singleElement().asString().contains("not been downloaded in full");
    assertThatThrownBy(() -> importInto(ben)).hasMessageContaining("not been downloaded in full");
    CsvImport sheet =
        new CsvImport(
            ben,
            space,
            new ByteArrayInputStream("ref\nnew".getBytes(UTF_8)),
            CsvOptions.keyedBy("ref"));
    assertThatThrownBy(() -> sheet.asDocuments(null, names -> {}, List::of))
        .hasMessageContaining("in full");
    assertThatThrownBy(() -> sheet.intoTable("new", "/rows")).hasMessageContaining("in full");

    quay.upToDate(quay.ben);
    assertThat(warnings(ben)).isEmpty();
    assertThat(importInto(ben).imported()).isEqualTo(1);
  }

  @Test
  void aShipmateMakesItWholeOnlyIfThatOneIsNotBehind() {
    takeOnlyKeys();
    free(core(quay.admin));
    quay.meet(quay.ben, quay.admin);
    assertThat(warnings(ben)).isNotEmpty();

    quay.meet(quay.ben, quay.anna);
    assertThat(warnings(ben)).isEmpty();
  }

  @Test
  void soDoesAFileWithTheWholeSpace() {
    takeOnlyKeys();
    free(core(quay.admin));
    assertThat(giveBenAFile(core(quay.admin))).isNotEmpty();
    assertThat(warnings(ben)).isNotEmpty();

    assertThat(giveBenAFile(anna)).isEmpty();
    assertThat(warnings(ben)).isEmpty();
  }

  /** Returns its writer's problems. */
  private List<String> giveBenAFile(Core writer) {
    List<Frame> file = new ArrayList<>();
    List<String> problems = new FileOutput(writer, file::add).write(List.of(space)).problems();
    new FileIntake(ben, "stick", () -> Quay.file(file)).read();
    return problems;
  }

  @Test
  void aFreedSpaceTakesNoImportAndNoEditUntilTheDevicesOwnAreBack() {
    quay.upToDate(quay.admin);
    free(anna);
    free(anna);
    assertThatThrownBy(() -> importInto(anna)).hasMessageContaining("unfollowed");
    assertThatThrownBy(() -> quay.edit(quay.anna, space, 1)).hasMessageContaining("not back yet");

    quay.meet(quay.anna, quay.admin);
    quay.edit(quay.anna, space, 1);
    assertThatThrownBy(() -> importInto(anna)).hasMessageContaining("unfollowed");
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    assertThat(importInto(anna).imported()).isEqualTo(1);
  }

  @Test
  void theHostsLossOfFreedWorkIsReportedWithItsReceipts() {
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    free(anna);
    restore.run();

    SyncResult result = quay.upToDate(quay.anna);
    assertThat(result.warnings()).singleElement().asString().contains("lacks saved work");
    assertThat(result.losses()).hasSize(1);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsReportedWhileTheSpaceIsNotFollowedAlsoIfItIsAShipmates(boolean own) {
    quay.upToDate(quay.ben);
    Runnable restore = quay.backUp();
    quay.edit(own ? quay.anna : quay.ben, space, 1);
    List.of(quay.ben, quay.anna, quay.admin).forEach(quay::upToDate);
    anna.run(anna.workspace().eviction(space)::run);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    restore.run();

    SyncResult result = quay.upToDate(quay.anna);
    assertThat(result.warnings()).singleElement().asString().contains("lacks saved work");
    assertThat(result.losses()).hasSize(own ? 1 : 0);
    quay.upToDate(quay.admin);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
  }

  @Test
  void manyFreedSpacesDoNotKeepAThinLinkFromBeingUpToDate() {
    List<Hash> spaces = new ArrayList<>();
    while (spaces.size() < 60) {
      spaces.add(quay.found(quay.anna));
      quay.edit(quay.admin, spaces.get(spaces.size() - 1), 1);
    }
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    spaces.forEach(one -> quay.edit(quay.anna, one, 1));
    quay.scheduler.sleep(3 * SECOND);
    quay.upToDate(quay.anna);
    spaces.forEach(one -> anna.run(anna.workspace().eviction(one)::run));
    quay.upToDate(quay.anna);
    Line up = new Line(quay.scheduler, 64, SECOND);
    quay.throttle(quay.anna, up, new Line(quay.scheduler, 64, SECOND));

    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
  }

  @Test
  void workInAnUnfollowedSpaceIsSavedWithoutReadingItAndCanThenBeFreed() {
    quay.attach(quay.admin, space, 2_000_000);
    quay.upToDate(quay.admin);
    quay.edit(quay.anna, space, 1);
    anna.run(() -> anna.following().coverage().setFollowed(space, false));

    SyncResult result = quay.upToDate(quay.anna);
    assertThat(result.changesSent()).isEqualTo(1);
    assertThat(result.bytesReceived()).isLessThan(100_000);
    anna.run(anna.workspace().eviction(space)::run);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aDiskTooFullForADownloadStillLetsTheUploadFinish(int fullAfterMillis) {
    quay.attach(quay.admin, space, 20_000_000);
    quay.upToDate(quay.admin);
    quay.attach(quay.anna, space, 4_000_000);
    Line up = new Line(quay.scheduler, 8000, 20 * MILLI);
    quay.throttle(quay.anna, up, new Line(quay.scheduler, 80_000, 20 * MILLI));
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    quay.scheduler.sleep(fullAfterMillis * MILLI);
    quay.anna.image().disk().fullUntil(Long.MAX_VALUE);
    quay.scheduler.sleep(20 * SECOND);

    assertThat(quay.upToDate(quay.admin).changesReceived()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatNoLongerReadsASpacePutsBackAllThatItHolds(boolean removed) {
    quay.upToDate(quay.ben);
    Runnable restore = quay.backUp();
    quay.edit(quay.ben, space, 3);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(3 * SECOND);
    quay.upToDate(quay.anna);
    restore.run();
    if (removed) {
      core(quay.admin).remove(space, quay.anna.name);
      quay.upToDate(quay.admin);
    } else {
      anna.run(() -> anna.keyring().setFollowed(space, false));
    }

    SyncResult result = quay.upToDate(quay.anna);
    assertThat(result.warnings()).anyMatch(warning -> warning.contains("the host lacks"));
    assertThat(result.changesSent()).isEqualTo(3);
  }

  @Test
  void theHostsLossOfWorkInAnUnfollowedSpaceIsHealed() {
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.edit(quay.anna, space, 1);
    anna.run(() -> anna.following().coverage().setFollowed(space, false));
    quay.upToDate(quay.anna);
    restore.run();

    assertThat(quay.upToDate(quay.anna).losses()).hasSize(2);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptsSaveFreedWorkThatAShipmateBringsBackUnlessItIsKnownToBeLost(boolean lost) {
    quay.upToDate(quay.ben);
    Runnable restore = quay.backUp();
    List<Frame> receipts = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            frame.hasReceipt() && Quay.sends(quay.anna, from.other()) && !receipts.add(frame);
    quay.edit(quay.anna, space, 1);
    quay.meet(quay.ben, quay.anna);
    quay.upToDate(quay.anna);
    free(anna);
    if (lost) {
      restore.run();
      quay.upToDate(quay.anna);
    }
    quay.meet(quay.anna, quay.ben);

    FileOutcome read = new FileReceipts(anna).read(() -> Quay.file(receipts));
    assertThat(read.changes()).isEqualTo(lost ? 0 : 1);
    assertThat(read.problems()).hasSize(lost ? 1 : 0);
  }

  @Test
  void markingALinkAsMeteredStopsTheAttachmentsThatAreComing() {
    quay.attach(quay.anna, space, 12_000_000);
    quay.upToDate(quay.anna);
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.ben, from) && !frame.getGet().getParts().isEmpty()) {
            ben.following().coverage().setMetered(true);
          }
          return false;
        };

    assertThat(quay.upToDate(quay.ben).bytesReceived()).isLessThan(6_000_000);
    assertThat(ben.outbox().attachments().wantedFiles()).isOne();
  }

  @Test
  void aLookupLeavesAGatewayThatIsCutOff() {
    takeOnlyKeys();
    for (Server cutOff : quay.world.servers) {
      quay.loses = (from, frame) -> isBetween(cutOff, from) || isBetween(cutOff, from.other());
      quay.edit(quay.anna, space, 1);
      quay.upToDate(quay.anna);
      Hash latest = anna.documents().lastOwnBundle(space);

      for (int attempt = 0; attempt < 6; attempt++) {
        try (Lookups cluster = lookUp()) {
          assertThat(locate(cluster)).containsKey(latest);
        }
        try (Lookups cluster = lookUp()) {
          cluster.get(List.of(latest), false, (id, body) -> body.length > 0);
        }
      }
      quay.loses = (from, frame) -> false;
      quay.scheduler.sleep(10 * SECOND);
    }
  }

  @Test
  void aLookupDoesNotTakeTheWordOfOneReplicaOrOfOneThatIsCatchingUp() {
    takeOnlyKeys();
    // The first only compares revocations, without which the others would serve nobody.
    quay.loses =
        (from, frame) ->
            from.other().program().equals(quay.world.servers.get(0).program())
                && (quay.world.tabletOf(from.program()) != null
                    || !(frame.hasHello() || frame.hasRevocations()));
    quay.world.servers.get(1).cutPower(quay.scheduler.now());
    quay.world.servers.get(1).loseMark();
    quay.scheduler.sleep(40 * SECOND);

    try (Lookups cluster = lookUp()) {
      assertThat(locate(cluster)).isNull();
    }
  }

  private boolean isBetween(Server server, Socket andAnother) {
    return andAnother.program().equals(server.program())
        && quay.world.tabletOf(andAnother.other().program()) == null;
  }

  private Lookups lookUp() {
    return quay.lookUp(quay.ben, space);
  }

  private Map<Hash, Integer> locate(Lookups cluster) {
    return cluster.locate(
        Locate.newBuilder().setTopic(Wire.bytes(ben.keyring().topic(space, "report"))));
  }

  private void takeOnlyKeys() {
    assertThat(quay.sync(quay.ben, SyncOptions.defaults().withAccessOnly(true)).problems())
        .isEmpty();
  }

  /** And follows it again. */
  private void free(Core device) {
    device.run(() -> device.workspace().eviction(space).run());
    device.run(() -> device.keyring().setFollowed(space, true));
  }

  private List<String> warnings(Core device) {
    SpaceReader reader = new SpaceReader(device.documents(), space);
    return reader.warnings(reader.view());
  }

  private ImportResult importInto(Core device) {
    byte[] line = "{\"name\": \"new\", \"value\": {}}".getBytes(UTF_8);
    return new Importer(device, space, new ByteArrayInputStream(line), ImportOptions.defaults())
        .run();
  }
}
