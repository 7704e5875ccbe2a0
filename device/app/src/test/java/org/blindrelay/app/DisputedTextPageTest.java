package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.blindrelay.client.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** A field shows what is stored, a card names only real authors, and going back settles. */
@Tag("slow")
class DisputedTextPageTest extends OpenSurvey {
  private static final String NOTES = "Bow sound. Plate 12 mm at frame 400. Coating fair.";

  @BeforeEach
  void writeTheNotes() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", NOTES));
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "400"));
    ship.meet();
    ship.ours(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    ship.meet();
    awaitShownAsStored();
  }

  // page-3, page-4
  @ParameterizedTest
  @CsvSource({
    "12, 9, 12, 10",
    "12, 9, ' Plate 12 mm at frame 400.', ''",
    "' Coating fair.', '', 'fair.', 'fair. Anodes worn.'",
    "12, 9, 'Bow sound. ', ''"
  })
  void goingBackShowsThatVersionWithNothingToDecide(
      String ours, String ourNew, String theirs, String theirNew) {
    replace(ship.ours(SURVEY), ours, ourNew);
    replace(ship.theirs(SURVEY), theirs, theirNew);
    ship.meet();
    awaitShownAsStored();

    goBackToTheRating();
  }

  // page-4
  @Test
  void twoEqualCorrectionsShowAsOneWithNothingToDecide() {
    replace(ship.ours(SURVEY), "12", "10");
    replace(ship.theirs(SURVEY), "12", "10");
    ship.meet();

    assertThat(stored("/notes")).isEqualTo(NOTES.replace("12", "10"));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
    awaitShownAsStored();
  }

  // page-4
  @Test
  void aThirdFigureThatIsTypedOverADisputeStaysInTheField() {
    replace(ship.ours(SURVEY), "12", "9");
    replace(ship.theirs(SURVEY), "12", "8");
    ship.meet();
    awaitShownAsStored();

    assertThat(stored("/notes")).isIn(NOTES.replace("12", "9"), NOTES.replace("12", "8"));
    select("/notes", 17, 18);
    type("7");
    leaveField();

    eventually(() -> assertThat(stored("/notes")).isEqualTo(NOTES.replace("12", "7")));
    browser.awaitText("[name='/notes'] + small", "“7”, or");
    awaitShownAsStored();
    browser.screenshot("disputed-text");
  }

  // page-9
  @ParameterizedTest
  @CsvSource({"/notes, 35", "/port, 3"})
  void aShipmatesErasureOfTheSameDigitIsNotDropped(String pointer, int caret) {
    String before = stored(pointer);
    select(pointer, caret, caret);
    type(Keys.BACK_SPACE);
    eventually(() -> assertThat(stored(pointer)).isEqualTo(before.replace("400", "40")));
    Document theirs = ship.theirs(SURVEY);
    theirs.edit(
        edit -> {
          if (pointer.equals("/port")) {
            edit.set(pointer, "40");
          } else {
            edit.splice(pointer, caret - 1, 1, "");
          }
          edit.set("/vessel", "MV Borealis");
        });
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/vessel"))).isEqualTo("MV Borealis"));

    type(Keys.BACK_SPACE + "15");

    browser.awaitText(".conflict", "415");
    eventually(
        () -> assertThat(browser.find(".conflict").getText()).containsPattern("40\\b.*\nby admin"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void allThreeHoldAfterRandomEdits(int seed) {
    Random random = new Random(seed);
    Map<String, Set<String>> written =
        new HashMap<>(Map.of("by admin", new HashSet<>(), "by tablet-1", new HashSet<>()));
    for (int step = 0; step < 14; step++) {
      boolean isOurs = step % 2 == 0;
      Document report = isOurs ? ship.ours(SURVEY) : ship.theirs(SURVEY);
      String text = report.get("/notes").orElseThrow().getAsString();
      List<String> sentences = List.of(text.split("(?<=\\.)(?= )"));
      String sentence = sentences.get(random.nextInt(Math.min(2, sentences.size())));
      String fresh = " Frame " + (500 + step) + " worn.";
      switch (random.nextInt(6)) {
        case 0 -> report.edit(edit -> edit.set("/notes", NOTES + fresh));
        case 1 -> replace(report, sentence, sentence + fresh);
        case 2 -> replace(report, sentence, sentences.size() > 1 ? "" : fresh);
        default -> replace(report, sentence, sentence.replaceFirst("[0-9]+|sound", "" + step));
      }
      written.get(isOurs ? "by tablet-1" : "by admin").add(notesOf(report));
      if (!isOurs) {
        ship.meet();
        awaitShownAsStored();
        eventually(() -> assertThatEachNamedAuthorWroteTheirOption(written));
      }
    }
    goBackToTheRating();
  }

  private void assertThatEachNamedAuthorWroteTheirOption(Map<String, Set<String>> written) {
    var conflicts = ship.ours(SURVEY).conflicts();
    Object found =
        browser.driver.executeScript(
            """
            return [...document.querySelectorAll('.conflicts .option')].map((option) => [
              option.querySelector('span').textContent,
              (option.querySelector('mark') ?? option.querySelector('strong')).textContent])""");
    List<?> options = (List<?>) found;
    assertThat(options).hasSize(conflicts.stream().mapToInt(each -> each.values().size()).sum());
    for (Object each : options) {
      List<?> option = (List<?>) each;
      Set<String> own = written.get(String.valueOf(option.get(0)));
      for (String word : String.valueOf(option.get(1)).split("[ .…]+", -1)) {
        assertThat(own == null || own.stream().anyMatch(text -> text.contains(word)))
            .as("%s", option)
            .isTrue();
      }
    }
  }

  private void goBackToTheRating() {
    browser.press("History");
    browser.press("Shell plating");
    browser.press("Go back to this version");
    eventually(() -> assertThat(stored("/notes")).isEqualTo(NOTES));
    awaitShownAsStored();
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
    assertThat(browser.driver.findElements(By.className("conflict"))).isEmpty();
  }

  private void awaitShownAsStored() {
    eventually(
        () -> {
          assertThat(value(browser.field("/notes"))).isEqualTo(stored("/notes"));
          assertThat(browser.driver.findElements(By.cssSelector(".disputed > [name='/notes']")))
              .hasSize(Math.min(ship.ours(SURVEY).conflicts().size(), 1));
        });
  }

  private static String notesOf(Document report) {
    return report.get("/notes").orElseThrow().getAsString();
  }

  /** With the smallest splice, as keys would make. */
  private static void replace(Document report, String old, String now) {
    int same = 0;
    while (same < Math.min(old.length(), now.length()) && old.charAt(same) == now.charAt(same)) {
      same++;
    }
    int skipped = same;
    int at = notesOf(report).indexOf(old) + same;
    report.edit(edit -> edit.splice("/notes", at, old.length() - skipped, now.substring(skipped)));
  }
}
