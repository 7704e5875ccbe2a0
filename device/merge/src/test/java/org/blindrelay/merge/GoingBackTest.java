package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Going back sets a field, and settles its conflicts. */
class GoingBackTest extends TwoTypists {
  private static final String NOTES = "Bow sound. Plate thickness 12 mm at frame 40. Coating fair.";

  // page-3, page-4
  @ParameterizedTest
  @CsvSource({
    "12, 9, 12, 10",
    "12, 10, 12, 10",
    "12, 9, ' Plate thickness 12 mm at frame 40.', ''",
    "' Coating fair.', '', 'fair.', 'fair. Anodes worn.'",
    "12, 9, 'Bow sound. ', ''"
  })
  void aDisputedTextReadsAsItDidWithNothingToDecide(
      String ours, String ourNew, String theirs, String theirNew) {
    for (Style style : Style.values()) {
      Hash version = share(NOTES);
      change(a, NOTES.replace(ours, ourNew), style);
      change(b, NOTES.replace(theirs, theirNew), style);
      merged();

      a.goBackTo(version);

      assertThat(merged()).isEqualTo("{'t':'" + NOTES + "'}");
      assertThat(b.conflicts()).isEmpty();
    }
  }

  // page-4
  @ParameterizedTest
  @CsvSource({"12", "10"})
  void twoWhoGoBackToOneVersionGetItOnce(String theirs) {
    Hash version = share(NOTES);
    change(a, NOTES.replace("12", "9"), Style.SPLICE);
    change(b, NOTES.replace("12", theirs) + " Dry.", Style.SPLICE);
    merged();

    a.goBackTo(version);
    b.goBackTo(version);

    assertThat(merged()).isEqualTo("{'t':'" + NOTES + "'}");
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void aValueThatAlreadyShowsIsSettledToo() {
    start("{'mm':12}");
    Hash ours = a.put("{'mm':9}").id();
    Hash theirs = b.put("{'mm':10}").id();
    String shown = merged();

    a.goBackTo(shown.contains("9") ? ours : theirs);

    assertThat(merged()).isEqualTo(shown);
    assertThat(b.conflicts()).isEmpty();
  }

  @Test
  void soIsAFieldThatIsAlreadyGone() {
    start("{'mm':12}");
    Hash version = a.document.heads().get(0);
    a.edit(edit -> edit.set("/t", "Bow not sound."));
    merged();
    a.edit(edit -> edit.remove("/t"));
    b.edit(edit -> edit.splice("/t", 4, 4, ""));
    merged();
    assertThat(a.conflicts()).hasSize(1);

    a.goBackTo(version);

    assertThat(merged()).isEqualTo("{'mm':12}");
    assertThat(b.conflicts()).isEmpty();
  }

  @Test
  void aConflictThatTheVersionHadStays() {
    diverge(NOTES, NOTES.replace("12", "9"), NOTES.replace("12", "10"), Style.SPLICE);
    Hash version = a.edit(edit -> edit.set("/rating", 1)).id();
    String then = a.view();
    a.edit(edit -> edit.set("/rating", 2));

    a.goBackTo(version);

    assertThat(a.view()).isEqualTo(then);
  }

  @Test
  void aShipmatesTypingMeanwhileIsOffered() {
    Hash version = share(NOTES);
    change(a, NOTES.replace("12", "9"), Style.SPLICE);
    merged();

    a.goBackTo(version);
    change(b, b.string("/t") + " Anodes worn.", Style.SPLICE);
    merged();

    assertThat(texts(only())).containsExactly(NOTES, NOTES.replace("12", "9") + " Anodes worn.");
  }

  @Test
  void aWordOfALongTextStillTakesASmallChange() {
    String log = NOTES + " Dry.".repeat(50_000);
    Hash version = share(log);
    a.edit(edit -> edit.splice("/t", 27, 2, "9"));

    Hash back = a.goBackTo(version);

    assertThat(a.string("/t")).isEqualTo(log);
    assertThat(a.log.get(back).plaintext()).hasSizeLessThan(1000);
  }

  /** {@code -Downwords.stories=N} and {@code -Downwords.first=SEED} choose the stories. */
  @Test
  void inRandomStoriesItSettlesAndEachOutcomeIsItsAuthorsOrCalledMerged() {
    assertThat(new Stories(OwnWordsStory::new).failures("ownwords", 1500)).isEmpty();
  }

  // page-4
  @Test
  void whatAnEarlierReleaseDoublesIsCalledMerged() {
    Hash version = share(NOTES);
    change(a, NOTES.replace(" Coating fair.", ""), Style.SPLICE);
    change(b, NOTES + " Anodes worn.", Style.SPLICE);
    merged();
    a.isOfEarlierRelease = true;

    a.goBackTo(version);

    assertThat(only().values())
        .filteredOn(each -> each.value().getAsString().contains("fair. Coating"))
        .isNotEmpty()
        .allMatch(Conflict.Value::merged);
  }

  @Test
  void anAuthorsOwnWordingIsNot() {
    diverge(NOTES, NOTES.replace("12", "9"), NOTES.replace("12", "10"), Style.KEYSTROKES);
    change(a, "Keel dry. " + a.string("/t"), Style.SPLICE);

    assertThat(only().values()).map(Conflict.Value::merged).containsExactly(true, false, false);
  }

  private Hash share(String text) {
    shareText(text);
    return a.document.heads().get(0);
  }
}
