package org.blindrelay.fleet.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.fleet.workload.Edit.Kind.COUNTER;
import static org.blindrelay.fleet.workload.Edit.Kind.CREATE;
import static org.blindrelay.fleet.workload.Edit.Kind.FIELD;
import static org.blindrelay.fleet.workload.Edit.Kind.PHOTO;
import static org.blindrelay.fleet.workload.Edit.Kind.TEXT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.fleet.Workloads;
import org.blindrelay.fleet.check.Tablet.Parcel;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.DeviceRecord.Times;
import org.blindrelay.fleet.record.Holding;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.workload.Fleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds the checks made-up records, honest and not. Devices 0 and 1 were at sea; 16 is live. */
class RunCheckTest {
  private static final long DEADLINE = 1_000;

  private final Fleet fleet = new Fleet(Workloads.smokeWith("'documents': 9"));
  private final Tablet ann = new Tablet(0);
  private final Tablet bob = new Tablet(1);
  private final Tablet office = new Tablet(16);
  private final Preloaded base = new Preloaded();
  private final Map<Integer, Integer> history = new HashMap<>(Map.of(-1, 1));

  @Test
  void anHonestRunPasses() {
    Parcel first = ann.edit(FIELD, 3, 11);
    bob.meet(ann, first);
    Parcel second = bob.edit(COUNTER, 0, 4);
    bob.acked(10, first, second);
    bob.upToDate(11);
    bob.read(4, Map.of(3, 11));
    ann.upToDate(20, second);
    ann.read(4, Map.of(3, 11));
    assertThat(violations(0)).isEmpty();
  }

  @Test
  void upToDateWithoutAnEarlierAckedChangeFails() {
    ann.acked(10, ann.edit(TEXT, 0, 0));
    bob.upToDate(12);
    assertThat(violations(0)).singleElement().asString().contains("without a bundle by device 0");
  }

  @Test
  void aChangePushedOnlyAfterCompletionDoesNotCount() {
    Parcel edit = ann.edit(TEXT, 0, 0);
    ann.acked(10, edit);
    office.upToDate(12, edit);
    office.log.stored(edit.id(), 13);
    assertThat(violations(0)).singleElement().asString().contains("without a bundle by device 0");
  }

  @Test
  void anAckAfterCompletionIsNotOwed() {
    ann.acked(13, ann.edit(TEXT, 0, 0));
    bob.upToDate(12);
    assertThat(violations(0)).isEmpty();
  }

  @Test
  void theClockAllowanceExcusesThatMuchAndNoMore() {
    ann.acked(10, ann.edit(TEXT, 0, 0));
    bob.upToDate(15);
    assertThat(violations(5)).isEmpty();
    assertThat(violations(4)).hasSize(1);
  }

  @Test
  void upToDateWithoutAllHistoryFails() {
    history.put(20, 1);
    ann.upToDate(5);
    assertThat(violations(0)).singleElement().asString().contains("history by device 20");
  }

  @Test
  void holdingTheRightNumberOfWrongBundlesFails() {
    ann.acked(3, ann.edit(TEXT, 0, 0));
    bob.upToDate(5, new Parcel(0, 42));
    assertThat(violations(0)).singleElement().asString().contains("other bundles");
  }

  @Test
  void upToDateWithoutAnEarlierAckedPhotoFails() {
    Parcel photo = ann.attach();
    Parcel text = ann.edit(TEXT, 0, 0);
    ann.acked(10, photo, text);
    office.upToDate(12, photo, text);
    bob.upToDate(12, text);
    assertThat(violations(0)).singleElement().asString().contains("without a photo");
  }

  @Test
  void upToDateBeforeTheAckOfItsOwnPhotoFails() {
    ann.acked(9, ann.attach());
    ann.acked(7, ann.edit(TEXT, 0, 0));
    ann.upToDate(8);
    assertThat(violations(0)).singleElement().asString().contains("before a photo");
  }

  @Test
  void upToDateBeforeItsOwnAckFails() {
    ann.acked(9, ann.edit(TEXT, 0, 0));
    ann.upToDate(8);
    assertThat(violations(0)).singleElement().asString().contains("by device 0 was acked");
  }

  @Test
  void upToDateWithAnEditInNoBundleFails() {
    ann.log.edited(77);
    ann.upToDate(8);
    assertThat(violations(0)).singleElement().asString().contains("by device 0 was acked");
  }

  @Test
  void upToDateWithAShipmatesChangeUnackedFails() {
    bob.meet(ann, ann.edit(TEXT, 0, 0));
    bob.upToDate(8);
    assertThat(violations(0)).singleElement().asString().contains("by device 0 was acked");
  }

