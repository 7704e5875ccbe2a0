package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonNull;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** A shipmate's keys arrive between the user's own. */
@Tag("slow")
class TypingTogetherTest extends OpenSurvey {
  @Test
  void twoCorrectionsOfOneWordAreOfferedWhole() {
    select("/notes", 4, 9);
    arrive(4, 5, "b", "Bow b. Stern dry.");
    type("wo");
    arrive(5, 0, "ent", "ent");
    type("rn");
    awaitOffered("Bow bent.", "Bow worn.");
  }

  @Test
  void aSelectionDoesNotSwallowWhatArrivesBeforeIt() {
    select("/notes", 11, 16);
    arrive(11, 0, "Crack at frame 7. ", "Crack");
    type("Keel");
    eventually(() -> assertThat(stored("/notes")).contains("Keel", "Crack at frame 7."));
  }

  @Test
  void aLineThatArrivesBeforeTheFirstKeyIsNotTypedInto() {
    select("/port", 0, 0);
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Bergen"));
    ship.meet();
    browser.awaitText(".form", "Meanwhile: Bergen");
    type("Oslo");
    awaitOffered("\"Bergen\"", "\"Oslo\"");
  }

  @Test
  void aSignOffThatArrivesLocksTheFormOnlyOnceTheFieldIsLeft() {
    select("/notes", 21, 21);
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.meet();
    browser.awaitText(".sign-off", "Signed off");
    type(" Weld cracked.");
    eventually(() -> assertThat(stored("/notes")).endsWith("dry. Weld cracked."));
    browser.awaitText(".sign-off", "Amended since");
    leaveField();
    eventually(() -> assertThat(browser.field("/notes").isEnabled()).isFalse());
  }

