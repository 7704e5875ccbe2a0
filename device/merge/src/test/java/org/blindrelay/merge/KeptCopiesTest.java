package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of a row were both kept. Whoever later removes one has chosen the other. */
class KeptCopiesTest {
  private Device ada;
  private Device bo;
  private Hash first;

  private void keepTwoCopies(String rowKey) {
    List<Device> pair = Device.sharing(2, "{'l':[{'k':1,'mm':7},{'k':2}]}".replace("k", rowKey));
    ada = pair.get(0);
    bo = pair.get(1);
    first = ada.document.heads().get(0);
    pair.forEach(device -> device.undo(remove(device, 0)));
    ada.pull(bo);
    ada.choose("'mm':7");
    assertThat(ada.document.length("/l")).isEqualTo(3);
  }

  private static Hash remove(Device device, int row) {
    return device.commit(null, edit -> edit.remove("/l/" + row));
  }

  private void share() {
    bo.pull(ada);
    assertThat(bo.conflicts()).isEmpty();
    ada.takeSnapshot();
    bo.takeSnapshot();
  }

  private void assertBothReadingsAreOffered() {
    ada.pull(bo);
    assertThat(ada.view()).contains("'mm':7", "'mm':12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "k"})
  void evenIfOneWasChanged(String rowKey) {
    keepTwoCopies(rowKey);
    ada.edit(edit -> edit.set("/l/0/mm", 12));
    share();
    bo.goBackTo(first);
    remove(ada, 1);
    ada.pull(bo);
    assertThat(ada.view()).contains("'" + rowKey + "':1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "k"})
  void evenIfOneWasRemovedAndRestored(String rowKey) {
    keepTwoCopies(rowKey);
    ada.edit(edit -> edit.set("/l/0/mm", 12));
    assertThat(ada.undo(remove(ada, 0))).isNotNull();
    share();
    remove(bo, 0);
    remove(ada, 1);
    assertBothReadingsAreOffered();
  }

  @Test
  void rowsAreComparedAsTheyReadNow() {
    List<Device> pair = Device.sharing(2, "{'l':[{'mm':1}]}");
    ada = pair.get(0);
    bo = pair.get(1);
    ada.edit(edit -> edit.insert("/l", 0, Json.parse("{\"mm\":7}")));
    bo.edit(edit -> edit.insert("/l", 1, Json.parse("{\"mm\":8}")));
    ada.pull(bo);
    assertThat(ada.conflicts()).isEmpty();

    ada.edit(edit -> edit.set("/l/2/mm", 7));
    assertThat(ada.conflicts()).isNotEmpty();

    ada.document.edit(
        abandoned -> {
          abandoned.set("/l/2/mm", 9);
          abandoned.remove("/l/1");
        });
    assertThat(ada.conflicts()).isNotEmpty();
  }

  @Test
  void evenIfTheyNoLongerShareAValue() {
    keepTwoCopies("k");
    ada.patch("{'op':'replace','path':'/l/1','value':{'k':3,'mm':12}}");
    share();
    remove(bo, 0);
    remove(ada, 1);
    assertBothReadingsAreOffered();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "k"})
  void eachIsOfferedAsItsKeeperHadItThoughItsRemoverFirstChangedIt(String rowKey) {
    keepTwoCopies(rowKey);
    ada.edit(edit -> edit.set("/l/0/mm", 12));
    share();
    ada.edit(edit -> edit.remove("/l/1/mm"));
    remove(ada, 1);
    bo.edit(edit -> edit.set("/l/0/mm", 3));
    remove(bo, 0);
    assertBothReadingsAreOffered();

    ada.choose("'mm':12");
    assertThat(ada.json()).contains("'mm':12").doesNotContain("'mm':3", "'mm':7");
  }

  @Test
  void theKeepersVersionHasTheirLaterEdits() {
    keepTwoCopies("id");
    share();
    remove(ada, 1);
    ada.edit(edit -> edit.set("/l/0/by", "ada"));
    bo.edit(edit -> edit.remove("/l/0/mm"));
    remove(bo, 0);
    ada.pull(bo);
    assertThat(ada.view()).contains("/l/- {'by':'ada','id':1,'mm':7}", "/l/- {'by':'ada','id':1}");
  }

  @Test
  void aKeeperWhoAcceptedTheChangeIsNotOfferedTheOldRow() {
    keepTwoCopies("id");
    ada.edit(edit -> edit.set("/l/0/mm", 12));
    share();
    remove(ada, 1);
    bo.edit(edit -> edit.set("/l/0/mm", 3));
    ada.pull(bo);
    ada.choose("'mm':3");
    remove(bo, 0);
    ada.pull(bo);
    assertThat(ada.view()).contains("'mm':3").doesNotContain("'mm':12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "k"})
  void removingTheSameCopyOrAnotherRowIsNoConflict(String rowKey) {
    keepTwoCopies(rowKey);
    ada.edit(edit -> edit.set("/l/0/mm", 12));
    share();
    remove(ada, 1);
    remove(bo, 2);
    remove(bo, 1);
    ada.pull(bo);
    assertThat(ada.view()).isEqualTo("{'l':[{'" + rowKey + "':1,'mm':12}]} []");
  }
}
