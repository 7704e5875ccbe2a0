package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shipmate typed beside a replacement is beside the old words once that is undone. */
class UndoneReplacementTest extends TwoDevices {
  @ParameterizedTest
  @ValueSource(strings = {"Rudder", "Port rudder", "A"})
  void typingStaysOnItsSideThroughUndoAndRedo(String old) {
    start("{'t':'" + old + " bent.'}");
    Change replacement = splice(a, 0, old.length(), "Keel");
    merged();
    splice(b, 4, 0, " plate");
    splice(b, 0, 0, "Old ");
    merged();
    Hash undo = a.undo(replacement.id());
    assertBothShow("Old " + old + " plate bent.");
    Hash redo = a.undo(undo);
    assertBothShow("Old Keel plate bent.");
    a.undo(redo);
    assertBothShow("Old " + old + " plate bent.");
  }

  @Test
  void soItDoesIfItCrossesTheUndo() {
    start("{'t':'Rudder bent.'}");
    Change replacement = splice(a, 0, 6, "Keel");
    merged();
    splice(b, 4, 0, " plate");
    a.undo(replacement);
    assertBothShow("Rudder plate bent.");
  }

  @Test
  void anErasureStillTakesAllThatItsAuthorSaw() {
    start("{'t':'Rudder bent.'}");
    splice(a, 12, 0, " Seen.");
    merged();
    Change replacement = splice(a, 0, 6, "Keel");
    splice(b, 3, 0, "xy");
    assertThat(merged()).isEqualTo("{'t':'Keelxy bent. Seen.'}");
    splice(b, 4, 0, "z");
    splice(b, 4, 3, "");
    merged();
    a.undo(replacement);
    assertBothShow("Rudder bent. Seen.");
  }

  @Test
  void undoingASaveSplitsNoWord() {
    Seeds.forEach(200, this::typeBesideEveryWordOfASave);
  }

  private void typeBesideEveryWordOfASave(Random random) {
    List<String> old = new ArrayList<>();
    List<String> saved = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      old.add("old" + i);
      saved.add((i % 2 == 0 && random.nextBoolean() ? "new" : "old") + i);
    }
    String text = String.join(" ", old) + ".";
    int written = random.nextInt(text.length());
    start("{'t':'" + text.substring(0, written) + "'}");
    splice(a, written, 0, text.substring(written));
    Change save = a.put("{'n':1,'t':'" + String.join(" ", saved) + ".'}");
    merged();
    for (int i = old.size() - 1; i >= 0; i--) {
      if (random.nextBoolean()) {
        splice(b, 5 * i + 4, 0, " after");
        old.set(i, old.get(i) + " after");
      }
      if (random.nextBoolean()) {
        splice(b, 5 * i, 0, "before ");
        old.set(i, "before " + old.get(i));
      }
      if (random.nextBoolean()) {
        merged();
      }
    }
    a.undo(save);
    assertBothShow(String.join(" ", old) + ".");
  }

  private void assertBothShow(String text) {
    merged();
    a.correct();
    assertThat(merged()).isEqualTo("{'t':'" + text + "'}");
    assertThat(a.conflicts()).isEmpty();
  }

  private static Change splice(Device device, int at, int delete, String insert) {
    return device.edit(edit -> edit.splice("/t", at, delete, insert));
  }
}
