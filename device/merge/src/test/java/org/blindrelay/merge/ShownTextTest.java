package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Caret;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From format level 0.7, a disputed sentence reads as one of its authors left it. */
@Tag("slow")
class ShownTextTest {
  private static final String NOTES = "Bow sound. Plate 12 mm. Keel dry.";

  private final List<Device> crew = Device.sharing(3, "{'t':'" + NOTES + "'}");
  private final Device ada = crew.get(0);
  private final Device bo = crew.get(1);
  private final Device cy = crew.get(2);

  // ledger7-6, page-4
  @Test
  void equalCorrectionsAreNoConflictHoweverTheTextGoesOn() {
    raise();
    diverge("12", "10", "12", "10");
    assertThat(cy.string("/t")).isEqualTo(NOTES.replace("12", "10"));
    assertThat(cy.conflicts()).isEmpty();

    cy.commit(null, edit -> TextMark.SIGN_OFF.add(edit, "seal"));
    replace(ada, "dry", "wet");
    replace(bo, "mm", "cm");
    Device.syncAll(crew);

    assertThat(cy.string("/t")).isEqualTo("Bow sound. Plate 10 cm. Keel wet.");
    assertThat(cy.conflicts()).isEmpty();
  }

  // screen-7
  @ParameterizedTest
  @CsvSource({
    "12, 9, 12, 8",
    "12, 92, 12, 15",
    "12, 9, mm, cm",
    "12, 125, 12, 129",
  })
  void otherCorrectionsReadAsOneAndStayInConflict(
      String ours, String ourNew, String theirs, String theirNew) {
    raise();
    diverge(ours, ourNew, theirs, theirNew);
    List<String> own = List.of(NOTES.replace(ours, ourNew), NOTES.replace(theirs, theirNew));
    assertThat(cy.string("/t")).isIn(own);
    assertThat(ownOutcomes()).startsWith(cy.string("/t")).containsExactlyInAnyOrderElementsOf(own);

    replace(ada, "Bow", "Stem");
    replace(bo, "dry.", "dry. Aft bent.");
    Device.syncAll(crew);

    assertThat(ownOutcomes())
        .containsExactlyInAnyOrderElementsOf(
            own.stream().map(each -> each.replace("Bow", "Stem") + " Aft bent.").toList());
  }

  @Test
  void aSentenceThatWasBothCorrectedAndErasedIsGoneAndStaysOnOffer() {
    raise();
    diverge("12", "9", " Plate 12 mm.", "");
    assertThat(ownOutcomes()).containsExactly("Bow sound. Keel dry.", NOTES.replace("12", "9"));

    replace(ada, "Bow", "Stem");
    replace(bo, "dry.", "dry. Aft bent.");
    Device.syncAll(crew);

    assertThat(cy.string("/t")).isEqualTo("Stem sound. Keel dry. Aft bent.");
    assertThat(cy.view()).contains("Plate 9 mm.");
  }

  @Test
  void theMergeOfTwoCorrectionsStaysOnOffer() {
    raise();
    diverge("12", "9", "mm", "cm");
    replace(cy, "dry", "wet");
    cy.choose("9 cm");
    assertThat(cy.view()).isEqualTo("{'t':'Bow sound. Plate 9 cm. Keel wet.'} []");
  }

  @Test
  void anEditElsewhereDoesNotReopenAChoiceThatWasMadeMeanwhile() {
    raise();
    diverge("12", "9", "12", "8");
    String rival = ownOutcomes().get(1);
    ada.resolve(ada.conflicts().get(0), 1);
    replace(bo, "dry", "wet");
    Device.syncAll(crew);

    assertThat(cy.string("/t")).isEqualTo(rival.replace("dry", "wet"));
    assertThat(cy.conflicts()).isEmpty();
  }

  @Test
  void typingTheOtherAuthorsWordingSettlesIt() {
    raise();
    diverge("12", "9", "12", "8");
    TwoTypists.change(cy, ownOutcomes().get(1), TwoTypists.Style.SPLICE);
    assertThat(cy.conflicts()).isEmpty();
  }

  @Test
  void aDisputeFromBeforeTheLevelKeepsItsReadingAndItsPositions() {
    diverge("12", "10", "12", "10");
    raise();
    replace(cy, "dry", "wet");
    assertThat(cy.string("/t")).isEqualTo("Bow sound. Plate 100 mm. Keel wet.");
    assertThat(cy.conflicts()).hasSize(1);
  }

