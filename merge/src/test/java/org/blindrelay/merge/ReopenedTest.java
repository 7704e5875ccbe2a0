package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
