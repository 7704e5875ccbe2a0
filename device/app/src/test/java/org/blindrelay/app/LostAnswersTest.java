package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.blindrelay.client.Conflict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Undos and choices that the page must send again, not knowing whether they were made. */
@Tag("slow")
class LostAnswersTest extends OpenSurvey {
  @Test
  void anUndoWhoseAnswerWasLostCanBeRedone() {
    typeAndAwait();
    loseTheNextAnswerTo("/undo");
    browser.press("Undo");
    eventually(() -> assertThat(stored("/notes")).doesNotContain("!"));
    browser.press("Redo");
    eventually(() -> assertThat(stored("/notes")).endsWith("!"));
  }

  @Test
  void aChoiceWhoseAnswerWasLostIsStillTheLatestStep() {
    disagree();
    String shown = stored("/vessel");
    loseTheNextAnswerTo("/resolve");
    browser.tap(".option:last-child");
    eventually(() -> assertThat(stored("/vessel")).isNotEqualTo(shown));
    browser.press("Undo");
    browser.awaitText(".unsent-list", "where there was a conflict");
    assertThat(stored("/vessel")).isNotEqualTo(shown);
    assertThat(browser.driver.getPageSource()).doesNotContain("Your choice was not made");
  }

  @Test
  void aChoiceThatAShipmateForestalledWhileTheAppWasDownIsNamed() {
    Conflict conflict = disagree();
    ship.stop();
    browser.tap(".option:last-child");
    browser.awaitText(".unsent-warning", "This browser keeps");
    ship.theirs(SURVEY).resolve(conflict.id(), 0);
    ship.meet();
    ship.serve();
    browser.awaitText(".unsent-list", "Your choice was not made");
    assertThat(
            browser.driver.executeScript(
                "return dispatchEvent(new Event('beforeunload', {cancelable: true}))"))
        .as("whether the tab would close without asking")
        .isEqualTo(false);
    browser.inAnotherWindow(
        () -> {
          openTheApp();
          browser.awaitText(".unsent-list", "Another tab");
        });
  }

  private Conflict disagree() {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Australis"));
    ship.meet();
    browser.find(".disputed");
    return ship.theirs(SURVEY).conflicts().get(0);
  }

  private static void loseTheNextAnswerTo(String call) {
    browser.driver.executeScript(
        """
        const [real, call] = [fetch, arguments[0]];
        fetch = async (target, options) => {
          const answer = await real(target, options);
          if (!target.endsWith(call)) return answer;
          fetch = real;
          throw new TypeError('The answer was lost.');
        };""",
        call);
  }
}
