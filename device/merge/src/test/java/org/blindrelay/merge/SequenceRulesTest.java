package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceRulesTest extends TwoDevices {
  @Test
  void twoDevicesThatCreateTheSameListKeepBothContents() {
    start("{}");
    a.put("{'l':[1,2]}");
    b.put("{'l':[3,4]}");
    assertThat(merged()).isIn("{'l':[1,2,3,4]}", "{'l':[3,4,1,2]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "> "})
  void twoDevicesThatCreateTheSameTextKeepBothContents(String first) {
    start("{}");
    a.put("{'t':'" + first + "'}");
    b.put("{'t':'" + first + "'}");
    a.edit(edit -> edit.splice("/t", first.length(), 0, "port"));
    b.edit(edit -> edit.splice("/t", first.length(), 0, "aft"));
    merged();
    assertThat(a.string("/t")).isIn(first + "port" + first + "aft", first + "aft" + first + "port");
  }

  @Test
  void anItemThatTwoDevicesMoveWhileAThirdEditsItStaysOneCopyWithTheEdit() {
    start("{'l':[{'n':1},2,3]}");
    Device c = new Device("c");
    c.pull(a);
    a.patch("{'op':'move','from':'/l/0','path':'/l/1'}");
    b.patch("{'op':'move','from':'/l/0','path':'/l/-'}");
    a.receive(c.patch("{'op':'replace','path':'/l/0/n','value':9}"));
    assertThat(merged()).isIn("{'l':[2,{'n':9},3]}", "{'l':[2,3,{'n':9}]}");
  }

  @Test
  void removingAnItemWinsOverAConcurrentMoveOrEditButKeepsItsNewNeighbours() {
    start("{'l':[{'n':1},2]}");
    a.edit(edit -> edit.remove("/l/0"));
    b.patch(
        "{'op':'replace','path':'/l/0/n','value':9}",
        "{'op':'move','from':'/l/0','path':'/l/1'}",
        "{'op':'add','path':'/l/2','value':3}");
    assertThat(merged()).isEqualTo("{'l':[2,3]}");
  }

  @Test
  void savingAListKeepsTheIdentityOfItsUnchangedItems() {
    start("{'l':[{'n':1},{'n':2},{'n':3},{'n':4}]}");
    a.put("{'l':[{'n':0},{'n':1},{'n':3},{'n':4},{'n':5}]}");
    b.edit(edit -> edit.set("/l/2/by", "bo"));
    assertThat(merged()).isEqualTo("{'l':[{'n':0},{'n':1},{'by':'bo','n':3},{'n':4},{'n':5}]}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentRunsDoNotInterleaveForwardsOrBackwards(boolean backwards) {
    start("{'t':'[]'}");
    for (int i = 0; i < 4; i++) {
      int letter = backwards ? 3 - i : i;
      int at = backwards ? 1 : 1 + i;
      a.edit(edit -> edit.splice("/t", at, 0, "abcd".substring(letter, letter + 1)));
      b.edit(edit -> edit.splice("/t", at, 0, "wxyz".substring(letter, letter + 1)));
    }
    assertThat(merged()).isIn("{'t':'[abcdwxyz]'}", "{'t':'[wxyzabcd]'}");
  }

  @Test
  void concurrentSplicesMergeOnAStringWrittenByPut() {
    start("{'t':'frame is pitted'}");
    a.edit(edit -> edit.splice("/t", 5, 0, " 12"));
    b.edit(edit -> edit.splice("/t", 9, 6, "sound"));
    assertThat(merged()).isEqualTo("{'t':'frame 12 is sound'}");
  }

  @Test
  void aDeletedRangeSparesWhatWasTypedIntoItConcurrently() {
    start("{'t':'abcd'}");
    a.edit(edit -> edit.splice("/t", 0, 4, ""));
    b.edit(edit -> edit.splice("/t", 2, 0, "X"));
    assertThat(merged()).isEqualTo("{'t':'X'}");
  }

  @Test
  void savingAFormSplicesTextThatIsShared() {
    start("{'t':''}");
    a.edit(edit -> edit.splice("/t", 0, 0, "one two three"));
    merged();
    a.put("{'t':'1 two 3'}");
    b.edit(edit -> edit.splice("/t", 7, 0, " and"));
    assertThat(merged()).isEqualTo("{'t':'1 two and 3'}");
  }

  @Test
  void twoDevicesThatFillInOneBlankFieldConflictInsteadOfConcatenating() {
    start("{'t':''}");
    a.put("{'t':'pitted'}");
    b.put("{'t':'sound'}");
    assertThat(merged()).isIn("{'t':'pitted'}", "{'t':'sound'}");
    assertThat(a.document.conflicts()).hasSize(1);
  }

  @Test
  void anOverwriteWinsOverAConcurrentSpliceWhoseTextBecomesAConflict() {
    start("{'t':'old'}");
    a.put("{'t':'new'}");
    b.edit(edit -> edit.splice("/t", 3, 0, " note"));
    assertThat(merged()).isEqualTo("{'t':'new'}");
    assertThat(a.document.conflicts().get(0).values())
        .extracting(value -> value.value().getAsString())
        .containsExactly("new", " note");
  }

  @Test
  void positionsCountCodePointsSoEmojiAreNeverSplit() {
    start("{'t':'🚢e\u0301🚢'}");
    a.edit(edit -> edit.splice("/t", 1, 0, "🌊"));
    b.edit(edit -> edit.splice("/t", 3, 1, "!"));
    assertThat(merged()).isEqualTo("{'t':'🚢🌊e\u0301!'}");
    assertThat(a.document.length("/t")).isEqualTo(5);
  }

  @Test
  void aLoneSurrogateIsRefusedWhenWritten() {
    start("{'t':''}");
    assertThatThrownBy(() -> a.edit(edit -> edit.splice("/t", 0, 0, "\ud83d")))
        .hasMessageContaining("lone surrogate");
    assertThatThrownBy(() -> a.edit(edit -> edit.set("/\udea2", "x")))
        .hasMessageContaining("lone surrogate");
  }
}
