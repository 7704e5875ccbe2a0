package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonArray;
import com.google.gson.JsonParser;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Each key and tap acts on what the user saw, whatever has moved or arrived meanwhile. */
@Tag("slow")
class SlipsTest extends OpenSurvey {
  @Test
  void keysThatWaitForAnUndoGoWhereTheyWereTyped() {
    typeBehindAStalledUndo("field.setSelectionRange(0, 3);");
    eventually(() -> assertThat(value(browser.field("/notes"))).contains("?"));
    ship.resume();
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry.?"));
  }

  @Test
  void aSelectionFromWhereKeysWaitStartsBehindThem() {
    typeBehindAStalledUndo(
        """
        field.setSelectionRange(0, field.selectionEnd);
        field.dispatchEvent(new Event('selectionchange'));
        window.left = field.value.slice(field.selectionEnd);""");
    assertThat(browser.driver.executeScript("return window.left")).isEqualTo("");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ["Weld", "Rust", "Rail"]                               | ''
          [{"text": "Weld"}, {"text": "Rust"}, {"text": "Rail"}] | /text
          """)
  void typingStaysInAFindingWithoutAnIdWhileOthersComeAndGo(String rows, String member) {
    ship.theirs(SURVEY).put("{\"findings\": " + rows + "}");
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/2" + member))).isEqualTo("Rail"));
    browser.field("/findings/1" + member).sendKeys(" is");
    awaitStored();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/1" + member))).isEqualTo("Rail"));
    new Actions(browser.driver).sendKeys(" deep").perform();
    eventually(() -> assertThat(stored("/findings/0" + member)).isEqualTo("Rust is deep"));

    ship.meet();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.meet();
    browser.awaitText(".unsent-list", "has been removed");
    new Actions(browser.driver).sendKeys("er").perform();
    eventually(
        () -> assertThat(ship.ours(SURVEY).conflicts().toString()).contains("Rust is deeper"));
    assertThat(stored("/findings/0" + member)).isEqualTo("Rail");
  }

  @Test
  void typingOnInNotesThatWereOverwrittenMeanwhileSettlesNothing() {
    browser.field("/notes").sendKeys(" Keel");
    awaitStored();
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "All sound."));
    ship.meet();
    browser.find(".disputed");
    browser.field("/notes").sendKeys(Keys.chord(Keys.CONTROL, "z"));
    browser.awaitText(".unsent-list", "Nothing was undone");
    new Actions(browser.driver).sendKeys(" bent.").perform();
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).conflicts().toString())
                .contains("All sound.", "Bow sound. Stern dry. Keel bent."));
    browser.field("/vessel").click();
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo("All sound."));
  }

  @Test
  void anUndoOfASlipDoesNotEndTheUsersTyping() {
    browser.field("/notes").sendKeys(" Keel");
    browser.rate("Shell plating", "good");
    browser.field("/notes").sendKeys(" xx", Keys.chord(Keys.CONTROL, "z"));
    eventually(() -> assertThat(value(browser.field("/notes"))).endsWith("Keel"));
    awaitStored();
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "All sound."));
    ship.meet();
    browser.find(".disputed");
    assertThat(value(browser.field("/notes"))).endsWith("Keel");
  }

  @Test
  void anUndoShowsThoughTheDateIsHalfTyped() {
    typeAndAwait();
    browser.field("/date").sendKeys(Keys.BACK_SPACE, Keys.chord(Keys.CONTROL, "z"));
    eventually(() -> assertThat(stored("/notes")).doesNotContain("!"));
    eventually(() -> assertThat(value(browser.field("/notes"))).doesNotContain("!"));
  }

  @Test
  void typingFollowsAFindingThatIsWrittenIntoAnothersPlace() {
    browser.field("/findings/1/text").sendKeys(" is");
    awaitStored();
    ship.meet();
    JsonArray rows = ship.theirs(SURVEY).read().getAsJsonArray("findings");
    ship.theirs(SURVEY)
        .edit(
            edit -> {
              edit.set("/findings/0", rows.get(1));
              edit.set("/findings/1", rows.get(0));
            });
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/1/text"))).isEqualTo("Worn anode"));
    new Actions(browser.driver).sendKeys(" deep").perform();
    eventually(() -> assertThat(stored("/findings/0/text")).isEqualTo("Cracked weld is deep"));
  }

  @Test
  void notesThatTheUserHasNotTypedInFollowAConflict() {
    browser.field("/notes").click();
    ship.ours(SURVEY).edit(edit -> edit.set("/notes", "One text."));
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "Another text."));
    ship.meet();
    browser.find(".disputed");
    String other =
        ship.ours(SURVEY).get("/notes").orElseThrow().getAsString().contains("One")
            ? "Another"
            : "One";
    browser.press(other + " text.");
    eventually(() -> assertThat(value(browser.field("/notes"))).startsWith(other));
    browser.field("/notes").sendKeys(Keys.chord(Keys.CONTROL, "z"));
    browser.awaitText(".unsent-list", "made where there was a conflict");
    assertThat(value(browser.field("/notes"))).startsWith(other).isEqualTo(stored("/notes"));
    ship.ours(SURVEY).edit(edit -> edit.set("/notes", "A third text."));
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "A fourth text."));
    ship.meet();
    browser.find(".disputed");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo(stored("/notes")));
  }

  @Test
  void aCopyHasWhatWasTypedOnInOverwrittenNotes() {
    browser.field("/notes").sendKeys(" Keel");
    awaitStored();
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "All sound."));
    ship.meet();
    browser.find(".disputed");
    ship.stop();
    new Actions(browser.driver).sendKeys(" bent.").perform();
    browser.press("Save a copy");
    eventually(() -> assertThat(downloads.resolve("survey.json")).content().contains("Keel bent."));
  }

  @Test
  void typingStaysInAFindingThatGainsATwinOrIsRemovedAndBroughtBack() {
    browser.field("/findings/0/text").sendKeys(" is");
    awaitStored();
    ship.meet();
    ship.theirs(SURVEY)
        .edit(edit -> edit.insert("/findings", 0, JsonParser.parseString("{id: a, text: Rail}")));
    ship.meet();
    browser.field("/findings/2/text");
    new Actions(browser.driver).sendKeys(" deep").perform();
    eventually(() -> assertThat(stored("/findings/1/text")).isEqualTo("Worn anode is deep"));

    ship.meet();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/1"));
    ship.theirs(SURVEY).undo();
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/vessel"))).isEqualTo("MV Borealis"));
    new Actions(browser.driver).sendKeys("!").perform();
    eventually(() -> assertThat(stored("/findings/1/text")).isEqualTo("Worn anode is deep!"));
  }

  @Test
  void aDateThatArrivesWhileTheDayIsNotYetTypedIsNotOverwritten() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/date", ""));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/date"))).isEmpty());
    browser.field("/date").sendKeys("2028-03-");
    ship.theirs(SURVEY).edit(edit -> edit.set("/date", "2027-06-21"));
    ship.meet();
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos()); // The form is to show nothing of it.
    new Actions(browser.driver).sendKeys("14").perform();
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).conflicts().toString())
                .contains("2027-06-21", "2028-03-14"));
  }

  @Test
  void typingGoesOnInAFindingThatAShipmateMovesUp() {
    browser.field("/findings/1/text").sendKeys(" is");
    awaitStored();
    ship.theirs(SURVEY).edit(edit -> edit.move("/findings", 1, 0));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/1/text"))).isEqualTo("Worn anode"));
    new Actions(browser.driver).sendKeys(" deep").perform();
    eventually(() -> assertThat(stored("/findings/0/text")).isEqualTo("Cracked weld is deep"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDateThatArrivesBetweenTwoKeysIsNotBlendedWithThem(boolean theirsIsDeeper) {
    for (int i = theirsIsDeeper ? 0 : 5; i < 5; i++) {
      ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    }
    ship.theirs(SURVEY).edit(edit -> edit.set("/date", "2027-06-21"));
    retypeDate("2027-03-05" + Keys.ENTER);
    awaitStored();
    ship.meet();
    browser.find(".disputed");
    new Actions(browser.driver).sendKeys(Keys.BACK_SPACE, "4", Keys.ENTER).perform();
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).conflicts().toString())
                .contains("2027-06-21", "2027-03-04"));
  }

  @Test
  void aSelectionKeepsItsLineInATextWithWindowsLineEnds() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "Tank dry.\r\nTank dry."));
    ship.meet();
    WebElement notes = browser.field("/notes");
    eventually(() -> assertThat(value(notes)).startsWith("Tank"));
    browser.driver.executeScript(
        "arguments[0].focus(); arguments[0].setSelectionRange(15, 18)", notes);
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Tank dry.\r\n"));
    ship.meet();
    eventually(() -> assertThat(value(notes)).hasLineCount(3));
    assertThat(notes.getDomProperty("selectionStart")).isEqualTo("25");
  }

  @Test
  void keysThatWaitForAnUndoOutliveThePage() {
    typeBehindAStalledUndo("location.href = 'about:blank';");
    eventually(() -> assertThat(browser.driver.getCurrentUrl()).isEqualTo("about:blank"));
    ship.resume();
    openTheApp();
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry.?"));
  }

  /** In one script, so that the next thing happens before the keys' wait can run out. */
  private void typeBehindAStalledUndo(String next) {
    typeAndAwait();
    awaitStored();
    ship.pause();
    browser.driver.executeScript(
        """
        const field = document.activeElement;
        const input = (inputType, data) =>
          field.dispatchEvent(
            new InputEvent('beforeinput', { inputType, data, cancelable: true, bubbles: true }));
        input('historyUndo');
        input('insertText', '?');
        """
            + next);
  }

  @Test
  void typingLeavesOtherKindsOfLineEndAlone() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", "Bow.\r\nFrame.\rTank.\r\nStern."));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/notes"))).endsWith("Stern."));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 12, 0, " Pitted."));
    typeAndAwait();
    ship.meet();
    assertThat(stored("/notes")).isEqualTo("Bow.\r\nFrame. Pitted.\rTank.\r\nStern.!");
  }

  @Test
  void theCaretStaysBehindTheUsersOwnLettersBesideEqualOnesOfAShipmate() {
    WebElement notes = browser.field("/notes");
    // The order of two letters typed at one place is by chance, so it is tried several times.
    for (int round = 0; round < 8; round++) {
      String start = stored("/notes") + "\n|";
      ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", start.length() - 2, 0, "\n|"));
      ship.meet();
      eventually(() -> assertThat(value(notes)).isEqualTo(start));
      browser.driver.executeScript(
          "arguments[0].focus(); arguments[0].selectionStart = 1e6", notes);
      // Each has a line of their own, so the shipmate's shows at once.
      String theirs = "\nFrame 12.\n";
      ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", start.length(), 0, theirs));
      type("\nFrame");
      eventually(() -> assertThat(stored("/notes")).isEqualTo(start + "\nFrame"));
      ship.meet();
      eventually(() -> assertThat(value(notes)).hasSize(start.length() + 17));
      type(" 47.");
      eventually(() -> assertThat(stored("/notes")).hasSize(start.length() + 21));
      assertThat(stored("/notes"))
          .isIn(start + theirs + "\nFrame 47.", start + "\nFrame 47." + theirs);
      ship.meet();
    }
  }

  @Test
  void theCaretFollowsItsLetterThoughAnEqualWordIsPutBeforeIt() {
    browser.field("/findings/1/text").sendKeys(Keys.HOME, "Frame ");
    eventually(() -> assertThat(stored("/findings/1/text")).isEqualTo("Frame Cracked weld"));
    ship.meet();
    ship.theirs(SURVEY)
        .edit(
            edit -> {
              edit.splice("/findings/1/text", 0, 0, "Frame 12. ");
              edit.set("/findings/0/text", "Worn");
            });
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/0/text"))).isEqualTo("Worn"));
    type("47. ");
    eventually(
        () -> assertThat(stored("/findings/1/text")).isEqualTo("Frame 12. Frame 47. Cracked weld"));
  }

  @Test
  void aDeletionIsOfTheVersionThatShowedWhenItWasDecided() {
    ship.stop();
    browser.press("Delete report");
    browser.driver.switchTo().alert().accept();
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    ship.meet();
    ship.serve();
    eventually(() -> assertThat(ship.ours(SURVEY).isDeleted()).isTrue());
    assertThat(ship.ours(SURVEY).conflicts()).hasSize(1);
  }

  @Test
  void removingAPhotoLeavesOneThatTookItsNameMeanwhile() {
    ship.theirs(SURVEY).attach("bow.raw", new byte[1]);
    ship.meet();
    browser.press("bow.raw");
    ship.stop();
    browser.press("Remove from report");
    ship.theirs(SURVEY).attach("bow.raw", new byte[2]);
    ship.meet();
    ship.serve();
    typeAndAwait();
    assertThat(ship.ours(SURVEY).attachments()).containsExactly("bow.raw");
  }

  @Test
  void controlZTakesBackTheLastStepThoughItsButtonIsGone() {
    typeAndAwait();
    browser.press("Remove finding");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).doesNotContain("Worn anode"));
    new Actions(browser.driver).keyDown(Keys.CONTROL).sendKeys("z").keyUp(Keys.CONTROL).perform();
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("Worn anode"));
    assertThat(stored("/notes")).endsWith("!");
  }

  @Test
  void settlingATextLeavesAShipmatesTypingElsewhere() {
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", 4, 5, "bent"));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 4, 5, "rusty"));
    ship.meet();
    browser.awaitText(".conflict", "bent");
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", edit.length("/notes") - 4, 3, "wet"));
    browser.tap(".conflict .option");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    String settled = stored("/notes");
    ship.meet();
    assertThat(stored("/notes")).isEqualTo(settled.replace("dry", "wet"));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void aDoubleTapOnADisputedRatingRatesNothingElse() {
    browser.resize(1180, 2400); // With nothing to scroll, the rows move when the card goes.
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    ship.ours(SURVEY).edit(edit -> edit.set("/hull/plating", "good"));
    ship.meet();
    browser.find(".conflict");
    browser.doubleTap("[aria-label='Shell plating'] label.monitor");
    typeAndAwait();
    assertThat(ship.ours(SURVEY).get("/hull").orElseThrow())
        .hasToString("{\"plating\":\"monitor\"}");
  }
}
