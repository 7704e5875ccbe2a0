package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** What counts as saved when the servers have one copy, or have lost theirs. */
class SavedStoriesTest {
  private static final SyncOptions ACCESS_ONLY = SyncOptions.defaults().withAccessOnly(true);

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 20 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Hash bensOwn = quay.found(quay.ben);
  private final Core anna = core(quay.anna);
  private final Core ben = core(quay.ben);

  SavedStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
  }

  @Test
  void aMeteredDeviceDoesNotCallOneCopySaved() {
    ben.following().coverage().setMetered(true);
    leaveOneCopyWithBen();

    assertThat(status(quay.ben)).isEqualTo(DocumentStatus.ON_DEVICE);
  }

  @Test
  void oneCopyIsCountedWrittenToFilesAndNotFreed() {
    leaveOneCopyWithBen();

    assertThat(ben.status().unackedChanges()).isEqualTo(2);
    assertThat(changesInFile(ben)).isEqualTo(2);
    assertThatThrownBy(() -> free(ben)).hasMessageContaining("nothing was deleted");
  }

  @Test
  void aSpaceThatIsUnfollowedGetsReceiptsAndNoDownloadAndCanThenBeFreed() {
    leaveOneCopyWithBen();
    quay.scheduler.sleep(60 * SECOND);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    ben.run(() -> ben.keyring().setFollowed(space, false));

    assertThat(quay.upToDate(quay.ben).changesReceived()).isZero();
    free(ben);
    assertThat(ben.status().unackedItems()).isZero();
  }

  @Test
  void whatAQuorumHasListedCanBeFreedThoughTheDownloadBrokeOff() {
    quay.edit(quay.anna, space, 1);
    quay.attachInBundle(quay.anna, space, 3_000_000);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(3 * SECOND);
    quay.loses = (from, frame) -> Quay.sends(quay.ben, from) && frame.hasGet();

    assertThat(quay.sync(quay.ben).changesReceived()).isEqualTo(1);
    free(ben);
  }

  @Test
  void whatAQuorumNoLongerListsIsNotSavedThoughTheSyncEndsThereAndOldReceiptsCome() {
    Runnable restore = quay.backUp();
    List<Frame> receipts = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            frame.hasReceipt() && Quay.sends(quay.anna, from.other()) && !receipts.add(frame);
    quay.attach(quay.anna, space, 100);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(3 * SECOND);
    quay.upToDate(quay.ben);
    restore.run();

    quay.loses = (from, frame) -> Quay.sends(quay.ben, from) && frame.hasPut();
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    assertThat(status(quay.ben)).isEqualTo(DocumentStatus.ON_DEVICE);
    assertThat(new FileReceipts(ben).read(() -> Quay.file(receipts)).problems())
        .singleElement()
        .asString()
        .doesNotContain("has lost");

    quay.loses = (from, frame) -> frame.hasPut() && frame.getPut().getItemsCount() > 0;
    assertThat(quay.sync(quay.ben).warnings()).isNotEmpty();
    assertThat(new FileReceipts(ben).read(() -> Quay.file(receipts)).problems()).isNotEmpty();
    assertThat(status(quay.ben)).isEqualTo(DocumentStatus.ON_DEVICE);
  }

  @Test
  void anAccessOnlySyncSavesWorkButDoesNotCoverIt() {
    quay.attach(quay.anna, space, 100);
    assertThat(quay.sync(quay.anna, ACCESS_ONLY).problems()).isEmpty();

    assertThat(status(quay.anna)).isEqualTo(DocumentStatus.SAVED);
    assertThat(changesInFile(anna)).isEqualTo(1);
    assertThatThrownBy(() -> free(anna)).hasMessageContaining("nothing was deleted");

    quay.upToDate(quay.anna);
    free(anna);
  }

  // keelson-2
  @Test
  void nothingIsFreedBetweenTheNewsOfARestoreAndACompleteSync() {
    Runnable backup = quay.backUp();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.comeBackFrom(backup);
    quay.scheduler.sleep(10 * SECOND);
    quay.loses = (from, frame) -> Quay.sends(quay.anna, from) && frame.hasRead();
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();

    assertThatThrownBy(() -> free(anna)).hasMessageContaining("restored");

    quay.loses = (from, frame) -> false;
    quay.sync(quay.anna);
    quay.upToDate(quay.anna);
    free(anna);
  }

  @Test
  void norDoesARemovedDeviceEraseItsSpaceThen() {
    Runnable backup = quay.backUp();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.upToDate(quay.admin);
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    quay.comeBackFrom(backup);
    quay.scheduler.sleep(10 * SECOND);
    quay.loses = (from, frame) -> Quay.sends(quay.anna, from) && frame.hasRead();
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    Runnable erase = () -> anna.workspace().erasure().erase(space, false);

    assertThatThrownBy(() -> anna.run(erase)).hasMessageContaining("restored");

    quay.loses = (from, frame) -> false;
    quay.sync(quay.anna);
    quay.upToDate(quay.anna);
    anna.run(erase);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @Test
  void anAckedEditStaysSavedThoughItsSyncCannotVouchForTheWholeSpace() {
    quay.edit(quay.ben, space, 1);
    long last = ben.verifiedStore().store().space(space).end().position();
    Verified pushed = anna.verifiedStore().verifier().verify(ben.verifiedStore().item(space, last));
    quay.attach(quay.anna, space, 100);
    quay.loses =
        (from, frame) -> {
          if (frame.hasRead() && Quay.sends(quay.anna, from)) {
            anna.verifiedStore().add(pushed, new Batch());
          }
          return false;
        };
    quay.upToDate(quay.anna);

    assertThat(status(quay.anna)).isEqualTo(DocumentStatus.SAVED);
    assertThat(anna.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void ackedWorkThatNoSyncWillCoverIsLeftOutOfFiles() {
    for (Tablet tablet : List.of(quay.anna, quay.ben)) {
      quay.edit(tablet, space, 1);
    }
    ben.run(() -> ben.keyring().setFollowed(space, false));
    List.of(quay.anna, quay.ben, quay.admin).forEach(quay::upToDate);
    core(quay.admin).remove(space, quay.anna.name);
    List.of(quay.admin, quay.anna, quay.anna).forEach(quay::upToDate);

    assertThat(changesInFile(anna)).isZero();
    assertThat(changesInFile(ben)).isZero();
  }

  @Test
  void aCarriedRecordThatRotsIsAckedByItsIdThoughTheCarriersGrantNeverCame() {
    Hash other = quay.found(quay.ben);
    quay.upToDate(quay.admin);
    quay.grant(other, quay.anna);
    rotLastItem(quay.admin, other);
    quay.meet(quay.anna, quay.admin);
    rotLastItem(quay.anna, other);
    assertThat(anna.status().unackedItems()).isPositive();

    quay.upToDate(quay.anna);

    assertThat(anna.status().unackedItems()).isZero();
    quay.upToDate(quay.anna);
  }

  private void rotLastItem(Tablet tablet, Hash where) {
    List<Item> items = Quay.inOrder(tablet, where);
    ByteString body = ByteString.copyFrom(items.get(items.size() - 1).encoded());
    quay.world.rottedOnTablets.add(body);
    tablet.image().disk().rot(body, Disk.Rot.FAILS_CHECKSUM);
  }

  @Test
  void aDamagedNoticeKeepsNoWorkFromAShipmate() {
    quay.edit(quay.anna, space, 1);
    Hash inbox = Notice.inboxOf(quay.anna.id);
    anna.run(
        () -> {
          SpaceStore notices = anna.verifiedStore().store().space(inbox);
          notices.log(0, 10).forEach(entry -> notices.markDamaged(entry.id()));
          anna.verifiedStore().reload();
        });
    quay.meet(quay.anna, quay.ben);

    assertThat(ben.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void aRemovedDeviceConfirmsWhatItHoldsThoughANoticeNamesAGrantThatNeverCame() {
    quay.edit(quay.ben, space, 1);
    List.of(quay.ben, quay.admin).forEach(quay::upToDate);
    long last = ben.verifiedStore().store().space(space).end().position();
    Verified pushed = anna.verifiedStore().verifier().verify(ben.verifiedStore().item(space, last));
    anna.run(() -> anna.verifiedStore().add(pushed, new Batch()));
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
    quay.grant(space, quay.anna);
    quay.loses =
        (from, frame) ->
            Quay.sends(quay.admin, from) && frame.getPut().getSpace().equals(Wire.bytes(space));
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();

    quay.upToDate(quay.anna);
    assertThat(anna.status().unackedChanges()).isZero();
  }

  @Test
  void anEnrolmentIsNotSavedUntilASync() {
    Core admin = core(quay.admin);
    admin.enroll(
        Core.request(new MemoryEngine(), quay.world.newRandom(), 1, "new").enrolmentRequest());
    assertThat(admin.status().unackedItems()).isEqualTo(1);

    quay.upToDate(quay.admin);
    assertThat(admin.status().unackedItems()).isZero();
  }

  @Test
  void anOrderToEraseSparesARemovalThatWasNeverSent() {
    assertThat(revokeAnnaAfterSheRemovesBen()).isEmpty();
    assertThat(anna.status().notices())
        .anyMatch(one -> one.contains("removal of " + quay.ben.name));
  }

  @Test
  void anOrderToEraseDoesNotSpareWhatCameFromTheClusterUnconfirmed() {
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    long last = ben.verifiedStore().store().space(space).end().position();
    Verified pushed = anna.verifiedStore().verifier().verify(ben.verifiedStore().item(space, last));
    anna.run(() -> anna.verifiedStore().add(pushed, new Batch()));
    core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.UNLESS_UNSENT));
    quay.upToDate(quay.admin);
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();

    List<String> said = anna.with(parts -> parts.erasure().obeyRemovals());
    assertThat(said).anyMatch(one -> one.contains("erased"));
  }

  @Test
  void anErasureSaysHowManyChangesWereNotKnownToBeSaved() {
    quay.edit(quay.ben, space, 2);
    quay.meet(quay.ben, quay.anna);
    quay.forceToErase(quay.anna, quay.recoveryDevice());

    assertThat(anna.<List<String>>with(parts -> parts.erasure().obeyRemovals()))
        .anyMatch(one -> one.contains("may be unsaved (2)") && one.contains(quay.ben.name));
  }

  @Test
  void anAdministratorsForcedOrderErasesNoUnsentWork() {
    quay.edit(quay.anna, space, 1);
    quay.forceToErase(quay.anna, core(quay.admin));

    assertThat(anna.revocations().list().isRevoked(quay.anna.id)).isTrue();
    assertThat(anna.<List<String>>with(parts -> parts.erasure().obeyRemovals())).isEmpty();

    quay.forceToErase(quay.anna, quay.recoveryDevice());
    assertThat(anna.<List<String>>with(parts -> parts.erasure().obeyRemovals())).hasSize(1);
  }

  @Test
  void aForcedOrderToEraseNamesIt() {
    revokeAnnaAfterSheRemovesBen();
    quay.forceToErase(quay.anna, quay.recoveryDevice());
    assertThat(anna.<List<String>>with(parts -> parts.erasure().obeyRemovals()))
        .anyMatch(one -> one.contains("erased"))
        .anyMatch(one -> one.contains("removal of " + quay.ben.name));
  }

  private List<String> revokeAnnaAfterSheRemovesBen() {
    core(quay.admin).grant(space, Map.of(quay.anna.name, Role.ADMIN));
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    anna.remove(space, quay.ben.name);
    core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.UNLESS_UNSENT));
    quay.upToDate(quay.admin);
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    return anna.with(parts -> parts.erasure().obeyRemovals());
  }

  /**
   * Two servers are down while Anna's photo reaches the third, and Ben, who has an edit to send.
   */
  private void leaveOneCopyWithBen() {
    long backAt = quay.scheduler.now() + 50 * SECOND;
    quay.world.servers.subList(1, 3).forEach(server -> server.kill(backAt));
    quay.attach(quay.anna, space, 100);
    // The third serves alone only for a few seconds, so Ben syncs while Anna still tries.
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofSeconds(20)), results::add);
    quay.scheduler.sleep(2 * SECOND);
    quay.edit(quay.ben, bensOwn, 1);
    assertThat(quay.sync(quay.ben).changesReceived()).isEqualTo(1);
    assertThat(results).singleElement().matches(annas -> annas.currentAsOf() == null);
    assertThat(results.get(0).upToDate()).isFalse();
    assertThat(status(quay.anna)).isEqualTo(DocumentStatus.ON_DEVICE);
  }

  /** Of the document with Anna's photo. */
  private DocumentStatus status(Tablet tablet) {
    return Reader.open(tablet.run(), new Edits.Place(space, quay.anna.name)).status();
  }

  private static long changesInFile(Core device) {
    return new FileOutput(device, frame -> {}).write(List.of()).changes();
  }

  private void free(Core device) {
    device.run(() -> device.workspace().eviction(space).run());
  }
}
