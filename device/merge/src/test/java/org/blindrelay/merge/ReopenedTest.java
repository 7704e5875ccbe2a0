package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undoing the edit that settled a conflict brings the conflict back, whatever was chosen. */
class ReopenedTest {
  private static final String START = "{'n':5,'row':{'a':1},'rows':[{'a':1}],'t':'Plate 12 mm.'}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          replace','path':'/n','value':{'a':1}  | replace','path':'/n','value':[2]
          replace','path':'/n','value':'see log'| increment','path':'/n','by':2
          remove','path':'/n'                   | increment','path':'/n','by':2
          remove','path':'/row'                 | add','path':'/row/b','value':2
          replace','path':'/row','value':7      | add','path':'/row/b','value':2
          remove','path':'/rows/0'              | replace','path':'/rows/0/a','value':2
          splice','path':'/t','at':6,'delete':2,'insert':'9' | splice','path':'/t','at':6,'delete':2,'insert':'8'
          """)
  void overAValueOfAnyKind(String one, String other) {
    for (int choice = 0, choices = 1; choice < choices; choice++) {
      List<Device> devices = Device.sharing(2, START);
      devices.get(0).patch("{'op':'" + one + "}");
      devices.get(1).patch("{'op':'" + other + "}");
      Device.syncAll(devices);
      choices = devices.get(0).conflicts().get(0).values().size();
      devices.get(0).resolveUndoAndResolve(choice);
      assertThat(devices.get(0).conflicts()).isEmpty();
      assertThat(devices.get(0).document.state().reopened.places()).isEmpty();
    }
  }

  @Test
  void typingElsewhereKeepsItAndTypingOverTheWordEndsIt() {
    List<Device> devices = Device.sharing(2, START);
    Device device = devices.get(0);
    device.edit(edit -> edit.splice("/t", 6, 2, "9"));
    devices.get(1).edit(edit -> edit.splice("/t", 6, 2, "8"));
    Device.syncAll(devices);
    device.undo(splice(device, 6, 1, ""));

    splice(device, 0, 5, "Sheet");
    assertThat(Device.offers(device.conflicts()))
        .contains("/t \"Sheet 8 mm.\"", "/t \"Sheet 9 mm.\"");
    splice(device, 6, 2, "7");
    assertThat(device.conflicts()).isEmpty();
    splice(device, 0, 0, "A");
    assertThat(device.document.conflicts(action -> fail("it reads the history"))).isEmpty();
    assertThat(device.string("/t")).isEqualTo("ASheet 7 mm.");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void choosingAgainInATextLeavesTypingElsewhereAndCanBeUndone(int choice) {
    List<Device> devices = Device.sharing(2, START);
    Device device = devices.get(0);
    device.edit(edit -> edit.splice("/t", 6, 2, "9"));
    devices.get(1).edit(edit -> edit.splice("/t", 6, 2, "8"));
    Device.syncAll(devices);
    device.undo(splice(device, 6, 1, ""));
    Device.syncAll(devices);
    Conflict conflict = device.conflicts().get(0);
    String chosen = conflict.values().get(choice).value().getAsString();

    devices.get(1).edit(edit -> edit.splice("/t", 0, 5, "Sheet"));
    Change again = device.edit(new Resolution(conflict.id(), choice, device.log.values()::forEach));
    Device.syncAll(devices);
    assertThat(device.string("/t")).isEqualTo(chosen.replace("Plate", "Sheet"));
    assertThat(device.conflicts()).isEmpty();

    device.undo(device.edit(edit -> edit.splice("/t", 0, 0, "A ")));
    assertThat(device.conflicts()).isEmpty();
    device.undo(again);
    assertThat(Device.offers(device.conflicts()))
        .contains("/t \"Sheet 8 mm.\"", "/t \"Sheet 9 mm.\"");
  }

  private static Change splice(Device device, int at, int delete, String insert) {
    return device.edit(
        edit -> {
          edit.splice("/t", at, delete, insert);
          SettledMark.add(edit, device.log.values()::forEach);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void overTheDeletionOfTheDocument(int choice) {
    List<Device> devices = Device.sharing(2, START);
    devices.get(0).edit(Transaction::delete);
    devices.get(1).edit(edit -> edit.set("/n", 6));
    Device.syncAll(devices);
    devices.get(0).resolveUndoAndResolve(choice);
    assertThat(devices.get(0).document.isDeleted()).isEqualTo(choice == 0);
    assertThat(devices.get(0).conflicts()).isEmpty();
  }
}
