package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.DocumentStatus.HELD;
import static org.blindrelay.client.DocumentStatus.ON_DEVICE;
import static org.blindrelay.client.DocumentStatus.SAVED;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report's status does not depend on the road by which its edits came. */
class SavedByAnyRoadTest {
  private static final SyncOptions NEWEST = SyncOptions.defaults().withHistory(History.NEWEST);

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 5, 20 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet anna = quay.anna;
  private final Tablet ben = quay.ben;
  private final Tablet carl = quay.world.tablets.get(3);
  private final Tablet newcomer = quay.world.tablets.get(4);
  private final Hash space = quay.found(anna, ben, carl);

  SavedByAnyRoadTest() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  private Document report(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }

  private void write(Tablet tablet, String name) {
    report(tablet, name).edit(edit -> edit.set("/" + tablet.name, "was here"));
    core(tablet).seal();
  }

  private DocumentStatus status(Tablet tablet) {
    return Quay.statusOf(tablet, space, "survey");
  }

  private void join() {
    for (int i = 0; i < 12; i++) {
      write(admin, "old-" + i);
    }
    quay.grant(space, newcomer);
    quay.upToDate(admin);
    quay.scheduler.sleep(3 * SECOND);
    core(newcomer).run(() -> core(newcomer).following().setLongHistory(8));
    takeNewest();
    assertThat(core(newcomer).following().coverage().isJoining(space)).isTrue();
  }

  private void takeNewest() {
    assertThat(quay.sync(newcomer, NEWEST).upToDate()).isTrue();
  }

  private void revoke(Tablet tablet, Erase erase) {
    core(admin).with(parts -> parts.revoker().revoke(tablet.name, erase));
    quay.upToDate(admin);
  }

  // carried-saved
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCarrierNeverCallsHeldWorkSaved(boolean isThereAlready) {
    write(anna, "survey");
    quay.meet(anna, ben);
    core(admin).remove(space, anna.name);
    quay.upToDate(admin);
    if (isThereAlready) {
      quay.upToDate(anna);
    }
    long readsFrom = quay.scheduler.now() + 2 * SECOND;
    quay.loses =
        (from, frame) ->
            (frame.hasRead() || frame.hasList() || frame.hasGet())
                && Quay.sends(ben, from)
                && quay.scheduler.now() < readsFrom;

    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(ben.run(), SyncOptions.defaults(), results::add);
    for (int step = 0; results.isEmpty() && step < 6000; step++) {
      assertThat(report(ben, "survey").status()).isNotEqualTo(SAVED);
      quay.scheduler.sleep(10 * MILLI);
    }

    assertThat(results).singleElement().matches(SyncResult::upToDate);
    assertThat(core(ben).status().unackedChanges()).isZero();
  }