  @Test
  void twoWhoTypeNewSentencesAtOnePlaceKeepEveryKey() {
    raise();
    String ours = " Anodes worn.";
    String theirs = " Rudder fine.";
    int[] carets = {NOTES.length(), NOTES.length()};
    for (int key = 0; key < ours.length(); key += 3) {
      List<String> keys = List.of(slice(ours, key), slice(theirs, key));
      for (int who = 0; who < 2; who++) {
        int at = carets[who];
        String typed = keys.get(who);
        crew.get(who).commit(null, edit -> edit.splice("/t", at, 0, typed));
        carets[who] += typed.length();
      }
      List<Document> before =
          List.of(Device.replay(ada.log.values()), Device.replay(bo.log.values()));
      Device.syncAll(crew);
      for (int who = 0; who < 2; who++) {
        carets[who] = Caret.follow(before.get(who), "/t", carets[who], cy.document).orElseThrow();
      }
    }
    assertThat(cy.string("/t")).isIn(NOTES + ours + theirs, NOTES + theirs + ours);
  }

  @Test
  void soDoesOneWhoTypesOnWhileAnotherMendsAnEarlierWord() {
    raise();
    replace(ada, "dry.", "dry. Teh anodes");
    Device.syncAll(crew);
    diverge("anodes", "anodes are", "Teh", "The");
    assertThat(cy.string("/t")).isEqualTo(NOTES + " The anodes are");
    assertThat(cy.conflicts()).hasSize(1);
  }

  @Test
  void aCaretStaysBehindItsCharacterThoughTheOtherSideHasErasedThat() {
    raise();
    replace(ada, "Plate", "Web");
    replace(bo, "12 mm", "9 in");
    List<Document> own = List.of(Device.replay(ada.log.values()), Device.replay(bo.log.values()));
    Device.syncAll(crew);
    Document merged = Device.replay(cy.log.values());
    Document shown = own.get(own.get(0).value().equals(merged.value()) ? 0 : 1);
    replace(cy, "dry.", "dry. Aft bent.");

    for (int at = 0; at <= merged.length("/t"); at++) {
      assertThat(Caret.follow(shown, "/t", at, merged)).hasValue(at);
      assertThat(Caret.follow(shown, "/t", at, cy.document)).hasValue(at);
      assertThat(Caret.follow(merged, "/t", at, cy.document)).hasValue(at);
    }
  }

  @Test
  void noUndoBringsTheStoredMixToLight() {
    raise();
    Hash earlier = replace(cy, "Bow", "Stem");
    diverge("12", "10", "12", "10");
    assertThat(cy.undo(earlier)).isNull();
    assertThat(ada.undo(ada.commit(null, edit -> edit.set("/t", "None.")))).isNull();
    assertThat(bo.undo(replace(bo, "dry", "wet"))).isNull();

    assertThat(bo.undo(replace(bo, "wet", "damp"))).isNotNull();
    assertThat(bo.string("/t")).isEqualTo("Stem sound. Plate 10 mm. Keel wet.");
  }

  @Test
  void aDeletionOffersTheTextAsItReads() {
    raise();
    cy.commit(null, Transaction::delete);
    diverge("12", "10", "12", "10");
    assertThat(cy.view()).contains("Plate 10 mm").doesNotContain("100");
  }

  /** {@code -Dshown.stories=N} and {@code -Dshown.first=SEED} choose the stories. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inRandomStoriesEachSentenceIsSomebodysAndEachEditIsExact(boolean isWild) {
    Stories stories = new Stories((seed, account) -> new ShownTextStory(seed, isWild, account));
    assertThat(stories.failures("shown", 1000)).isEmpty();
  }

  @Test
  void noEditIsLostInThem() {
    assertThat(new Stories(FigureStory::withOwnWordings).failures("shown", 1000)).isEmpty();
  }

  @Test
  void norDoesAHoldUncoverAMixUnmarked() {
    assertThat(new Stories(OwnWordsStory::withOwnWordings).failures("shown", 1000)).isEmpty();
  }

  private void raise() {
    crew.forEach(device -> device.marksWordings = true);
  }

  private void diverge(String ours, String ourNew, String theirs, String theirNew) {
    replace(ada, ours, ourNew);
    replace(bo, theirs, theirNew);
    Device.syncAll(crew);
  }

  private List<String> ownOutcomes() {
    assertThat(cy.conflicts()).hasSize(1);
    return cy.conflicts().get(0).values().stream()
        .filter(each -> !each.merged())
        .map(each -> each.value().getAsString())
        .toList();
  }

  private static Hash replace(Device device, String old, String now) {
    FigureEdits.Splice splice =
        FigureEdits.smallestSplice("/t", device.string("/t").indexOf(old), old, now);
    return device.commit(
        null, edit -> edit.splice("/t", splice.at(), splice.erased(), splice.typed()));
  }

  private static String slice(String text, int from) {
    return text.substring(from, Math.min(from + 3, text.length()));
  }
}
