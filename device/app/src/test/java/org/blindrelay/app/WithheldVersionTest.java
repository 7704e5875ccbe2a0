package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.blindrelay.client.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** While typing holds a version back, the page must still act on what that version says. */
@Tag("slow")
class WithheldVersionTest extends OpenSurvey {
  // mooring-3, mooring-6
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSignOffLocksUndoAndThePaperSaysThatItIsBehind(boolean isInDate) {
    typeAndAwait();
    ship.meet();
    if (isInDate) {
      browser.field("/date").sendKeys(Keys.BACK_SPACE);
    } else {
      browser.field("/findings/0/text").click();
    }
    Document theirs = ship.theirs(SURVEY);
    theirs.edit(edit -> edit.remove("/findings/0"));
    theirs.signOffs().sign(theirs.heads(), "");
    ship.meet();

    eventually(() -> assertThat(browser.find("[aria-label=Undo]").isEnabled()).isFalse());
    assertThat(
            (String)
                browser.driver.executeScript(
                    """
                    dispatchEvent(new Event('beforeprint'));
                    return document.querySelector('.printout .state').textContent"""))
        .contains("Not up to date");
  }

  // wharf-4
  @Test
  void aSignOffShowsDuringAHalfTypedDateButDoesNotVouchForTheScreen() {
    signOffDuringAHalfTypedDate();

    browser.awaitText(".sign-off", "Signed by admin");
    assertThat(browser.find(".sign-off").getText())
        .contains("may not be what was signed", "See what was signed");
    assertThat(value(browser.field("/notes"))).startsWith("Bow sound.");

    leaveField();
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo("Bow cracked."));
    assertThat(browser.find(".sign-off").getText()).doesNotContain("what was signed");
  }

  // porthole-1
  @Test
  void theWarningOutlastsTheApp() {
    signOffDuringAHalfTypedDate();
    browser.awaitText(".sign-off", "may not be what was signed");

    ship.stop();
    // The page ends any wait for an undo once it has dealt with a read, even one that failed.
    browser.driver.executeAsyncScript(
        """
        import('/js/editor.js').then(({ Editor }) => {
          Editor.prototype.endUndo = () => requestAnimationFrame(() => setTimeout(arguments[0]));
          document.activeElement.blur();
        })""");
    assertThat(browser.find(".sign-off").getText()).contains("may not be what was signed");
  }

  @Test
  void anAmendmentShowsAsOneBeforeTheDeviceHasIt() {
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.meet();
    browser.press("Amend report");
    ship.stop();
    browser.field("/notes").sendKeys(" Keel bent.");
    browser.awaitText(".sign-off", "edits that nobody has signed");
    ship.serve();
    eventually(() -> assertThat(stored("/notes")).endsWith("Keel bent."));
  }

  private void signOffDuringAHalfTypedDate() {
    browser.field("/date").sendKeys(Keys.BACK_SPACE);
    Document theirs = ship.theirs(SURVEY);
    theirs.edit(edit -> edit.set("/notes", "Bow cracked."));
    theirs.signOffs().sign(theirs.heads(), "");
    ship.meet();
  }
}
