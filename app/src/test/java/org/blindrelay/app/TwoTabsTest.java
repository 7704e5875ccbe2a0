package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.WindowType;

/** The survey is open in two tabs of one tablet. Each test starts in the second. */
class TwoTabsTest extends OpenSurvey {
  private String first;

  @BeforeEach
  void openASecondTab() {
    first = browser.driver.getWindowHandle();
    browser.driver.switchTo().newWindow(WindowType.TAB);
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
}
