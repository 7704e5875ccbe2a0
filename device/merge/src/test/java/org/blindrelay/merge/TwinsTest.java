package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonPrimitive;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two devices make the same repair while apart, and a third reads and edits before a correction.
 */
class TwinsTest {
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

  private void assertAllEndWith(String json) {
    for (int round = 0; round < 3; round++) {
      Device.syncAll(devices);
      List.of(ada, bo).forEach(Device::correct);
    }
    Device.syncAll(devices);
    assertThat(office.document.isCrossed()).isFalse();
    assertThat(office.json()).isEqualTo(json);
    assertThat(office.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"/l/0,0", "/l/0,1", "/l,0", "/l,1"})
  void removingEitherCopyLeavesOne(String removed, int copy) {
    bothBringBack(removed);
    Device.syncAll(devices);
    office.edit(edit -> edit.remove("/l/" + copy));
    ada.correct();
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/l/0", "/l"})
  void theOneCopyHasTheEditsOfBoth(String removed) {
    bothBringBack(removed);
    ada.edit(edit -> edit.set("/l/0/closed", true));
    bo.edit(edit -> edit.insert("/l/0/tags", 1, new JsonPrimitive("bow")));
    assertAllEndWith(
        "{'l':[{'closed':true,'id':'f1','mm':5,'tags':['hull','bow'],'text':'dent'}]}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void undoingOneChoiceLeavesTheOther(int undoer) {
    devices.get(undoer).undo(bothBringBack("/l/0").get(undoer));
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @Test
  void typingInTheOneCopyIsNoConflictWithTheOther() {
    bothBringBack("/l/0");
    assertAllEndWith("{'l':[" + ROW + "]}");
    office.edit(edit -> edit.splice("/l/0/text", 4, 0, "ed"));
    office.undo(office.edit(edit -> edit.set("/port", "Oslo")));
    assertAllEndWith("{'l':[" + ROW.replace("dent", "dented") + "]}");
  }

  @Test
  void untilACorrectionArrivesTheDoubleIsAConflictThatOffersOneCopy() {
    bothBringBack("/l/0");
    Device.syncAll(devices);
    assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly("/l");
    office.resolve(office.conflicts().get(0), 1);
    assertThat(office.conflicts()).isEmpty();
    ada.correct();
    assertAllEndWith("{'l':[" + ROW + "]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/l/0/mm", "photo"})
  void untilThenCrossedUndosAreAConflictThatOffersTheFirstValue(String place) {
    BiFunction<Device, Integer, Change> write =
        (device, value) ->
            device.edit(
                place.equals("photo")
                    ? edit -> edit.attach(place, new byte[] {value.byteValue()})
                    : edit -> edit.set(place, value));
    ada.receive(write.apply(office, 12));
    Device.syncAll(devices);
    Change eleven = write.apply(ada, 11);
    Change ten = write.apply(bo, 10);
    Device.syncAll(devices);
    ada.undo(eleven);
    bo.undo(ten);
    Device.syncAll(devices);
    if (place.equals("photo")) {
      Conflict missing =
          office.conflicts().stream()
              .filter(each -> each.values().get(0).removed())
              .findAny()
              .get();
      office.resolve(missing, 1);
      assertThat(office.document.attachments().values()).anyMatch(file -> file[0] == 12);
    } else {
      assertThat(Device.offers(office.conflicts())).contains(place + " 12");
    }
  }

  @Test
  void theUndoOfACreationLeavesWhatAShipmateWroteMeanwhile() {
    bo.edit(edit -> edit.set("/hull", "cracked"));
    ada.undo(ada.log.values().iterator().next());
    assertThat(ada.document.isDeleted()).isTrue();
    assertAllEndWith("{'hull':'cracked'}");
    assertThat(office.document.isDeleted()).isFalse();
  }

  @Test
  void aMarkThatFillsSeveralChangesIsStillKnownToOthers() {
    ada.edit(edit -> edit.set("/t", ""));
    Set<Hash> keys = new HashSet<>();
    IntStream.range(0, 400).forEach(i -> keys.add(ada.edit(e -> e.splice("/t", i, 0, "x")).id()));
    Reversal.Sink small =
        (base, edit) -> {
          Hash change = ada.commit(base, edit);
          assertThat(ada.log.get(change).plaintext().length).isLessThanOrEqualTo(2000);
          return change;
        };
    Hash undo = Reversal.of(ada.history(), keys, 2000).commit(small);
    Hash redo = Reversal.of(ada.history(), Set.of(undo), 2000).commit(small);
    bo.pull(ada);
    bo.edit(edit -> edit.splice("/t", 0, 399, "y"));
    bo.undo(bo.edit(edit -> edit.remove("/l")));
    assertThat(bo.string("/t")).isEqualTo("yx");
    ada.undo(redo);
    bo.pull(ada);
    bo.correct();
    assertThat(bo.string("/t")).isEqualTo("y");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theSameChoiceInATextShowsOnce(int undoers) {
    ada.put("{'t':'Bow plating sound.'}");
    Device.syncAll(devices);
    ada.edit(edit -> edit.splice("/t", 12, 5, "dented"));
    bo.edit(edit -> edit.splice("/t", 0, 17, "Stern frame cracked"));
    Device.syncAll(devices);
    int dented =
        office.conflicts().get(0).values().stream()
            .map(each -> each.value().getAsString())
            .toList()
            .indexOf("Bow plating dented.");
    Change first = ada.resolve(ada.conflicts().get(0), dented);
    Change second = bo.resolve(bo.conflicts().get(0), dented);
    if (undoers > 0) {
      devices.get(undoers - 1).undo(undoers == 1 ? first : second);
    }
    Device.syncAll(devices);
    assertThat(office.json() + Device.offers(office.conflicts())).contains("Bow plating dented.");
    assertAllEndWith("{'t':'Bow plating dented.'}");

    bo.edit(edit -> edit.splice("/t", 4, 0, "deck "));
    ada.undo(ada.edit(edit -> edit.set("/port", "Oslo")));
    assertAllEndWith("{'t':'Bow deck plating dented.'}");
  }

  @ParameterizedTest
  @CsvSource({"back,false", "undo,false", "undo,true"})
  void goingBackBesideTheSameRepairGivesOneCopy(String repair, boolean isSynced) {
    ada.edit(edit -> edit.set("/t", ""));
    ada.edit(edit -> edit.splice("/t", 0, 0, "Bow dry. Keel bent. Deck dry."));
    String whole = ada.json();
    Rollback back = new Rollback(Device.replay(ada.log.values()));
    bo.pull(ada);
    Change row = bo.edit(edit -> edit.remove("/l/0"));
    Change sentence = bo.edit(edit -> edit.splice("/t", 9, 11, ""));
    ada.pull(bo);
    ada.edit(back);
    if (isSynced) {
      bo.pull(ada);
    }
    if (repair.equals("back")) {
      bo.edit(back);
    } else {
      bo.undo(sentence);
      bo.undo(row);
    }
    assertAllEndWith(whole);
  }

  @ParameterizedTest
  @CsvSource({"back,0", "back,1", "undo,1"})
  void aCorrectionInsideARepairOutlivesTheSameRepairOfAShipmate(String repair, int corrector) {
    ada.edit(edit -> edit.set("/t", ""));
    ada.edit(edit -> edit.splice("/t", 0, 0, "Bow sound. Plate is 12 mm thick. Aft fine."));
    Rollback back = new Rollback(Device.replay(ada.log.values()));
    bo.pull(ada);
    Change erasure = bo.edit(edit -> edit.splice("/t", 11, 22, ""));
    ada.pull(bo);
    ada.edit(back);
    if (repair.equals("back")) {
      bo.edit(back);
    } else {
      bo.undo(erasure);
    }
    devices.get(corrector).edit(edit -> edit.splice("/t", 20, 2, "9"));
    for (int round = 0; round < 3; round++) {
      Device.syncAll(devices);
      List.of(ada, bo).forEach(Device::correct);
    }
    Device.syncAll(devices);

    assertThat(office.json()).contains("Plate is 9 mm thick.");
  }

  @Test
  void anUndoStillCountsOnceGoingBackIsUndone() {
    String whole = ada.json();
    Rollback back = new Rollback(Device.replay(ada.log.values()));
    Change removal = bo.edit(edit -> edit.remove("/l/0"));
    ada.pull(bo);
    Change wentBack = ada.edit(back);
    bo.undo(removal);
    assertAllEndWith(whole);
    ada.undo(wentBack);
    assertAllEndWith(whole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bringingBackARowThatGoingBackRestoredGivesOneCopy(boolean isSynced) {
    Rollback back = new Rollback(Device.replay(ada.log.values()));
    ada.edit(edit -> edit.remove("/l/0"));
    bo.edit(edit -> edit.set("/l/0/text", "hole"));
    bo.pull(ada);
    ada.edit(back);
    if (isSynced) {
      bo.pull(ada);
    }
    bo.resolve(bo.conflicts().get(0), 1);
    for (int round = 0; round < 3; round++) {
      Device.syncAll(devices);
      ada.correct();
    }
    assertThat(ada.document.length("/l")).isOne();
    assertThat(ada.json() + Device.offers(ada.conflicts()))
        .contains(isSynced ? List.of("hole") : List.of("hole", "dent"));
  }

  @Test
  void undoingABringBackAndThenTheRemovalGivesOneWholeRow() {
    Change removal = ada.edit(edit -> edit.remove("/l/0"));
    bo.edit(edit -> edit.set("/l/0/mm", 5));
    Device.syncAll(devices);
    ada.undo(ada.resolve(ada.conflicts().get(0), 1));
    assertThat(ada.json()).isEqualTo("{'l':[]}");
    ada.undo(removal);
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
              .andThen(edit -> edit.editor.operations().removeIf(Operation::isMark)));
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
