package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A page that is reloaded while the browser still has a draft of its edits. */
@Tag("slow")
class ReloadTest extends OpenSurvey {
  /** The device makes each edit, but the page hears of it only after {@code answer()}. */
  private static final String DELAY_ANSWERS =
      """
      {
        const [real, answered] = [fetch, new Promise((resume) => (window.answer = resume))];
        fetch = async (target, options) => {
          const response = await real(target, options);
          if (String(options?.body).includes('"patch"')) await answered;
          return response;
        };
      }""";

  @Test
  void theFormTakesNoTypingUntilItIsCurrent() {
    browser.driver.executeScript(DELAY_ANSWERS);
    typeAndAwait();
    browser.awaitText(".unsent-warning", "This browser keeps");
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", edit.length("/notes"), 0, " Keel fair."));

    reloadWith(DELAY_ANSWERS);

    assertThat(value(browser.field("/notes"))).isEqualTo("Bow sound. Stern dry.!");
    assertThat(browser.field("/notes").isEnabled()).isFalse();
    browser.driver.executeScript("answer()");
    eventually(() -> assertThat(browser.field("/notes").isEnabled()).isTrue());
    typeAndAwait();
    assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry.! Keel fair.!");
  }

  @Test
  void storedPhotosShowWhileTheDraftWaits() {
    ship.ours(SURVEY).attach("bow.txt", new byte[1]);
    browser.find(".photo");
    browser.driver.executeScript(DELAY_ANSWERS);
    typeAndAwait();
    browser.awaitText(".unsent-warning", "This browser keeps");

    reloadWith(DELAY_ANSWERS);

    assertThat(browser.find(".form").getText()).contains("bow.txt");
    browser.driver.executeScript("answer()");
    awaitStored();
  }

  private static void reloadWith(String script) {
    Map<String, Object> added =
        browser.driver.executeCdpCommand(
            "Page.addScriptToEvaluateOnNewDocument", Map.of("source", script));
    browser.driver.navigate().refresh();
    browser.driver.executeCdpCommand("Page.removeScriptToEvaluateOnNewDocument", added);
  }
}