  @Test
  void equalLettersThatArriveAtTheCaretAreNotTypedInto() {
    // With no space between them, both are in one sentence, whichever comes first.
    select("/notes", 21, 21);
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 21, 0, "Frame 12."));
    type("Frame");
    eventually(() -> assertThat(stored("/notes")).endsWith("dry.Frame"));
    ship.meet();
    browser.awaitText("[name='/notes'] + small", "Frame 12.");
    assertThat(value(browser.field("/notes"))).endsWith("dry.Frame");
    type(" 47.");
    eventually(() -> assertThat(stored("/notes")).contains("Frame 12.", "Frame 47.").hasSize(39));
  }

  @Test
  void whatAFieldHeldBackIsNotSignedUntilItHasShown() {
    ship.shipmate.space(Ship.SPACE).appointApprover("tablet-1");
    select("/notes", 21, 21);
    arrive(0, 21, "", "Meanwhile: (erased)");
    browser.press("Sign off");
    browser.awaitText("dialog", "A shipmate changed the field");
    browser.press("Close");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEmpty());
    browser.press("Sign off");
    browser.press("Sign this version");
    browser.awaitText(".sign-off", "Signed off");
  }

  @Test
  void notesThatAreSetToNullMeanwhileAreOfferedWhole() {
    select("/notes", 21, 21);
    type(" Crack at frame");
    eventually(() -> assertThat(stored("/notes")).endsWith("frame"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/notes", JsonNull.INSTANCE));
    ship.meet();
    browser.find(".disputed");
    type(" 7.");
    awaitOffered("Bow sound. Stern dry. Crack at frame 7.");
  }

  @Test
  void notesThatTheReportLacksAreNotTypedIntoAShipmates() {
    ship.theirs(SURVEY).edit(edit -> edit.remove("/notes"));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/notes"))).isEmpty());
    select("/notes", 0, 0);
    overwrite("/notes", "Ste");
    type("Bow");
    assertThat(value(browser.field("/notes"))).isEqualTo("Bow");
    awaitOffered("\"Ste\"", "\"Bow\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/port", "/title"})
  void theTapThatLeavesAHeldFieldLandsWhereItWasAimed(String pointer) {
    // However slowly the press goes, it is a short one.
    browser.driver.executeScript(
        "const real = setTimeout; setTimeout = (task, ms) => real(task, ms === 1000 ? 60000 : ms)");
    select(pointer, 0, 0);
    overwrite(pointer, "Bergen, floating dock number 2. ".repeat(8));
    new Actions(browser.driver).click(browser.find(".choice label.defect")).perform();
    eventually(() -> assertThat(ship.ours(SURVEY).get("/hull/plating")).isPresent());
    assertThat(stored("/hull/plating")).isEqualTo("defect");
    eventually(() -> assertThat(value(browser.field(pointer))).startsWith("Bergen"));
  }

  @Test
  void anUndoDoesNotPutAShipmatesLineUnderTheCaret() {
    select("/port", 0, 0);
    type("Osl");
    eventually(() -> assertThat(ship.ours(SURVEY).read().toString()).contains("Osl"));
    overwrite("/port", "Bergen");
    browser.field("/port").sendKeys(Keys.chord(Keys.CONTROL, "z"));
    browser.awaitText(".unsent-list", "Nothing was undone");
    type("o");
    awaitOffered("\"Bergen\"", "\"Oslo\"");
  }

  @Test
  void aDateThatArrivesBeforeTheFirstKeyIsNotTypedInto() {
    browser.driver.executeScript("arguments[0].focus()", browser.field("/date"));
    overwrite("/date", "2027-06-21");
    type("" + Keys.END + Keys.BACK_SPACE + "9" + Keys.ENTER);
    awaitOffered("2027-06-21", "2027-01-09");
  }

  @Test
  void whatARemovedFindingHeldBackIsNotSignedUntilItHasShown() {
    ship.shipmate.space(Ship.SPACE).appointApprover("tablet-1");
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Bergen"));
    ship.meet();
    browser.awaitText(".page > button.primary", "Sign off");
    select("/findings/1/text", 0, 0);
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/1"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    ship.meet();
    browser.awaitText(".unsent-list", "has been removed");
    WebElement signer = browser.find(".page > button.primary");
    new Actions(browser.driver).clickAndHold(signer).perform();
    eventually(() -> assertThat(value(browser.field("/port"))).isEqualTo("Oslo"));
    new Actions(browser.driver).release(signer).perform();
    browser.awaitText("dialog", "The report has just changed");
  }

  @Test
  void unsentTypingBesideAnArrivalStaysInItsFieldAndInTheCopy() {
    select("/findings/1/text", 12, 12);
    ship.theirs(SURVEY).edit(edit -> edit.splice("/findings/1/text", 8, 0, "aft "));
    ship.meet();
    browser.awaitText(".form", "Meanwhile");
    ship.stop();
    type(" at frame 7");
    browser.awaitText(".unsent-list", "This browser keeps them");
    browser.press("Remove finding");
    eventually(
        () ->
            assertThat(value(browser.field("/findings/0/text")))
                .isEqualTo("Cracked weld at frame 7"));
    browser.field("/findings/0/text").sendKeys("!");
    browser.press("Save a copy");
    eventually(
        () ->
            assertThat(downloads.resolve("survey.json"))
                .content()
                .contains("Cracked weld at frame 7!"));
    ship.serve();
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).conflicts())
                .flatMap(conflict -> conflict.values())
                .map(outcome -> outcome.value().getAsString())
                .contains(
                    "Cracked aft weld",
                    "Cracked weld at frame 7!",
                    "Cracked aft weld at frame 7!"));
  }

  private void disputeTheBow() {
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", 4, 5, "worn"));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 4, 5, "bent"));
    ship.meet();
    browser.awaitText("[name='/notes'] + small", "To decide");
  }

  @Test
  void aCaretThatIsPutInADisputedTextStaysByItsLetter() {
    disputeTheBow();
    // A tap gives the focus first, and then sets the selection by what was under the finger.
    browser.driver.executeScript(
        """
        const [notes] = arguments, at = notes.value.indexOf('Stern');
        notes.focus();
        notes.setSelectionRange(at, at + 5);""",
        browser.field("/notes"));
    type("Keel");
    eventually(() -> assertThat(stored("/notes")).matches("Bow (worn|bent)\\. Keel dry\\."));
  }

  @Test
  void theCaretInASignedReportLeavesUndoLocked() {
    typeAndAwait();
    ship.meet();
    signElsewhere();
    assertThat(browser.field("/notes").isEnabled()).isTrue();
    assertThat(browser.find("[aria-label=Undo]").isEnabled()).isFalse();
  }

  @Test
  void goingBackIsLockedByASignOffThatArrivesWhileItIsOffered() {
    typeAndAwait();
    ship.meet();
    browser.press("History");
    browser.tap(".history li:last-child button");
    browser.awaitText("dialog", "Go back to this version");
    signElsewhere();
    browser.driver.executeScript("confirm = (question) => void (window.asked = question)");
    browser.press("Go back to this version");
    assertThat(browser.driver.executeScript("return window.asked")).asString().contains("Amend");

    browser.press("History");
    browser.tap(".history li:last-child button");
    browser.awaitText("dialog", "All changes");
    assertThat(browser.find("dialog").getText()).doesNotContain("Go back");
    assertThat(stored("/notes")).endsWith("!");
  }

  private void signElsewhere() {
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.meet();
    browser.awaitText(".sign-off", "Signed off");
  }

  private void overwrite(String pointer, String value) {
    ship.theirs(SURVEY).edit(edit -> edit.set(pointer, value));
    ship.meet();
    browser.awaitText(".form", "Meanwhile: " + value.substring(0, 3));
  }

  private void arrive(int at, int erased, String inserted, String shown) {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", at, erased, inserted));
    ship.meet();
    browser.awaitText("[name='/notes'] + small", shown);
  }

  private void awaitOffered(String... wordings) {
    String path = "/v1/spaces/aurora/documents/" + SURVEY;
    eventually(
        () ->
            assertThat(ship.caller().ok("GET", path, "").get("conflicts").toString())
                .contains(wordings));
  }
}
