package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonPrimitive;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.edit.Rollback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two devices make the same repair while apart. What then shows twice is a conflict. */
class SameRepairTest {
  private static final String ROW = "{'id':'f1','mm':5,'tags':['hull'],'text':'dent'}";

  private final List<Device> devices = Device.sharing(3, "{'l':[" + ROW.replace('5', '1') + "]}");
  private final Device ada = devices.get(0);
  private final Device bo = devices.get(1);
  private final Device office = devices.get(2);

  private List<Change> bothBringBack(String removed) {
    ada.edit(edit -> edit.remove(removed));
    bo.edit(edit -> edit.set("/l/0/mm", 5));
    Device.syncAll(devices);
    return Stream.of(ada, bo).map(each -> each.resolve(each.conflicts().get(0), 1)).toList();
  }

  /** Requires a conflict of two rows, and settles it by removing one. */
  private void removeOneOfTwoCopies(int index) {
    Device.syncAll(devices);
    assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
    office.resolve(office.conflicts().get(index), 1);
  }

  private void assertAllEndWith(String json) {
    Device.syncAll(devices);
    assertThat(office.json()).isEqualTo(json);
    assertThat(office.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"/l/0,0", "/l/0,1", "/l,0", "/l,1"})
  void removingEitherCopyLeavesOne(String removed, int copy) {
    bothBringBack(removed);
    Device.syncAll(devices);
    office.edit(edit -> edit.remove("/l/" + copy));
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/l/0", "/l"})
  void eachCopyKeepsItsOwnEdits(String removed) {
    bothBringBack(removed);
    ada.edit(edit -> edit.set("/l/0/closed", true));
    bo.edit(edit -> edit.insert("/l/0/tags", 1, new JsonPrimitive("bow")));
    Device.syncAll(devices);
    assertThat(office.json())
        .contains(ROW.replace("{", "{'closed':true,"), ROW.replace("'hull'", "'hull','bow'"));
    assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void neitherChoiceCanBeUndone(int undoer) {
    devices.get(undoer).undo(bothBringBack("/l/0").get(undoer));
    assertThat(devices.get(undoer).refusal).isEqualTo(Reason.MADE_IN_CONFLICT);
    removeOneOfTwoCopies(undoer);
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @Test
  void typingInTheOneCopyIsNoConflictWithTheOther() {
    bothBringBack("/l/0");
    removeOneOfTwoCopies(0);
    assertAllEndWith("{'l':[" + ROW + "]}");
    office.edit(edit -> edit.splice("/l/0/text", 4, 0, "ed"));
    office.undo(office.edit(edit -> edit.set("/port", "Oslo")));
    assertAllEndWith("{'l':[" + ROW.replace("dent", "dented") + "]}");
  }

  @Test
  void theUndoOfACreationOffersWhatAShipmateWroteMeanwhile() {
    bo.edit(edit -> edit.set("/hull", "cracked"));
    ada.undo(ada.log.values().iterator().next());
    assertThat(ada.document.isDeleted()).isTrue();
    Device.syncAll(devices);
    office.choose("cracked");
    assertAllEndWith("{'hull':'cracked'}");
    assertThat(office.document.isDeleted()).isFalse();
  }

  @Test
  void theSameChoiceInATextShowsOnceOrIsOfferedOnce() {
    ada.put("{'t':'Bow plating sound.'}");
    Device.syncAll(devices);
    ada.edit(edit -> edit.splice("/t", 12, 5, "dented"));
    bo.edit(edit -> edit.splice("/t", 0, 17, "Stern frame cracked"));
    Device.syncAll(devices);
    List.of(ada, bo).forEach(device -> device.choose("'Bow plating dented.'"));
    Device.syncAll(devices);
    if (!office.conflicts().isEmpty()) {
      office.choose("'Bow plating dented.'");
    }
    assertAllEndWith("{'t':'Bow plating dented.'}");
    bo.edit(edit -> edit.splice("/t", 4, 0, "deck "));
    ada.undo(ada.edit(edit -> edit.set("/port", "Oslo")));
    assertAllEndWith("{'t':'Bow deck plating dented.'}");
  }

  @ParameterizedTest
  @CsvSource({"back,false", "undo,false", "undo,true"})
  void goingBackBesideTheSameRepairGivesOrOffersOneCopy(String repair, boolean isSynced) {
    Device.upgradeOnly(0, devices); // Only their going back doubles a text.
    ada.edit(edit -> edit.set("/t", ""));
    ada.edit(edit -> edit.splice("/t", 0, 0, "Bow dry. Keel bent. Deck dry."));
    String whole = ada.json();
    Rollback back = ada.wayBack();
    bo.pull(ada);
    Change row = bo.edit(edit -> edit.remove("/l/0"));
    Change sentence = bo.edit(edit -> edit.splice("/t", 9, 11, ""));
    ada.pull(bo);
    ada.edit(ada.confirm(back));
    if (isSynced) {
      bo.pull(ada);
    }
    if (repair.equals("back")) {
      bo.edit(bo.confirm(back));
    } else {
      bo.undo(sentence);
      bo.undo(row);
    }
    if (!isSynced) {
      Device.syncAll(devices);
      office.choose("'Bow dry. Keel bent. Deck dry.'");
      removeOneOfTwoCopies(0);
    }
    assertAllEndWith(whole);
  }

  @ParameterizedTest
  @CsvSource({"back,0", "back,1", "undo,1"})
  void aCorrectionInsideARepairOutlivesTheSameRepairOfAShipmate(String repair, int corrector) {
    Device.upgradeOnly(0, devices);
    correctInsideARepair(repair, corrector);

    assertThat(office.json()).contains("Plate is 9 mm thick.");
  }

  @ParameterizedTest
  @CsvSource({"back,0", "back,1", "undo,1"})
  void itIsOfferedWhereGoingBackSetsTheText(String repair, int corrector) {
    correctInsideARepair(repair, corrector);
    office.choose("'Bow sound. Plate is 9 mm thick. Aft fine.'");

    assertThat(office.string("/t")).isEqualTo("Bow sound. Plate is 9 mm thick. Aft fine.");
    assertThat(office.conflicts()).isEmpty();
  }

  private void correctInsideARepair(String repair, int corrector) {
    ada.edit(edit -> edit.set("/t", ""));
    ada.edit(edit -> edit.splice("/t", 0, 0, "Bow sound. Plate is 12 mm thick. Aft fine."));
    Rollback back = ada.wayBack();
    bo.pull(ada);
    Change erasure = bo.edit(edit -> edit.splice("/t", 11, 22, ""));
    ada.pull(bo);
    ada.edit(ada.confirm(back));
    if (repair.equals("back")) {
      bo.edit(bo.confirm(back));
    } else {
      bo.undo(erasure);
    }
    devices.get(corrector).edit(edit -> edit.splice("/t", 20, 2, "9"));
    Device.syncAll(devices);
  }

  @Test
  void anUndoStillCountsOnceGoingBackIsUndone() {
    String whole = ada.json();
    Rollback back = ada.wayBack();
    Change removal = bo.edit(edit -> edit.remove("/l/0"));
    ada.pull(bo);
    Change wentBack = ada.edit(ada.confirm(back));
    bo.undo(removal);
    ada.undo(wentBack);
    assertAllEndWith(whole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bringingBackARowThatGoingBackRestoredGivesOneCopyOrAConflict(boolean isSynced) {
    Rollback back = ada.wayBack();
    ada.edit(edit -> edit.remove("/l/0"));
    bo.edit(edit -> edit.set("/l/0/text", "hole"));
    bo.pull(ada);
    ada.edit(ada.confirm(back));
    if (isSynced) {
      bo.pull(ada);
    }
    bo.resolve(bo.conflicts().get(0), 1);
    Device.syncAll(devices);
    assertThat(ada.json()).contains(isSynced ? List.of("hole") : List.of("hole", "dent"));
    assertThat(ada.document.length("/l")).isEqualTo(isSynced ? 1 : 2);
    assertThat(ada.conflicts()).hasSize(isSynced ? 0 : 2);
  }

  @Test
  void aRemovalIsNotUndoneOnceAChoiceHasBroughtTheRowBack() {
    Change removal = ada.edit(edit -> edit.remove("/l/0"));
    bo.edit(edit -> edit.set("/l/0/mm", 5));
    Device.syncAll(devices);
    ada.resolveForGood(1);
    ada.undo(removal);
    assertThat(ada.refusal).isEqualTo(Reason.CHANGED);
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,1", "1,0", "1,1"})
  void copiesFromChoicesWithoutAMarkAreAConflict(int copy, int choice) {
    ada.edit(edit -> edit.remove("/l/0"));
    bo.edit(edit -> edit.set("/l/0/mm", 5));
    Device.syncAll(devices);
    for (Device device : List.of(ada, bo)) {
      device.edit(
          new Resolution(device.conflicts().get(0).id(), 1, device.log.values()::forEach)
              .andThen(edit -> Editor.of(edit).operations().removeIf(Operation::isMark)));
    }
    ada.edit(edit -> edit.set("/l/0/closed", true));
    Device.syncAll(devices);
    office.document = Device.reload(office.document);
    assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");

    JsonArray rows = office.document.value().getAsJsonArray("l");
    office.resolve(office.conflicts().get(copy), choice);
    if (choice == 1) {
      rows.remove(copy);
    }
    assertThat(office.document.value().get("l")).isEqualTo(rows);
    assertThat(office.conflicts()).isEmpty();
  }
}
