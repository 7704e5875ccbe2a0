package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** note-17: two people add the same sentence to a text that has no trace of it. */
class RestoredSentenceTest extends TwoTypists {
  @ParameterizedTest
  @CsvSource({
    "Bow ok.%s Keel ok., ' Gap 3/4.', ' Gap 1/4.'",
    "Bow ok.%s, ' Gap 3/4.', ' Slack -3/4 in.'",
    "%sKeel ok., 'Gap ok. ', 'Gap not ok. '",
    "Bow ok%s, '\nGap 3/4', '\nGap 3/8'",
    "Bow ok.%s, ' Gap 3/4.', ' Gap 3/4!'"
  })
  void aSentenceThatBothAddedIsOfferedOnceThoughOneRewordedIt(
      String form, String sentence, String reworded) {
    for (Style first : Style.values()) {
      for (Style second : Style.values()) {
        shareText(form.formatted(""));
        change(a, form.formatted(sentence), first);
        change(b, form.formatted(sentence), second);
        change(a, form.formatted(reworded), first);
        merged();
        assertThat(texts(only())).contains(form.formatted(sentence), form.formatted(reworded));
      }
    }
  }

  @Test
  void soItIsIfBothRewordedIt() {
    start("{'t':'Bow ok.'}");
    change(a, "Bow ok. Gap 3/4.", Style.KEYSTROKES);
    change(b, "Bow ok. Gap 3/4.", Style.KEYSTROKES);
    change(a, "Bow ok. Gap 1/4.", Style.KEYSTROKES);
    change(b, "Bow ok. Gap 3/8.", Style.KEYSTROKES);
    merged();
    a.choose("'Bow ok. Gap 3/8.'");
    assertThat(merged()).isEqualTo("{'t':'Bow ok. Gap 3/8.'}");
    assertThat(b.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredSentenceIsNotNewWhateverItsWording(boolean undoes) {
    start("{'t':'Bow ok. Gap 3/4. Keel ok.'}");
    Hash whole = a.document.heads().get(0);
    Change erasure = a.edit(edit -> edit.splice("/t", 7, 9, ""));
    a.undo(a.edit(edit -> edit.remove("/t")));
    a.undo(a.edit(edit -> edit.splice("/t", 0, 0, "So that it is shared text again. ")));
    merged();
    assertThat(undoes ? a.undo(erasure) : a.goBackTo(whole)).isNotNull();
    change(b, "Bow ok. Gap 1/4. Keel ok.", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("Bow ok. Gap 3/4. Keel ok.", "Bow ok. Gap 1/4. Keel ok.");
  }

  @ParameterizedTest
  @EnumSource
  void sentencesThatOnlyBeganAlikeMergeQuietly(Style style) {
    shareText("Bow ok.");
    change(a, "Bow ok. The", style);
    change(b, "Bow ok. The", style);
    change(a, "Bow ok. The keel is ok.", style);
    change(b, "Bow ok. The chain is worn.", style);
    assertThat(merged()).contains(" The keel is ok.", " The chain is worn.");
    assertThat(a.conflicts()).isEmpty();
  }
}
