package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.merge.text.Passages;
import org.blindrelay.merge.text.Sentences;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which concurrent splices conflict, what is offered, and what settles it. */
class SentenceConflictTest extends TwoTypists {
  @Test
  void aSaveDoesNotRetypeASentenceThatItLeavesAlone() {
    String kept = "Bow sound at 12 mm. ";
    String added = "Keel pitted at 3/4 cm. ";
    shareText("Deck unsound at 5 m. " + kept + "End.");
    change(a, kept + added + "End.", Style.SAVE);
    change(b, "Deck unsound at 5 m. Bow sound at 9 mm. End.", Style.SPLICE);
    assertThat(merged()).isEqualTo("{'t':'Bow sound at 9 mm. " + added + "End.'}");
  }

  @Test
  void aWordingThatIsOlderThanTheSentenceBeforeItIsOfferedWithASpace() {
    shareText("Bow ok. Gap 3/4.");
    a.edit(edit -> edit.splice("/t", 8, 0, "Keel 12 mm. "));
    change(b, "Bow ok. Gap 5/4.", Style.SPLICE);
    b.pull(a);
    change(b, "Bow ok. Keel 17 mm. Gap 5/4.", Style.SPLICE);
    change(a, "Bow ok. Keel 12 mm. Gap 3/8.", Style.SPLICE);
    merged();
    assertThat(texts(only()))
        .contains("Bow ok. Keel 17 mm. Gap 5/4.", "Bow ok. Keel 17 mm. Gap 3/8.")
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "Plate %s mm., Plate %s mm. 3 cracks at frame 7.",
    "Plate %s mm., Plate %s mm. cracks at frame 7",
    "Plate %s mm. 5 dents., Plate %s mm. cracked. 5 dents.",
    "plate %s mm., Bow cracked. plate %s mm."
  })
  void eachFigureIsOfferedWithAnAddedSentenceThatTheRuleCannotTellApart(String base, String more) {
    shareText(String.format(base, 12));
    change(a, String.format(more, 12), Style.SPLICE);
    change(a, String.format(more, 9), Style.SPLICE);
    change(b, String.format(base, 8), Style.SPLICE);
    merged();
    assertThat(texts(only()))
        .contains(String.format(more, 9), String.format(more, 8), String.format(base, 8))
        .hasSize(4);
  }

  // note-19
  @Test
  void aLaterCorrectionIsNotCarriedOverToAnotherSentenceWithTheSameFigure() {
    shareText("Bow sound. Deck worn. Keel sound at 12 mm.");
    a.edit(edit -> edit.splice("/t", 10, 11, ""));
    b.edit(edit -> edit.splice("/t", 21, 21, ""));
    b.edit(edit -> edit.splice("/t", 11, 0, "Hatch pitted at 12 mm. "));
    merged();
    change(a, a.string("/t").replace("12", "4"), Style.SPLICE);
    assertThat(texts(only()))
        .contains("Bow sound. Keel sound at 12 mm.", "Bow sound. Hatch pitted at 4 mm. Deck worn.")
        .noneMatch(text -> text.contains("Keel sound at 4"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Gap 3/4 in.              | Gap 1/4 in.                   | Gap 3/8 in.
          Trim 5                   | Trim -5                       | Trim 8
          At 10:30                 | At 11:30                      | At 10:45
          Due 2027-03-15           | Due 2027-04-15                | Due 2027-03-31
          1 200 kg                 | 2 200 kg                      | 1 500 kg
          50 mm                    | 50 cm                         | 500 mm
          Crack 120 mm             | Crack 1 mm                    | Crack 12 mm
          Wear max. 5 mm           | Wear min. 5 mm                | Wear max. 8 mm
          Port anchor fit for use. | Starboard anchor fit for use. | Port anchor fit for scrap.
          间隙3/4英寸。            | 间隙1/4英寸。                 | 间隙3/8英寸。
          الحد. ٥ مم               | العمق. ٥ مم                   | الحد. ٨ مم
          หนา 12 มม. ผ่าน          | หนา 8 มม. ผ่าน                | หนา 12 มม. ไม่ผ่าน
          """)
  void twoCorrectionsOfOneSentenceOfferEachAndAnyChoiceSettlesIt(
      String base, String first, String second) {
    for (Style style : Style.values()) {
      for (String wanted : List.of(first, second)) {
        diverge(base, first, second, style);
        assertThat(texts(only()))
            .startsWith(a.string("/t"))
            .containsOnly(a.string("/t"), first, second);
        a.resolve(only(), texts(only()).indexOf(wanted));
        merged();
        assertThat(b.string("/t")).isEqualTo(wanted);
        assertThat(b.conflicts()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Tank %s. It is %s mm.",
        "tank %s\nis %s mm",
        "Tank %s.\r\nis %s mm",
        "Kjøl %s! Ålesund %s.",
        "Luk %s. Łańcuch %s.",
        "Танк %s. Износ %s мм.",
        "Κύτος %s. Έλασμα %s.",
        "船体厚%s毫米。甲板厚%s毫米。",
        "السمك %s مم. العمق %s مم.",
        "मोटाई %s मिमी। गहराई %s मिमी।",
        "두께 %s입니다. 깊이 %s입니다.",
        "หนา %s มม.\nลึก %s มม."
      })
  void correctionsOfDifferentSentencesMergeQuietly(String form) {
    diverge(form.formatted(1, 2), form.formatted(7, 2), form.formatted(1, 8), Style.SPLICE);
    assertThat(a.string("/t")).isEqualTo(form.formatted(7, 8));
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void noSmallLetterOrDigitOfAnyScriptStartsASentence() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(c -> Character.isLowerCase(c) || Character.isDigit(c))
                .filter(c -> Sentences.ends(new int[] {'.', ' ', c}).get(0)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Bow ok.       | Bow ok. Keel ok. | Bow ok. Chain fine. | 3
          weld is bad.  | weld is fine.    | weld is bad. Redo.  | 2
          one two three | one three        | one three           | 1
          """)
  void newSentencesAndEqualErasuresMergeQuietly(
      String base, String first, String second, int sentences) {
    for (Style style : Style.values()) {
      diverge(base, first, second, style);
      assertThat(Sentences.in(a.string("/t")))
          .hasSize(sentences)
          .isSubsetOf(Sentences.in(first + "\n" + second));
      assertThat(a.conflicts()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void aSentenceThatBothBroughtBackIsOfferedOnce(int at) {
    String whole = "Bow ok. Rudder sound. Anchor worn.";
    diverge(whole, "Bow ok. Anchor worn.", whole, Style.SPLICE);
    change(a, whole, Style.SAVE);
    b.edit(edit -> edit.splice("/t", at, 0, whole.substring(at, at + " Rudder sound.".length())));
    merged();
    assertThat(texts(only())).contains(whole);
  }

  @ParameterizedTest
  @EnumSource(names = {"SPLICE", "KEYSTROKES"})
  void twoNotesThatRanTogetherCanBeKeptOnLinesOfTheirOwn(Style style) {
    diverge("", "Pitting at frame 12", "3 dents at frame 7", style);
    a.resolve(only(), only().values().size() - 1);
    merged();
    assertThat(b.string("/t").lines())
        .containsExactlyInAnyOrder("Pitting at frame 12", "3 dents at frame 7");
    assertThat(b.conflicts()).isEmpty();
  }

  @Test
  void twoRewritesOfASentenceThatEachAddAnotherAreOfferedWhole() {
    diverge("Hull 9 mm.", "Bow 12 mm. Gap 3/4 cm.", "Bow 11 mm. Gap 3/7 cm.", Style.SAVE);
    assertThat(texts(only())).contains("Bow 12 mm. Gap 3/4 cm.", "Bow 11 mm. Gap 3/7 cm.");
  }

  @Test
  void everyChoiceKeepsTheSentencesThatWereTypedSince() {
    diverge("Gap 3/4", "Gap 1/4", "Gap 3/8", Style.SPLICE);
    a.edit(edit -> edit.splice("/t", 7, 0, " in. Keel ok.\nChain fine."));
    a.edit(edit -> edit.splice("/t", 0, 0, "Bow ok. "));
    assertThat(texts(only()))
        .map(text -> text.replaceAll("^Bow ok\\. (.*)\\. Keel ok\\.\nChain fine\\.$", "[$1]"))
        .containsOnly("[Gap 1/8 in]", "[Gap 1/4 in]", "[Gap 3/8 in]", "[Gap 1/4]", "[Gap 3/8]");
  }

  @Test
  void noOutcomeHasALaterSentenceInsideAnother() {
    shareText("Bow ok. Gap 3/4.");
    change(a, "Bow ok. Gap 7/4.", Style.SPLICE);
    b.edit(edit -> edit.splice("/t", 7, 9, ""));
    merged();
    change(a, "Bow ok. Keel 5.", Style.SAVE);
    assertThat(texts(only())).flatMap(Sentences::in).containsOnly("Bow ok.", "Gap 7/4.", "Keel 5.");
  }

  @Test
  void aLaterWordIsNotTakenForADisputedOneThatReadsAlike() {
    diverge("Gap 1.5 cm.", "Gap 1.3 cm.", "", Style.SPLICE);
    a.edit(edit -> edit.splice("/t", 0, 0, "Bow 3/4 cm. "));
    assertThat(texts(only()))
        .containsOnly(
            "Bow 3/4 cm. 3", "Bow 3/4 cm. Gap 1.3 cm.", "Bow 3/4 cm. ", "Gap 1.3 cm.", "");
  }

  @Test
  void aWordingStaysOnOfferWhenItsAuthorTypesOnInAnotherSentence() {
    List<Device> crew = Device.sharing(3, "{'t':'Gap 12 mm.'}");
    a = crew.get(0);
    change(a, "Gap 12 mm deep.", Style.SPLICE);
    change(crew.get(1), "Gap aft 12 mm.", Style.SPLICE);
    a.pull(crew.get(1));
    change(a, "Gap aft 142 mm deep.", Style.SPLICE);
    change(crew.get(2), "Gap 172 mm.", Style.SPLICE);
    a.pull(crew.get(2));
    change(a, a.string("/t") + " Bow ok.", Style.SPLICE);
    change(crew.get(2), "Gap 172 mm. Bow ok.", Style.SPLICE);
    a.pull(crew.get(2));
    change(a, a.string("/t").replace("deep.", "deep,"), Style.SPLICE);
    assertThat(a.view()).contains("Gap aft 142 mm deep");
  }

  @Test
  void anErasedSentenceIsOfferedApartFromOneThatWasTypedInItsPlace() {
    diverge("Gap 12 mm.", "Gap 1 mm.", "", Style.SPLICE);
    change(a, "Bow ok.", Style.SPLICE);
    assertThat(texts(only())).flatMap(Sentences::in).containsOnly("Bow ok.", "Gap 1 mm.");
  }

  @Test
  void eachAuthorsExactVersionIsOfferedWhenALaterMergeWidensTheConflict() {
    List<Device> crew = Device.sharing(3, "{'t':'Bow ok. Gap 3/4. Time 10:30.'}");
    List<String> versions =
        List.of(
            "Bow ok. Gap 3/4. Time 11:30.", "Bow ok. Gap 3/4. Time 10:45.", "Bow ok. Time 10:30.");
    a = crew.get(0);
    IntStream.range(0, 3).forEach(i -> change(crew.get(i), versions.get(i), Style.SPLICE));
    a.pull(crew.get(1));
    a.edit(edit -> edit.splice("/t", 12, 1, "1"));
    a.pull(crew.get(2));
    assertThat(texts(only())).containsAll(versions);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anUnfinishedLaterSentenceDoesNotRunIntoAnAuthorsVersion(int depth) {
    shareText("Bow ok. Keel 5 mm.");
    IntStream.range(0, depth).forEach(i -> a.edit(deeper -> {}));
    change(a, "Bow ok. Keel 9 mm.", Style.SPLICE);
    Change erasure = b.edit(edit -> edit.splice("/t", 7, 11, ""));
    a.pull(b);
    b.undo(erasure);
    change(a, "Bow ok.4", Style.SPLICE);
    merged();
    assertThat(texts(only())).flatMap(Sentences::in).contains("Keel 9 mm.");
  }

  @ParameterizedTest
  @CsvSource({
    "Gap 3/4 in., Gap 1/4 in., Gap 3/8 in.",
    "Trim 5, Trim 8, Trim -5",
    "50 mm, 50 cm, 500 mm",
    "'', Pitting at frame 12, 3 dents at frame 7"
  })
  void admittedWorkIsJudgedByTheSentenceToo(String base, String admitted, String later) {
    admitBehindAnEdit(base, admitted, later);
    assertThat(texts(only())).contains(admitted, later);
    a.choose("'" + admitted + "'");
    assertThat(a.view()).isEqualTo("{'t':'" + admitted + "'} []");
  }

  @Test
  void admittedWorkInAnotherSentenceMergesQuietly() {
    admitBehindAnEdit("Bow 1. Keel 2.", "Bow 7. Keel 2.", "Bow 1. Keel 8.");
    assertThat(a.view()).isEqualTo("{'t':'Bow 7. Keel 8.'} []");
  }

  private void admitBehindAnEdit(String base, String admitted, String later) {
    shareText(base);
    change(a, admitted, Style.SPLICE);
    Change work = a.log.get(a.document.heads().get(0));
    b.receive(Device.held(work));
    b.receive(b.forge(List.of(work.id()), new byte[0]));
    FigureEdits.Splice splice = FigureEdits.smallestSplice("/t", 0, base, later);
    b.commit(null, edit -> edit.splice("/t", splice.at(), splice.erased(), splice.typed()));
    a.pull(b);
  }

  @ParameterizedTest
  @CsvSource({
    "'Gap 1/4 ', 'Gap 3/8 ', 1",
    "'Gap 3/4 ', 'Bow ok. Gap 3/4 ', 0",
    "'Gap 1/4 ', 'Bow ok. Gap 3/4 ', 1",
    "'Gap 4 ', 'Gap 4 ', 0"
  })
  void differentEditsOfALongSentenceAlwaysConflict(String first, String second, int conflicts) {
    String rest = "wide ".repeat(Passages.MAX_READ / 4);
    diverge("Gap 3/4 " + rest, first + rest, second + rest, Style.SPLICE);
    assertThat(a.conflicts())
        .hasSize(conflicts)
        .allSatisfy(conflict -> assertThat(texts(conflict)).contains(first + rest, second + rest));
  }

  @Test
  void eachSentenceIsAConflictOfItsOwn() {
    diverge("Bow 1. Keel 1.", "Bow 2. Keel 2.", "Bow 3. Keel 3.", Style.SAVE);
    List<Conflict> both = a.conflicts();
    assertThat(both).hasSize(2);
    a.resolve(both.get(0), both.get(0).values().get(1).author().equals(a.key) ? 1 : 2);
    b.resolve(both.get(1), both.get(1).values().get(1).author().equals(b.key) ? 1 : 2);
    assertThat(only().id()).isEqualTo(both.get(1).id());
    assertThat(merged()).isEqualTo("{'t':'Bow 2. Keel 3.'}");
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void aSentenceThatWasMadeToReadAsOneAuthorsStaysSettled() {
    diverge("Gap 3/4", "Gap 1/4", "Gap 3/8", Style.SPLICE);
    change(a, "Gap 1/4", Style.KEYSTROKES);
    assertThat(a.conflicts()).isEmpty();
    change(a, "Gap 1/4 at most", Style.KEYSTROKES);
    merged();
    assertThat(b.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anEditThatLeftAConflictOpenDoesNotSettleItWhenANeighbourArrives(int depth) {
    diverge("Gap 3/4.", "Gap 1/4.", "Gap 3/8.", Style.SPLICE);
    IntStream.range(0, depth).forEach(i -> a.edit(deeper -> {}));
    b.edit(deeper -> {});
    change(a, "Bow ok. Gap 1/4.", Style.SAVE);
    change(b, "Keel ok. Gap 1/8.", Style.SPLICE);
    boolean wasOffered = a.view().contains("Gap 3/8.");
    merged();
    assertThat(a.view().contains("Gap 3/8.")).isEqualTo(wasOffered);
  }

  @ParameterizedTest
  @CsvSource({"Gap 1.5 cm., Gap 1.3 cm., '', 1", "12, 8, 9, 0"})
  void retypingALoneFigureSettlesItOnlyIfThereWasNoMore(
      String base, String first, String second, int conflicts) {
    diverge(base, first, second, Style.SPLICE);
    change(a, "7", Style.SPLICE);
    merged();
    assertThat(a.conflicts())
        .hasSize(conflicts)
        .allSatisfy(conflict -> assertThat(texts(conflict)).contains(first));
  }

  @Test
  void anErasureByOneWhoLackedTheConflictDoesNotMakeTypingSettleIt() {
    shareText("Gap 3/4");
    change(a, "Gap 3/8", Style.SPLICE);
    change(b, "Gap 1/4", Style.SPLICE);
    a.pull(b);
    change(a, "Gap 1/2", Style.SPLICE);
    change(b, "", Style.SPLICE);
    merged();
    assertThat(texts(only())).contains("Gap 3/8", "Gap 1/2");
  }

  @Test
  void anUndoByOneWhoLackedTheConflictDropsNoThirdAuthorsCorrection() {
    List<Device> crew = Device.sharing(3, "{'t':'Bow 1. Due 03-15. Gap 3/4.'}");
    a = crew.get(0);
    Change erasure = crew.get(1).edit(edit -> edit.splice("/t", 7, 11, ""));
    change(crew.get(2), "Bow 1. Due 0-15. Gap 3/4.", Style.SPLICE);
    change(a, "Bow 1. Due 03-15. Gap 3/8.", Style.SPLICE);
    crew.forEach(a::pull);
    a.edit(edit -> edit.splice("/t", 4, 1, "7"));
    crew.get(1).undo(erasure);
    a.pull(crew.get(1));
    assertThat(a.view()).contains("Due 0-15.");
  }

  @Test
  void splittingTheSentenceSettlesNothingButErasingItDoes() {
    diverge("Gap 3/4 in.", "Gap 1/4 in.", "Gap 3/4 cm.", Style.SPLICE);
    change(a, "Gap 1/4.\ncm.", Style.SPLICE);
    assertThat(texts(only())).contains("Gap 1/4.\nin.", "Gap 3/4.\ncm.");
    change(a, "", Style.SPLICE);
    assertThat(a.conflicts()).isEmpty();
  }
}
