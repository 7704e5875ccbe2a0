package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;

/** The survey is open in two tabs of one tablet. Each test starts in the second. */
@Tag("slow")
class TwoTabsTest extends OpenSurvey {
  private String first;

  @BeforeEach
  void openASecondTab() {
    first = browser.driver.getWindowHandle();
    browser.driver.switchTo().newWindow(WindowType.WINDOW);
    openTheApp();
    browser.press("Annual survey");
    browser.field("/notes");
  }

  @AfterEach
  void closeTheSecondTab() {
    for (String tab : browser.driver.getWindowHandles()) {
      if (!tab.equals(first)) {
        browser.driver.switchTo().window(tab).close();
      }
    }
    browser.driver.switchTo().window(first);
  }

  @Test
  void bothTextsStayWholeThoughTheyStartWithTheSameKey() {
    ship.stop();
    browser.field("/notes").sendKeys("Tank 1 is sound.");
    browser.driver.switchTo().window(first);
    browser.field("/notes").sendKeys("Tank 2 is cracked.");
    ship.serve();
    eventually(() -> assertThat(stored("/notes")).contains("1 is sound.", "2 is cracked."));
    assertThat(stored("/notes")).contains("Tank 1 is sound.", "Tank 2 is cracked.");
  }

  @Test
  void aTabThatTakesOverAnothersEditsWarnsOnce() {
    ship.stop();
    String second = browser.driver.getWindowHandle();
    browser.field("/notes").sendKeys("Tank 1 is sound.");
    browser.awaitText(".unsent-warning", "This browser keeps");
    browser.driver.switchTo().window(first);
    browser.field("/notes").sendKeys("Tank 2 is cracked.");
    browser.awaitText(".unsent-warning", "This browser keeps");

    browser.driver.switchTo().window(second).close();
    browser.driver.switchTo().window(first);

    String takenOver = "return import('/js/drafts.js').then((m) => m.othersDrafts.size === 0)";
    eventually(() -> assertThat(browser.driver.executeScript(takenOver)).isEqualTo(true));
    browser.driver.executeScript("return new Promise((done) => setTimeout(done, 1000))");
    eventually(
        () ->
            assertThat(browser.driver.findElements(By.cssSelector(".unsent-warning"))).hasSize(1));
    ship.serve();
    eventually(() -> assertThat(stored("/notes")).contains("1 is sound.", "2 is cracked."));
  }

  @Test
  void oneTabTellsOfTheOthersUnsentWorkAndSendsItWhenThatCloses() throws IOException {
    String second = browser.driver.getWindowHandle();
    browser.driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = (target, options) =>
          target.includes('/attachments/') ? new Promise(() => {}) : real(target, options);""");
    addPhotos(List.of(Files.writeString(dir.resolve("keel.raw"), "Keel")));
    browser.awaitText(".unsent-warning", "This browser keeps");

    browser.driver.switchTo().window(first);
    browser.awaitText(".state", "Storing");
    browser.awaitText(".row .badges", "Storing");
    browser.awaitText(".sync", "storing");
    browser.driver.switchTo().window(second).close();
    browser.driver.switchTo().window(first);
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(1));
    awaitStored();
  }
}
