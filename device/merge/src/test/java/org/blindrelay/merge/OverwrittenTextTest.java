package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One device removes or overwrites a text while another splices it. */
class OverwrittenTextTest extends TwoTypists {
  @ParameterizedTest
  @ValueSource(strings = {"{'t':'Crack 120 mm, port'}", "{'t':7}", "{}"})
  void anErasureBesideAnOverwriteIsOffered(String overwrite) {
    start("{'t':'Crack 120 mm'}");
    a.put(overwrite);
    change(b, "Crack 12 mm", Style.SPLICE);
    merged();
    a.choose("'Crack 12 mm'");
    assertThat(merged()).isEqualTo("{'t':'Crack 12 mm'}");
    assertThat(b.conflicts()).isEmpty();
  }

  // note-14
  @ParameterizedTest
  @ValueSource(strings = {"/l/0/t", "/l/0"})
  void whatARemovalTookIsNotOfferedAsAMixThatNobodySaw(String removed) {
    start("{'l':[{'id':1,'t':'Gap 3/4'}]}");
    a.edit(edit -> edit.splice("/l/0/t", 4, 1, "1"));
    b.edit(edit -> edit.splice("/l/0/t", 6, 1, "8"));
    b.edit(edit -> edit.remove(removed));
    merged();
    assertThat(a.view()).contains("Gap 1/4").doesNotContain("Gap 1/8", "Gap 3/8");
  }

  // note-14
  @Test
  void aRemovedRowIsNotOfferedWithWhatAnotherRemovalLeftOfItsText() {
    start("{'l':[{'id':1,'t':'Plate 12 mm'}]}");
    a.edit(edit -> edit.remove("/l/0/t"));
    b.edit(edit -> edit.splice("/l/0/t", 7, 1, "5"));
    b.edit(edit -> edit.remove("/l/0"));
    merged();
    assertThat(a.view()).contains("'Plate 15 mm'").doesNotContain("'5'");
  }

  // note-14
  @Test
  void aTextIsNotOfferedWithoutTheStrandedCharactersThatItsAuthorKept() {
    start("{'t':'Plate 12 mm'}");
    a.edit(edit -> edit.set("/t", "0 mm"));
    change(a, "0 mm deep", Style.SPLICE);
    change(b, "Plate 15 mm", Style.SPLICE);
    merged();
    String mixed = a.string("/t");
    change(a, mixed.replace("deep", "wide"), Style.SPLICE);
    assertThat(texts(only())).containsOnly(a.string("/t"), "0 mm deep", "Plate 15 mm");
  }

  @Test
  void anEmptyStringIsOfferedBesideTheTypingThatItStranded() {
    start("{'t':'Plate 12 mm'}");
    a.edit(edit -> edit.set("/t", ""));
    change(b, "Plate 15 mm", Style.SPLICE);
    merged();
    assertThat(texts(only())).containsOnly("5", "", "Plate 15 mm");
    change(a, "5 mm", Style.SPLICE);
    assertThat(texts(only())).containsOnly("5 mm", "", "Plate 15 mm");
  }