  @Test
  void aSyncAtSeaThatMovesNothingFails() {
    ann.edit(TEXT, 0, 0);
    bob.meet(ann);
    assertThat(violations(0)).singleElement().asString().contains("after syncing at sea");
  }

  @Test
  void aStoreThatShrankFails() {
    Parcel edit = ann.edit(TEXT, 0, 0);
    bob.upToDate(5, edit);
    bob.store.remove(edit);
    assertThat(violations(0)).singleElement().asString().contains("no longer holds");
  }

  @Test
  void failedLateAndBackdatedSyncsFail() {
    ann.sync(Purpose.FIRST, new Times(1, 1, 0, 9, 8, 10));
    ann.sync(Purpose.SECOND, new Times(1, 1, 0, 0, 12, 11));
    bob.sync(Purpose.FIRST, new Times(1, 900, 0, 0, 950, DEADLINE + 2));
    bob.syncs.add(new Sync(Purpose.SECOND, new Times(1, 1, 0, 0, 0, 2), "refused", 0, 0, 0));
    assertThat(String.join("\n", violations(0)))
        .contains("before its last step", "after it returned", "missed its deadline", "refused");
  }

  @Test
  void aWrongCounterFails() {
    base.counter = 100;
    ann.edit(COUNTER, 0, 5);
    bob.upToDate(5, ann.edit(TEXT, 0, 0), ann.store.get(1));
    bob.read(105, Map.of());
    assertThat(violations(0)).isEmpty();
    bob.read(110, Map.of());
    assertThat(violations(0)).singleElement().asString().contains("110 instead of 105");
  }

  @Test
  void eitherConcurrentWriteMayShow() {
    Parcel anns = ann.edit(FIELD, 1, 11);
    Parcel bobs = bob.edit(FIELD, 1, 22);
    office.upToDate(5, anns, bobs);
    office.read(0, Map.of(1, 11));
    office.read(0, Map.of(1, 22));
    assertThat(violations(0)).isEmpty();
  }

  @Test
  void anOverwrittenValueFails() {
    Parcel older = ann.edit(FIELD, 1, 11);
    Parcel newer = ann.edit(FIELD, 1, 12);
    bob.meet(ann, older, newer);
    office.upToDate(5, older, newer, bob.edit(FIELD, 1, 22));
    office.read(0, Map.of(1, 22));
    assertThat(violations(0)).isEmpty();
    office.read(0, Map.of(1, 11));
    office.read(0, Map.of(1, 12));
    assertThat(violations(0)).hasSize(2).allMatch(text -> text.contains("field 1"));
  }

  @Test
  void aMissingAnInventedAndAnUnheldValueFail() {
    Parcel held = ann.edit(FIELD, 1, 11);
    ann.edit(FIELD, 1, 12);
    bob.upToDate(5, held);
    bob.read(0, Map.of());
    bob.read(0, Map.of(1, 11, 2, 99));
    bob.read(0, Map.of(1, 12));
    assertThat(violations(0)).hasSize(3);
  }

  @Test
  void aShoreEditSurvivesAWriteAtSeaButHistoryDoesNot() {
    base.fields.put(1, new Preloaded.Field(7, true));
    base.fields.put(2, new Preloaded.Field(8, false));
    bob.upToDate(5, ann.edit(FIELD, 1, 11), ann.edit(FIELD, 2, 12));
    bob.read(0, Map.of(1, 7, 2, 12));
    assertThat(violations(0)).isEmpty();
    bob.read(0, Map.of(1, 7, 2, 8));
    assertThat(violations(0)).singleElement().asString().contains("field 2");
  }

  @Test
  void aShoreEditDoesNotSurviveALiveWrite() {
    base.fields.put(1, new Preloaded.Field(7, true));
    bob.upToDate(5, office.edit(FIELD, 1, 11));
    bob.read(0, Map.of(1, 7));
    assertThat(violations(0)).singleElement().asString().contains("field 1");
  }

  @Test
  void aMissingPhotoFails() {
    bob.upToDate(5, ann.edit(PHOTO, 0, 555));
    bob.read(0, Map.of());
    assertThat(violations(0)).singleElement().asString().contains("photos");
  }

  @Test
  void onlyDevicesWithTheSameChangesMustReadTheSameState() {
    Parcel first = ann.edit(TEXT, 0, 0);
    Parcel second = ann.edit(TEXT, 0, 0);
    bob.upToDate(5, first);
    bob.read(0, 0, Map.of(), 0, 1);
    office.upToDate(5, first, second);
    office.read(0, 0, Map.of(), 0, 2);
    assertThat(violations(0)).isEmpty();
    bob.upToDate(6, second, ann.edit(5, TEXT, 0, 0));
    bob.read(0, 0, Map.of(), 0, 3);
    assertThat(violations(0)).singleElement().asString().contains("with the same changes");
  }