  // convoy-9
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevokedTabletErasesWhatAShipmateBroughtOnlyIfItIsSaved(boolean isSaved) {
    write(admin, "log");
    report(admin, "log").attach("photo", quay.scheduler.bytes(2000));
    List.of(admin, anna).forEach(quay::upToDate);
    write(anna, "survey");
    if (isSaved) {
      quay.upToDate(anna);
    }
    quay.meet(ben, anna);
    assertThat(Quay.statusOf(ben, space, "log")).isEqualTo(SAVED);
    assertThat(status(ben)).isEqualTo(isSaved ? SAVED : ON_DEVICE);

    revoke(ben, Erase.UNLESS_UNSENT);
    assertThat(quay.sync(ben).upToDate()).isFalse();

    assertThat(core(ben).<List<String>>with(parts -> parts.erasure().obeyRevocation()))
        .hasSize(isSaved ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreTakesBackTheWordThatAShipmateBrought(boolean isAnnounced) {
    quay.scheduler.sleep(4 * SECOND);
    Runnable backup = quay.backUp();
    write(anna, "survey");
    quay.upToDate(anna);
    quay.meet(ben, anna);
    assertThat(status(ben)).isEqualTo(SAVED);
    quay.world.rolledBackAt = quay.scheduler.now();
    if (isAnnounced) {
      quay.comeBackFrom(backup);
    } else {
      backup.run();
    }

    quay.loses = (from, frame) -> frame.getPut().getItemsCount() > 0;
    assertThat(quay.sync(ben).upToDate()).isFalse();

    assertThat(status(ben)).isEqualTo(ON_DEVICE);
  }

  // tally8-1
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreHeardOfAtSeaTakesBackTheWordForAShipmatesPhoto(boolean meetsFirst) {
    report(anna, "survey").attach("photo", quay.scheduler.bytes(2000));
    quay.upToDate(anna);
    if (meetsFirst) {
      quay.meet(ben, anna);
      assertThat(status(ben)).isEqualTo(SAVED);
    }
    core(ben).run(() -> new Restores(core(ben).verifiedStore().store().engine()).heardOf(1));
    if (!meetsFirst) {
      quay.meet(ben, anna);
    }

    assertThat(report(ben, "survey").attachmentInfo())
        .singleElement()
        .matches(photo -> photo.downloaded() && photo.status() != AttachmentInfo.Status.SAVED);
    assertThat(core(ben).outbox().saved().uncovered())
        .anyMatch(entry -> entry.kind() == Outbox.Kind.ATTACHMENT && entry.isToBeSent());
  }

  // log7-2
  @Test
  void aFetchThatFailsLeavesAReportSavedAndStale() {
    write(admin, "survey");
    join();
    write(anna, "survey");
    quay.upToDate(anna);
    quay.alters =
        frame ->
            frame.hasObjects()
                ? frame.toBuilder().setObjects(withoutBodies(frame.getObjects())).build()
                : frame;

    takeNewest();

    assertThat(status(newcomer)).isEqualTo(SAVED);
    assertThat(report(newcomer, "survey").warnings()).singleElement().asString().contains("latest");
    quay.alters = frame -> frame;
    takeNewest();
    assertThat(report(newcomer, "survey").warnings()).isEmpty();
    assertThat(report(newcomer, "survey").read().keySet()).hasSize(2);
  }

  // log7-3
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHistoryFromAShipmateLeavesSavedReportsSaved(boolean withReceipts) {
    write(admin, "survey");
    join();

    if (withReceipts) {
      Quay.giveFile(admin, newcomer, space);
      assertThat(core(newcomer).status().unackedChanges()).isZero();
    } else {
      core(newcomer)
          .run(
              () ->
                  Quay.inOrder(admin, space).stream()
                      .map(core(newcomer).verifiedStore().verifier()::verify)
                      .forEach(core(newcomer).outbox()::relay));
    }

    assertThat(status(newcomer)).isEqualTo(SAVED);
  }

  // log7-4
  @Test
  void anEditThatIsSealedAgainStaysSaved() {
    report(anna, "survey").put("{}");
    Tablet.Image copy = anna.image().copy();
    List.of(anna, ben).forEach(quay::upToDate);
    Tablet restored;
    do {
      restored = new Tablet(quay.world, copy.copy(), 5 * MILLI, false);
    } while (restored.run().bundleLimit == 1); // That one would seal the very same bundle.

    write(restored, "log");
    Quay.giveFile(restored, ben, space);

    assertThat(status(ben)).isEqualTo(SAVED);
    assertThat(Quay.statusOf(ben, space, "log")).isEqualTo(ON_DEVICE);
  }

  // log7-6
  @Test
  void aWitnessFromSeaHidesNoReportThatWasSavedHere() {
    write(anna, "survey");

    List.of(anna, ben).forEach(quay::upToDate);
    core(admin).with(parts -> parts.revoker().revoke(anna.name, Erase.NO));
    for (Tablet tablet : List.of(ben, carl)) {
      core(tablet)
          .run(() -> core(tablet).revocations().queue(core(admin).revocations().list().entries()));
    }
    quay.upToDate(ben);
    Quay.handOverWithoutReceipts(anna, carl, space);
    quay.loses = (from, frame) -> Quay.sends(carl, from) && frame.hasRead();
    quay.sync(carl);

    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(ben.run(), SyncOptions.defaults(), results::add);
    for (int step = 0; results.isEmpty() && step < 60_000; step++) {
      assertThat(report(ben, "survey").held()).isEmpty();
      quay.scheduler.sleep(MILLI);
    }
    assertThat(results).hasSize(1);
  }

  // gangway-11
  @Test
  void anAdmissionThatIsNotSavedIsNotCalledSavedAheadOfTheLog() {
    write(admin, "survey");
    List.of(admin, anna).forEach(quay::upToDate);
    write(anna, "survey");
    core(admin).remove(space, anna.name);
    List.of(admin, anna).forEach(quay::upToDate);
    join();
    assertThat(status(newcomer)).isEqualTo(HELD);
    assertThat(core(newcomer).status().heldChanges()).isOne();

    List<Hash> held = report(admin, "survey").held().stream().map(HeldEdits::bundle).toList();
    core(admin).run(() -> core(admin).workspace().membership(space).admit(held));
    List<Frame> file = new ArrayList<>();
    new FileOutput(core(admin), file::add).write(List.of());
    new FileIntake(core(newcomer), "stick", () -> Quay.file(file)).read();

    assertThat(report(newcomer, "survey").read().keySet()).hasSize(2);
    assertThat(status(newcomer)).isEqualTo(ON_DEVICE);
    takeNewest();
    assertThat(status(newcomer)).isEqualTo(SAVED);
  }

  // gangway-3
  @Test
  void aNewcomerSaysThatItCannotTellWhetherAPhotoIsSaved() {
    report(admin, "survey").attach("photo", new ByteArrayInputStream(new byte[2000]), new byte[20]);
    join();

    assertThat(status(newcomer)).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(report(newcomer, "survey").warnings())
        .singleElement()
        .asString()
        .contains("attachments are saved");
  }

  private static Objects withoutBodies(Objects objects) {
    Objects.Builder empty = objects.toBuilder().clearBodies();
    objects.getBodiesList().forEach(body -> empty.addBodies(body.toBuilder().clearEncoded()));
    return empty.build();
  }

  // gangway-10
  @Test
  void aFetchedPreviewIsSavedAgainAfterARestore() {
    report(admin, "survey").attach("photo", new ByteArrayInputStream(new byte[2000]), new byte[20]);
    join();
    AttachmentHeader preview =
        Quay.inOrder(admin, space).stream()
            .filter(item -> item instanceof AttachmentHeader header && header.isPreview())
            .map(AttachmentHeader.class::cast)
            .findFirst()
            .orElseThrow();
    new Attachments(core(newcomer), (id, timeout) -> quay.lookUp(newcomer, id), new TimeLimit(null))
        .fetch(space, preview.document(), preview.parts());

    quay.comeBackFrom(quay.backUp());
    takeNewest();

    assertThat(core(newcomer).status().unackedChanges()).isZero();
  }
}
