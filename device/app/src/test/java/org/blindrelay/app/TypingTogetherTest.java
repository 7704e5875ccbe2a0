package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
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

  private void select(String pointer, int from, int to) {
    browser.field(pointer).click();
    browser.driver.executeScript(
        "document.activeElement.setSelectionRange(...arguments)", from, to);
  }

  private void arrive(int at, int erased, String inserted, String shown) {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", at, erased, inserted));
    ship.meet();
    browser.awaitText("[name='/notes'] + small", shown);
  }

  private void type(String keys) {
    new Actions(browser.driver).sendKeys(keys).perform();
  }

  private void awaitOffered(String... wordings) {
    String path = "/v1/spaces/aurora/documents/" + SURVEY;
    eventually(
        () ->
            assertThat(ship.caller().ok("GET", path, "").get("conflicts").toString())
                .contains(wordings));
  }
}
