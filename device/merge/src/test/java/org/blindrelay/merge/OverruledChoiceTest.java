package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A choice writes what it keeps, so a concurrent change of that is a conflict. */
class OverruledChoiceTest extends TwoTypists {
  @ParameterizedTest
  @ValueSource(strings = {"Gap 1/4.", "Gap 3/8.", "Gap 1/2.", ""})
  void keepingTheMergeConflictsWithAShipmatesOtherWording(String other) {
    diverge("Gap 3/4.", "Gap 1/4.", "Gap 3/8.", Style.SPLICE);
    a.resolve(only(), 0);
    change(b, other, Style.SPLICE);
    merged();
    assertThat(texts(only())).containsExactly(other, "Gap 1/8.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bow 1. Gap 1/8. Keel 2.", "Bow 7. Gap 1/8.", "Bow 1. Gap 1/8."})
  void butNotWithAnotherSentenceOrTheSameChoice(String other) {
    diverge("Bow 1. Gap 3/4.", "Bow 1. Gap 1/4.", "Bow 1. Gap 3/8.", Style.SPLICE);
    a.resolve(only(), 0);
    b.resolve(b.conflicts().get(0), 0);
    change(b, other, Style.SPLICE);
    merged();
    assertThat(a.view()).isEqualTo("{'t':'" + other + "'} []");
  }

  @Test
  void aChoiceCountsInEachSentenceOfItsConflict() {
    shareText("Bow 1. Gap 3/4.");
    change(a, "Bow 1. Gap 1/4.", Style.SPLICE);
    b.edit(edit -> edit.splice("/t", 7, 0, "Keel 2. "));
    change(b, "Bow 1. Keel 2. Gap 3/8.", Style.SPLICE);
    a.pull(b);
    a.resolve(only(), 0);
    change(b, "Bow 1. Keel 2. Gap 3/4.", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("Bow 1. Keel 2. Gap 1/8.", "Bow 1. Keel 2. Gap 3/4.");
  }

  // rows-8
  @Test
  void removingOneEachOfTwoKeptCopiesIsAConflict() {
    doubleARow();
    a.resolve(a.conflicts().get(0), 0);
    merged();
    assertThat(b.conflicts()).isEmpty();
    a.edit(edit -> edit.remove("/l/0"));
    b.edit(edit -> edit.remove("/l/1"));
    merged();
    assertThat(a.view()).contains("'mm':13");
  }

  private void doubleARow() {
    start("{'l':[{'id':1,'mm':13}]}");
    Hash first = a.document.heads().get(0);
    a.edit(edit -> edit.remove("/l/0"));
    merged();
    List.of(a, b).forEach(device -> device.goBackTo(first));
    merged();
  }

  @Test
  void theCopyOfARowThatWasKeptIsOfferedBesideAShipmatesEditOfIt() {
    doubleARow();
    a.edit(edit -> edit.remove("/l/1"));
    b.edit(edit -> edit.set("/l/0/mm", 7));
    merged();
    assertThat(Device.offers(a.conflicts()))
        .containsExactlyInAnyOrder("/l/0 {\"id\":1,\"mm\":13}", "/l/0 {\"id\":1,\"mm\":7}");
    a.choose("'mm':7");
    assertThat(a.view()).isEqualTo("{'l':[{'id':1,'mm':7}]} []");
  }
}