  @Test
  void theFinalComparisonNeedsEveryDocumentAndOneState() {
    Times times = new Times(1, 1, 0, 0, 5, 5);
    Parcel created = ann.edit(1L << 32, CREATE, 0, 0);
    bob.sync(Purpose.FINAL, times, created);
    bob.read(0, 0, Map.of(), 0, 1);
    office.sync(Purpose.FINAL, times, created, ann.edit(TEXT, 0, 0));
    office.read(0, 0, Map.of(), 0, 2);
    office.read(1L << 32, 0, Map.of(), 0, 9);
    assertThat(String.join("\n", violations(0)))
        .contains("device 1 lists 1 documents", "after the last restart")
        .doesNotContain("device 16 lists");
  }

  @ParameterizedTest
  @CsvSource({"true, 3, 0", "false, 3, 1", "true, 0, 1"})
  void unlikeFinalReadsAreWrongUnlessAFailedSyncLeftWork(boolean fails, long ackedAt, int wrong) {
    Times times = new Times(1, 1, 0, 0, 2, 2);
    Parcel late = ann.edit(TEXT, 0, 0);
    if (fails) {
      ann.failToSync();
    }
    ann.acked(ackedAt, late);
    bob.sync(Purpose.FINAL, times);
    bob.read(0, 0, Map.of(), 0, 1);
    office.sync(Purpose.FINAL, times, late);
    office.read(0, 0, Map.of(), 0, 2);
    Violations found = check(0);
    assertThat(found.byKind())
        .containsEntry("wrong_read", wrong)
        .containsEntry("incomplete_run", 1 - wrong);
    assertThat(found.examples()).anyMatch(one -> one.contains("after the last restart"));
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void soIsAPhotoThatIsStillUnsent(boolean fails, int wrong) {
    ann.attach();
    Parcel text = ann.edit(PHOTO, 7, 99);
    if (fails) {
      ann.failToSync();
    }
    ann.acked(0, text);
    bob.sync(Purpose.FINAL, new Times(1, 1, 0, 0, 2, 2), text);
    bob.readWithUnsentPhoto(7);
    assertThat(check(0).byKind())
        .containsEntry("wrong_read", wrong)
        .containsEntry("incomplete_run", 1 - wrong);
  }

  @Test
  void missingDevicesAndFaultsFail() {
    Violations found = RunCheck.check(fleet, List.of(record(new Violations())), 0);
    assertThat(String.join("\n", found.examples()))
        .contains(
            "no record describes device 2",
            "device 0 did not finish",
            "0 faults happened",
            "describe 0 servers");
  }

  @Test
  void aReportedLossFailsAndIsCountedApartFromManyLateSyncs() {
    ann.losses.add("the host lacks data");
    for (int i = 0; i < 200; i++) {
      bob.sync(Purpose.SECOND, new Times(1, 1, 0, 0, 5, Long.MAX_VALUE));
    }
    Violations found = RunCheck.check(fleet, List.of(record(new Violations())), 0);
    assertThat(found.byKind())
        .containsEntry("reported_loss", 1)
        .containsEntry("missed_deadline", 200)
        .containsEntry("wrong_read", 0);
    assertThat(found.examples()).contains("device 0 reported that the host lacks data");
  }

  private List<String> violations(long allowance) {
    return check(allowance).examples();
  }

  private Violations check(long allowance) {
    Violations violations = new Violations();
    WorkerRecord record = record(violations);
    SyncCheck syncs = new SyncCheck(violations, allowance);
    record.devices().forEach(syncs::checkCompletion);
    record.devices().forEach(device -> syncs.checkDeadlines(device, DEADLINE));
    SpaceLedger.forEach(
        List.of(record),
        ledger -> {
          syncs.check(ledger);
          new ReadCheck(fleet, ledger, Map.of(0L, base), violations).check();
        });
    return violations;
  }

  private WorkerRecord record(Violations violations) {
    List<DeviceRecord> devices =
        Stream.of(ann, bob, office).map(tablet -> tablet.finish(violations::add)).toList();
    return new WorkerRecord(
        "",
        new WorkerRecord.Machine("", "", "", true, 0, 0, 0, List.of()),
        0,
        0,
        Map.of(0, new Holding(history, Tablet.HISTORY.id(), 0)),
        devices,
        List.of(),
        List.of(),
        List.of());
  }
}