  @Test
  void anErasureIsOfferedWhenOnlyAnEqualStringOutlivesTheRemoval() {
    start("{}");
    a.put("{'t':'Crack 120 mm'}");
    b.edit(deeper -> {});
    b.put("{'t':'Crack 120 mm'}");
    a.pull(b);
    b.put("{}");
    change(a, "Crack 12 mm", Style.SPLICE);
    merged();
    assertThat(texts(only())).containsExactly("Crack 120 mm", "Crack 12 mm");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'splice','path':'/t','at':0,'delete':7}",
        "{'op':'add','path':'/t','value':''}",
        "{'op':'remove','path':'/t'}"
      })
  void clearingAndGoingBackOffersAShipmatesWholeVersion(String clearing) {
    shareText("Bow ok.");
    Hash full = a.document.heads().get(0);
    change(b, "Bow ok. Chain fine.", Style.SPLICE);
    a.patch(clearing);
    a.goBackTo(full);
    merged();
    assertThat(texts(only())).contains("Bow ok.", "Bow ok. Chain fine.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDigitThatOutlivesTwoRemovalsIsAConflict(boolean isRewritten) {
    shareText("Bow ok.");
    a.edit(edit -> edit.remove("/t"));
    if (isRewritten) {
      a.put("{'t':'New'}");
      change(a, "New.", Style.SPLICE);
    }
    change(b, "Bow ok. Keel 12 mm.", Style.SPLICE);
    a.pull(b);
    String corrected = a.string("/t").replace("12", "15");
    change(a, corrected, Style.SPLICE);
    b.edit(edit -> edit.remove("/t"));
    merged();
    assertThat(a.string("/t")).isEqualTo(isRewritten ? "5New." : "5");
    assertThat(Device.offers(a.conflicts())).contains("/t \"" + corrected + "\"");
  }

  // note-18
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /o/t | {'op':'add','path':'/o/t','value':'Renewed.'} | " Weld sound."
          /o/t | {'op':'add','path':'/o/t','value':''}         | " Weld sound."
          /o/t | {'op':'remove','path':'/o/t'}                 | " Weld sound."
          /o   | {'op':'add','path':'/o','value':7}            | {'t':' Weld sound.'}
          /o   | {'op':'remove','path':'/o'}                   | {'t':' Weld sound.'}
          """)
  void anErasureInARemnantIsOfferedThoughTheOverwriterErasedTheRest(
      String removed, String overwrite, String offered) {
    start("{'o':{'t':'Bow ok.'}}");
    a.edit(edit -> edit.remove(removed));
    b.edit(edit -> edit.splice("/o/t", 7, 0, " Weld not sound."));
    a.pull(b);
    a.edit(edit -> edit.splice("/o/t", 6, 4, ""));
    b.edit(edit -> edit.splice("/o/t", 7, 16, ""));
    b.patch(overwrite);
    String written = b.json();
    assertThat(merged()).isEqualTo(written);
    assertThat(only().values()).hasSize(2);
    a.choose(offered);
    assertThat(merged()).isEqualTo("{'o':{'t':' Weld sound.'}}");
    assertThat(b.conflicts()).isEmpty();
  }

  // note-20
  @ParameterizedTest
  @ValueSource(strings = {"{'o':{}}", "{}", "{'o':{'t':''}}"})
  void twoWhoEachErasePartOfARemnantSettleNothing(String removal) {
    for (boolean keepsText : List.of(true, false)) {
      shareRemnant(removal);
      a.edit(edit -> edit.splice("/o/t", 0, 5, ""));
      b.edit(edit -> edit.splice("/o/t", 5, 6, ""));
      merged();
      a.takeSnapshot();
      assertThat(a.view()).contains("'Bow ok. Weld torn.'");
      if (keepsText) {
        a.choose("'Bow ok. Weld torn.'");
      } else {
        a.resolve(only(), 0);
      }
      assertThat(merged().contains("Weld torn")).isEqualTo(keepsText);
      assertThat(b.conflicts()).isEmpty();
    }
  }

  @Test
  void oneWhoErasesAllOfARemnantSettlesItsConflict() {
    shareRemnant("{'o':{}}");
    a.edit(edit -> edit.splice("/o/t", 0, 5, ""));
    b.edit(edit -> edit.splice("/o/t", 5, 6, ""));
    b.edit(edit -> edit.splice("/o/t", 0, 5, ""));
    assertThat(merged()).isEqualTo("{'o':{'t':''}}");
    assertThat(texts(only())).containsOnly("", " torn.");
  }

  private void shareRemnant(String removal) {
    start("{'o':{'t':'Bow ok.'}}");
    a.put(removal);
    b.edit(edit -> edit.splice("/o/t", 7, 0, " Weld torn."));
    assertThat(merged()).isEqualTo("{'o':{'t':' Weld torn.'}}");
  }

  @Test
  void aRemovedRowIsOfferedAsEachEditorLeftIt() {
    start("{'l':[{'t':'Plate 12 mm'}]}");
    a.edit(edit -> edit.splice("/l/0/t", 6, 2, "8"));
    a.edit(edit -> edit.remove("/l/0"));
    b.edit(edit -> edit.splice("/l/0/t", 6, 2, "9"));
    merged();
    assertThat(a.view()).contains("/l/- {'t':'Plate 9 mm'}");
  }

  @Test
  void typingInTheStringThatReplacedATextSettlesNothing() {
    start("{'t':'Plate 12 mm'}");
    a.put("{'t':'Renewed'}");
    change(b, "Plate 8 mm", Style.SPLICE);
    merged();
    change(a, "Renewal due", Style.KEYSTROKES);
    merged();
    assertThat(texts(only())).contains("Renewal due", "Plate 8 mm");
  }

  @Test
  void anErasureInTheLaterOfTwoEqualStringsIsOfferedBesideItsRemoval() {
    start("{}");
    a.put("{'t':'Crack 120 mm'}");
    change(a, "Crack 120 mm!", Style.SPLICE);
    change(a, "Crack 120 mm", Style.SPLICE);
    b.edit(deeper -> {});
    b.put("{'t':'Crack 120 mm'}");
    a.pull(b);
    change(a, "Crack 12 mm", Style.SPLICE);
    b.put("{}");
    merged();
    assertThat(texts(only())).contains("Crack 12 mm");
  }

  @Test
  void clearingARemnantSettlesNothingThatItsAuthorLacked() {
    shareText("Gap 3/4.");
    Device corrector = new Device("corrector");
    corrector.pull(a);
    change(corrector, "Gap 1/4.", Style.SPLICE);
    a.edit(deeper -> {});
    change(a, "Gap 3/4. Bow ok.", Style.SPLICE);
    b.put("{}");
    a.pull(b);
    change(a, "", Style.SPLICE);
    b.put("{'t':'New'}");
    b.pull(corrector);
    change(b, "New.", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("New.", "Gap 1/4.");
  }

  @Test
  void norDoesTheArrivalOfAStringThatEqualsTheResult() {
    start("{'t':'Plate 12 mm'}");
    Device late = new Device("late");
    late.pull(a);
    List.of(1, 2).forEach(depth -> late.edit(deeper -> {}));
    late.put("{'t':'Renewed.'}");
    a.put("{'t':'Renewed'}");
    change(b, "Plate 8 mm", Style.SPLICE);
    a.pull(b);
    change(a, "Renewed.", Style.SPLICE);
    a.pull(late);
    merged();
    assertThat(texts(only())).contains("Renewed.", "Plate 8 mm");
  }

  @Test
  void typingInAStringKeepsARivalThatBeganEmptyOnOffer() {
    start("{}");
    a.put("{'t':''}");
    change(a, "Plate 8 mm", Style.SPLICE);
    b.edit(deeper -> {});
    b.put("{'t':'Renewed'}");
    merged();
    change(b, "Renewed.", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("Renewed.", "Plate 8 mm");
  }

  @Test
  void twoStringsThatRunTogetherConflictThoughOneTypistHadBoth() {
    start("{}");
    a.put("{'t':'Keel 12 m.'}");
    b.edit(deeper -> {});
    b.put("{'t':'Bow'}");
    b.pull(a);
    change(b, "Deck ok.", Style.SPLICE);
    change(a, "Keel 12 mm.", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("Deck ok.", "Keel 12 mm.");
  }

  @Test
  void heldWorkElsewhereMakesNoConflictOfTypingInAStringThatTwoWroteAlike() {
    start("{'mm':12}");
    Device removed = new Device("removed");
    removed.pull(a);
    Change held = Device.held(removed.put("{'mm':99}"));
    a.receive(held);
    a.receive(b.forge(List.of(held.id()), new byte[0]));
    merged();
    a.commit(null, edit -> edit.set("/t", "dent"));
    b.commit(null, edit -> edit.set("/t", "dent"));
    merged();
    b.commit(null, edit -> edit.splice("/t", 4, 0, "ed"));
    assertThat(b.document.hasBlindEdits()).isTrue();
    assertThat(b.conflicts()).isEmpty();
  }
}
