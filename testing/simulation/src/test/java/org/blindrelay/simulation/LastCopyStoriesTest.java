package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.attachments.AttachmentCache.Policy;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster is restored to before Anna's photo, and one tablet has the last copy. */
class LastCopyStoriesTest {
  private static final int MEGABYTE = 1_000_000;

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 60 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Runnable backup;

  LastCopyStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(4 * SECOND);
    backup = quay.backUp();
    photograph(quay.anna, "hull");
    quay.upToDate(quay.anna);
  }

  @Test
  void aDownloadEvictsNothingThatTheClusterHasLost() {
    setBudget(quay.anna, 3 * MEGABYTE / 2);
    restore();
    photograph(quay.ben, "deck");

    List.of(quay.ben, quay.anna, quay.ben).forEach(quay::upToDate);

    assertThat(hasPhoto(quay.ben)).isTrue();
  }

  @Test
  void norDoesAShipmatesPhotoThatComesByTheCarrier() {
    setBudget(quay.anna, 3 * MEGABYTE / 2);
    restore();
    photograph(quay.ben, "deck");

    assertThat(quay.syncAsCrew(quay.ben, quay.anna)).allMatch(SyncResult::upToDate);

    quay.upToDate(quay.ben);
    assertThat(hasPhoto(quay.ben)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTabletThatHasHeardOfTheRestoreEvictsNothingUntilItHasSynced(boolean forAShipmate) {
    quay.world.rolledBackAt = quay.scheduler.now();
    quay.comeBackFrom(backup);
    quay.sync(quay.anna, SyncOptions.defaults().withAccessOnly(true));

    setBudget(quay.anna, forAShipmate ? 3 * MEGABYTE / 2 : 0);
    if (forAShipmate) {
      photograph(quay.ben, "deck");
      quay.meet(quay.anna, quay.ben);
    }

    assertThat(hasPhoto(quay.anna)).isTrue();
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(hasPhoto(quay.ben)).isTrue();
    setBudget(quay.anna, 0);
    assertThat(hasPhoto(quay.anna)).isFalse();
  }

  // ledger7-7
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneThatHasNotHeard(boolean forAShipmate) {
    restore();

    long budget = forAShipmate ? 3 * MEGABYTE / 2 : 0;
    core(quay.anna).run(() -> core(quay.anna).outbox().cache().setBudget(budget));
    if (forAShipmate) {
      photograph(quay.ben, "deck");
      quay.meet(quay.anna, quay.ben);
      assertThat(report(quay.anna, "deck").attachmentInfo()).allMatch(AttachmentInfo::downloaded);
    }

    assertThat(hasPhoto(quay.anna)).isTrue();
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(hasPhoto(quay.ben)).isTrue();
  }

  // salvor-9
  @Test
  void aSlowSyncIsNotCurrentOnceItHasMetARestore() {
    int[] reads = {0};
    boolean[] isFrozen = {false};
    quay.loses =
        (from, frame) -> {
          if (frame.hasAnswer() && Quay.sends(quay.anna, from.other()) && reads[0] == 1) {
            quay.scheduler.after(800 * MILLI, () -> from.transmit(frame)); // Past its lease.
            return true;
          } else if (!Quay.sends(quay.anna, from)) {
            return false;
          }
          isFrozen[0] |= frame.getPut().getPartsCount() > 0;
          return isFrozen[0] || (frame.hasRead() && ++reads[0] == 2);
        };
    List<SyncResult> results = new ArrayList<>();
    SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(20));
    Uplink.sync(quay.anna.run(), options, results::add);
    assertThat(quay.scheduler.await(5 * SECOND, () -> reads[0] == 2)).isTrue();
    quay.world.rolledBackAt = quay.scheduler.now();
    quay.comeBackFrom(backup);

    assertThat(quay.scheduler.await(200 * SECOND, () -> !results.isEmpty())).isTrue();
    assertThat(report(quay.anna, "hull").status()).isNotEqualTo(DocumentStatus.SAVED);
    assertThat(results.get(0).currentAsOf()).isNull();
  }

  @Test
  void aRemovedTabletPutsItBack() {
    removeAnna();
    restore();

    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);

    assertThat(hasPhoto(quay.ben)).isTrue();
  }

  @Test
  void aRemovedTabletStillKeepsToItsBudget() {
    removeAnna();

    setBudget(quay.anna, 0);

    assertThat(core(quay.anna).outbox().attachments().heldBytes()).isZero();
    quay.upToDate(quay.anna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partsThatCameApartFromTheirHeaderArePutBack(boolean partsFirst) {
    core(quay.ben)
        .run(
            () -> core(quay.ben).outbox().cache().setPolicy(space, Topic.ACCESS, Policy.ON_DEMAND));
    if (!partsFirst) {
      quay.upToDate(quay.ben);
    }
    core(quay.ben).run(this::giveBenTheParts);
    quay.upToDate(quay.ben);
    restore();

    List.of(quay.ben, quay.admin).forEach(quay::upToDate);

    assertThat(hasPhoto(quay.admin)).isTrue();
  }

  @Test
  void aCouriersReceiptsFreeNoUnfollowedSpace() {
    photograph(quay.anna, "deck");
    quay.meet(quay.anna, quay.ben);
    List<Frame> receipts = receiptsOfSync(quay.ben);
    new FileReceipts(core(quay.anna)).read(() -> Quay.file(receipts));
    assertThat(report(quay.anna, "deck").status()).isEqualTo(DocumentStatus.SAVED);
    core(quay.anna).run(() -> core(quay.anna).following().coverage().setFollowed(space, false));

    assertThatThrownBy(this::annaFrees).hasMessageContaining("nothing was deleted");

    quay.upToDate(quay.anna);
    annaFrees();
  }

  @Test
  void oldReceiptsDoNotSaveAPhotoThatWasSeenToBeLost() {
    photograph(quay.anna, "deck");
    List<Frame> receipts = receiptsOfSync(quay.anna);
    core(quay.ben).run(() -> core(quay.ben).following().coverage().setMetered(true));
    quay.upToDate(quay.ben);
    restore();
    quay.upToDate(quay.ben);
    quay.meet(quay.anna, quay.ben);

    new FileReceipts(core(quay.ben)).read(() -> Quay.file(receipts));

    assertThat(report(quay.ben, "deck").attachmentInfo().get(0).status())
        .isEqualTo(AttachmentInfo.Status.ON_DEVICE);
  }

  // logline-1
  @Test
  void oldReceiptsSaveNothingOnATabletThatKnowsOfTheRestore() {
    photograph(quay.anna, "deck");
    List<Frame> receipts = receiptsOfSync(quay.anna);
    receipts.add(
        0, Frame.newBuilder().setMapUpdate(Wire.bytes(MapCodec.encode(quay.world.map))).build());
    quay.comeBackFrom(this::restore);
    quay.upToDate(quay.ben);
    Quay.handOverWithoutReceipts(quay.anna, quay.ben, space);

    var outcome = new FileReceipts(core(quay.ben)).read(() -> Quay.file(receipts));

    assertThat(outcome.changes()).isZero();
    assertThat(outcome.problems()).anyMatch(one -> one.contains("restored"));
  }

  @Test
  void theLossOfAFreedPhotoIsReportedThoughItsTextIsBack() {
    setBudget(quay.ben, 0);
    quay.upToDate(quay.ben);
    annaFrees();
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    restore();
    quay.upToDate(quay.ben);

    assertThat(quay.upToDate(quay.anna).warnings()).anyMatch(one -> one.contains("freed here"));
  }

  // K16
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aRestoreBetweenBriefLinksLosesNoEditThatTheSyncHadAcked(int atLink) {
    quay.world.network.place(quay.anna.run().program.host(), 2200 * MILLI);
    Runnable beforeTheEdit = quay.backUp();
    report(quay.anna, "deck").put("{}");
    int[] links = {0};
    quay.loses =
        (from, frame) -> {
          if (frame.hasHello() && Quay.sends(quay.anna, from) && ++links[0] < atLink) {
            quay.scheduler.after(
                6 * SECOND, () -> quay.world.network.hangUp(quay.anna.run().program));
          }
          return false;
        };
    List<Object> results = new ArrayList<>();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    while (links[0] < atLink - 1) {
      quay.scheduler.sleep(100 * MILLI);
    }
    quay.scheduler.sleep(6 * SECOND);
    assertThat(results).isEmpty();
    quay.world.rolledBackAt = quay.scheduler.now();
    beforeTheEdit.run();
    quay.scheduler.sleep(120 * SECOND);

    quay.upToDate(quay.ben);
    assertThat(report(quay.ben, "deck").exists()).isTrue();
  }

  // tiller-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsThatOfAPhotoWhichAnEarlierReleaseFreed(boolean freesAgain) {
    setBudget(quay.ben, 0);
    quay.upToDate(quay.ben);
    var anna = core(quay.anna);
    Hash text = anna.transact(() -> List.of(anna.lastOwnBundle(space))).get(0);
    annaFrees();
    byte[] row = new Encoder().ids(List.of(text)).toBytes();
    Batch asBefore = new Batch().put(Engine.Table.PRIVATE, PrivateRow.FREED_HEADS.key(space), row);
    anna.run(() -> anna.workspace().engine.write(asBefore));
    if (freesAgain) {
      annaFrees();
    }
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    List<Frame> sent = new ArrayList<>();
    quay.loses = (from, frame) -> Quay.sends(quay.anna, from) && !sent.add(frame);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    assertThat(sent).noneMatch(frame -> frame.hasList() || frame.hasGet());
    restore();
    quay.upToDate(quay.ben);

    assertThat(quay.upToDate(quay.anna).warnings()).anyMatch(one -> one.contains("freed here"));
  }

  @Test
  void theLossOfAnEvictedPhotoIsReportedInASpaceThatIsNotFollowed() {
    quay.upToDate(quay.ben);
    setBudget(quay.anna, 0);
    annaFollows(false);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.SAVED);
    restore();

    assertThat(quay.upToDate(quay.anna).warnings())
        .anyMatch(one -> one.contains("lost an attachment"));

    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    quay.upToDate(quay.ben);
    annaFollows(true);
    quay.upToDate(quay.anna);
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void theLossOfAnEvictedPhotoIsReportedToARemovedTablet() {
    quay.upToDate(quay.ben);
    setBudget(quay.anna, 0);
    removeAnna();
    assertThat(quay.upToDate(quay.anna).warnings()).noneMatch(one -> one.contains("lost"));
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.SAVED);
    restore();

    assertThat(quay.upToDate(quay.anna).warnings())
        .anyMatch(one -> one.contains("lost an attachment"));

    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(quay.upToDate(quay.anna).warnings()).noneMatch(one -> one.contains("lost"));
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
  }

  private void annaFollows(boolean follows) {
    core(quay.anna).run(() -> core(quay.anna).keyring().setFollowed(space, follows));
  }

  @Test
  void aForcedWipeCountsUnsavedPhotos() {
    photograph(quay.ben, "deck");
    quay.meet(quay.ben, quay.anna);
    quay.forceToErase(quay.anna, quay.recoveryDevice());

    assertThat(core(quay.anna).<List<String>>with(parts -> parts.erasure().obeyRemovals()))
        .anyMatch(one -> one.contains("attachments that may be unsaved (1), by " + quay.ben.name));
  }

  @Test
  void aCouriersReceiptsEraseNoSpace() {
    quay.upToDate(quay.admin);
    core(quay.admin).remove(space, quay.anna.name);
    Quay.handOverWithoutReceipts(quay.admin, quay.anna, space);
    List<Frame> receipts = receiptsOfSync(quay.admin);
    new FileReceipts(core(quay.anna)).read(() -> Quay.file(receipts));
    assertThat(core(quay.anna).outbox().saved().unsaved(space).items()).isZero();
    Runnable erase = () -> core(quay.anna).workspace().erasure().erase(space, false);

    assertThatThrownBy(() -> core(quay.anna).run(erase)).hasMessageContaining("may exist only");

    quay.upToDate(quay.anna);
    core(quay.anna).run(erase);
  }

  @Test
  void aFullTabletUploadsItsPhotosBeforeItStops() {
    photograph(quay.ben, "deck");
    quay.attach(quay.anna, space, 5 * MEGABYTE);
    quay.anna.image().disk().fullUntil(Long.MAX_VALUE);
    quay.upToDate(quay.ben);

    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    quay.scheduler.sleep(10 * SECOND);

    quay.upToDate(quay.ben);
    assertThat(report(quay.ben, quay.anna.name).status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void aLossIsReportedHoweverManyFilesWereFreedAfterIt() {
    Runnable withoutTheFirst = savedWithoutAnnasPhoto(1030);
    quay.upToDate(quay.anna);
    annaFrees();
    quay.world.rolledBackAt = quay.scheduler.now();
    withoutTheFirst.run();

    assertThat(quay.upToDate(quay.anna).warnings()).anyMatch(one -> one.contains("freed here"));
  }

  private Runnable savedWithoutAnnasPhoto(int files) {
    setBudget(quay.ben, 0);
    quay.upToDate(quay.ben);
    restore();
    for (int i = 0; i < files; i++) {
      report(quay.ben, "deck" + i / 20).attach("scan" + i, new byte[1]);
    }
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(4 * SECOND);
    return quay.backUp();
  }

  private void annaFrees() {
    core(quay.anna).run(() -> core(quay.anna).workspace().eviction(space).run());
  }

  private List<Frame> receiptsOfSync(Tablet tablet) {
    List<Frame> receipts = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (frame.hasReceipt() && Quay.sends(tablet, from.other())) {
            receipts.add(frame);
          }
          return false;
        };
    quay.upToDate(tablet);
    quay.loses = (from, frame) -> false;
    return receipts;
  }

  private void giveBenTheParts() {
    VerifiedStore annas = core(quay.anna).verifiedStore();
    for (Item item : Quay.inOrder(quay.anna, space)) {
      if (item instanceof AttachmentHeader) {
        annas.reachableParts(item).stream()
            .map(id -> Part.decode(annas.store().space(space).part(id)))
            .forEach(core(quay.ben).verifiedStore().store().space(space)::addPart);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedTabletErasesOnlyIfItHasSyncedSinceTheRestore(boolean hasSynced) {
    quay.world.rolledBackAt = quay.scheduler.now();
    quay.comeBackFrom(backup);
    if (hasSynced) {
      quay.upToDate(quay.anna);
    }
    core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.UNLESS_UNSENT));
    quay.upToDate(quay.admin);
    quay.sync(quay.anna);

    List<String> said = core(quay.anna).with(parts -> parts.erasure().obeyRevocation());

    if (hasSynced) {
      assertThat(core(quay.anna).outbox().attachments().heldBytes()).isZero();
    } else {
      assertThat(said).anyMatch(one -> one.contains("was restored"));
      assertThatThrownBy(
              () ->
                  core(quay.anna)
                      .run(() -> core(quay.anna).workspace().erasure().erase(space, false)))
          .hasMessageContaining("was restored");
      assertThat(hasPhoto(quay.anna)).isTrue();
    }
  }

  @Test
  void aRevokedTabletKeepsItWhileTheRestoreAwaitsItsConfirmation() {
    core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.UNLESS_UNSENT));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(4 * SECOND);
    quay.world.rolledBackAt = quay.scheduler.now();
    quay.world.servers.forEach(one -> one.restore(one.disk().backUp(), quay.scheduler.now()));
    quay.scheduler.sleep(10 * SECOND);
    quay.sync(quay.admin);
    quay.sync(quay.anna);

    List<String> said = core(quay.anna).with(parts -> parts.erasure().obeyRevocation());

    assertThat(said).anyMatch(one -> one.contains("was restored"));
    assertThat(hasPhoto(quay.anna)).isTrue();
  }

  @Test
  void aQueryNoticesAnUnsavedPhotoThatComesAfterItsHeader() {
    photograph(quay.anna, "deck");
    report(quay.anna, "deck").edit(edit -> edit.detach("photo"));
    setBudget(quay.ben, 0);
    quay.meet(quay.ben, quay.anna);
    quay.upToDate(quay.ben);
    assertThat(Quay.statusOf(quay.ben, space, "deck")).isEqualTo(DocumentStatus.SAVED);
    setBudget(quay.ben, 10 * MEGABYTE);

    quay.meet(quay.ben, quay.anna);

    assertThat(Quay.statusOf(quay.ben, space, "deck")).isEqualTo(DocumentStatus.TEXT_SAVED);
  }

  private void removeAnna() {
    setBudget(quay.admin, 0);
    quay.upToDate(quay.admin);
    core(quay.admin).remove(space, quay.anna.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
  }

  private void restore() {
    quay.world.rolledBackAt = quay.scheduler.now();
    backup.run();
  }

  private void photograph(Tablet tablet, String name) {
    report(tablet, name).attach("photo", new ByteArrayInputStream(new byte[MEGABYTE]));
  }

  private boolean hasPhoto(Tablet tablet) {
    return report(tablet, "hull").attachmentInfo().get(0).downloaded();
  }

  private static void setBudget(Tablet tablet, long bytes) {
    core(tablet).run(() -> core(tablet).outbox().cache().setBudget(bytes));
    core(tablet).run(core(tablet).outbox().cache()::trim);
  }

  private Document report(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }
}
