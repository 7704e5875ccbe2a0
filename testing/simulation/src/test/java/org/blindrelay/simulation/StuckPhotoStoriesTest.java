package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.PartUses;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Photos get through beside links that break, quotas, budgets and freeing. */
@Tag("slow")
class StuckPhotoStoriesTest {
  private static final int MEGABYTE = 1_000_000;

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 60 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Hash other = quay.found(quay.anna, quay.ben);

  StuckPhotoStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  @ParameterizedTest
  @CsvSource({"1, 40000000", "1200, 100"})
  void theyGoUpALinkThatBreaksEveryHundredKilobytes(int files, int bytes) {
    for (int i = 0; i < files; i++) {
      report(quay.anna, "scans" + i / 20).attach("scan" + i, quay.scheduler.bytes(bytes));
    }
    Map<Socket, Integer> carried = new HashMap<>();

    quay.loses =
        (from, frame) -> {
          Socket annas = Quay.sends(quay.anna, from) ? from : from.other();
          if (!Quay.sends(quay.anna, annas)) {
            return false;
          }

          boolean breaks = carried.merge(from, frame.getSerializedSize(), Integer::sum) > 100_000;
          if (breaks) {
            quay.scheduler.after(100 * MILLI, annas::abort);
          }
          return breaks;
        };

    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
  }

  @Test
  void aShipmatesQuotaDoesNotHoldUpTheCarriersOwn() {
    quay.world.quotaBytes = 8 * MEGABYTE;
    quay.world.servers.forEach(Server::configure);
    quay.world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    for (int i = 0; i < 5; i++) {
      report(quay.anna, "hull").attach("film" + i, quay.scheduler.bytes(5 * MEGABYTE));
    }
    quay.meet(quay.anna, quay.ben);
    quay.attach(quay.ben, space, MEGABYTE);

    assertThat(quay.sync(quay.ben).upToDate()).isFalse();

    assertThat(report(quay.ben, quay.ben.name).status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void aFilesFramesHaveOneChunkEachAndSayWhoseItIs() {
    quay.attach(quay.anna, space, MEGABYTE);
    quay.meet(quay.anna, quay.ben);
    List<Frame> file = new ArrayList<>();

    new FileOutput(core(quay.ben), file::add).write(List.of());

    assertThat(file)
        .filteredOn(frame -> frame.getPut().getPartsCount() > 0)
        .isNotEmpty()
        .allMatch(
            frame -> frame.getSerializedSize() < 70_000 && frame.getPut().getPartsOfCount() == 1);
  }

  @Test
  void theRoomOfAnErasedSpaceIsUsedAgain() {
    setAnnasBudget(3 * MEGABYTE / 2);
    for (Hash each : List.of(space, other)) {
      quay.attach(quay.ben, each, MEGABYTE);
      List.of(quay.ben, quay.anna).forEach(quay::upToDate);
    }
    core(quay.admin).remove(other, quay.anna.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    assertThat(annasParts()).isEmpty();

    core(quay.anna).run(() -> core(quay.anna).workspace().erasure().erase(other, false));

    assertThat(core(quay.anna).outbox().attachments().heldBytes()).isZero();
    quay.upToDate(quay.anna);
    assertThat(report(quay.anna, quay.ben.name).isDownloaded(Writer.ATTACHMENT)).isTrue();
  }

  @Test
  void theStartOfAFileThatNoLongerFitsIsDeleted() {
    quay.attach(quay.ben, space, 5 * MEGABYTE);
    quay.upToDate(quay.ben);
    throttleAnna();
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(annasParts()).isNotEmpty();

    setAnnasBudget(0);
    quay.upToDate(quay.anna);

    assertThat(annasParts()).isEmpty();
  }

  @Test
  void aSyncOutlivesTheFreeingOfAnotherSpace() {
    quay.edit(quay.ben, other, 5);
    List.of(quay.ben, quay.anna).forEach(quay::upToDate);
    quay.attach(quay.anna, space, 5 * MEGABYTE);
    List<Socket> uploading = new ArrayList<>();
    quay.loses = (from, frame) -> frame.getPut().getPartsCount() > 0 && uploading.add(from);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    assertThat(quay.scheduler.await(5 * SECOND, () -> !uploading.isEmpty())).isTrue();
    quay.scheduler.sleep(200 * MILLI);

    quay.anna.run().act(run -> run.core.run(() -> run.core.workspace().eviction(other).run()));
    quay.scheduler.sleep(200 * MILLI);
    quay.loses = (from, frame) -> false;
    uploading.get(0).abort();

    assertThat(quay.scheduler.await(60 * SECOND, () -> !results.isEmpty())).isTrue();
    assertThat(results.get(0).problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aSpaceThatIsNoLongerReadMakesRoomDuringTheDownload(boolean isRemoved) {
    setAnnasBudget(20 * MEGABYTE);
    photograph(other);
    quay.upToDate(quay.anna);
    if (isRemoved) {
      core(quay.admin).remove(other, quay.anna.name);
      quay.upToDate(quay.admin);
    } else {
      annaUnfollowsTheOther();
    }
    photograph(space);

    quay.upToDate(quay.anna);

    assertThat(core(quay.anna).outbox().attachments().heldBytes()).isLessThan(23L * MEGABYTE);
  }

  @Test
  void anUnfollowedSpaceIsFreedOnTheReceiptsOfASyncThatAFullDiskStopped() {
    quay.attach(quay.ben, space, MEGABYTE);
    quay.upToDate(quay.ben);
    quay.edit(quay.anna, other, 1);
    annaUnfollowsTheOther();
    quay.anna.image().disk().fullUntil(Long.MAX_VALUE);
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    quay.scheduler.sleep(10 * SECOND);

    core(quay.anna).run(() -> core(quay.anna).workspace().eviction(other).run());

    assertThat(core(quay.anna).documents().hasOnlyAccessRecords(other)).isTrue();
  }

  private void annaUnfollowsTheOther() {
    core(quay.anna).run(() -> core(quay.anna).following().coverage().setFollowed(other, false));
  }

  private void photograph(Hash where) {
    for (int i = 0; i < 17; i++) {
      Reader.open(quay.ben.run(), new Edits.Place(where, "hull"))
          .attach("photo" + i, quay.scheduler.bytes(MEGABYTE));
    }
    quay.upToDate(quay.ben);
  }

  private void throttleAnna() {
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 1000, SECOND), new Line(quay.scheduler, 1000, SECOND));
  }

  private void setAnnasBudget(long bytes) {
    core(quay.anna).run(() -> core(quay.anna).outbox().cache().setBudget(bytes));
    core(quay.anna).run(core(quay.anna).outbox().cache()::trim);
  }

  private List<Hash> annasParts() {
    return new PartUses(core(quay.anna).verifiedStore().store(), space).partsAfter(null, 10);
  }

  private Document report(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }
}
