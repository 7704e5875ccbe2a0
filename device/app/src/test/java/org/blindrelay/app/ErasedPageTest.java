package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.util.List;
import org.blindrelay.client.Erasures;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The open report is erased. */
@Tag("slow")
class ErasedPageTest extends OpenSurvey {
  @Test
  void aDraftKeepsOnlyWhatWasNeverStored() {
    ship.stop();
    browser.field("/notes").sendKeys("#");
    browser.awaitText(".unsent-list", "This browser keeps them");
    erase();
    ship.serve();
    browser.awaitText(".report-notes", "erased for good");
    assertThat(browser.find(".unsent-list").getText()).doesNotContain("Annual survey");

    openTheApp();
    browser.awaitText(".unsent-list", "“survey”");
    browser.press("Save a copy");
    eventually(
        () ->
            assertThat(downloads.resolve("survey.json"))
                .content()
                .contains("#")
                .doesNotContain("Bow sound", "Worn anode", "Annual survey"));
  }

  @Test
  void editsThatTheErasureHadNotSeenAreNotBlamedOnARemoval() {
    typeAndAwait();
    erase();
    browser.awaitText(".report-notes", "erased for good");
    assertThat(browser.find("article.report").getText()).doesNotContain("removed", "restore");
  }

  // mooring-4
  @Test
  void aHalfTypedDateDoesNotKeepItOnTheScreen() {
    browser.field("/date").sendKeys(Keys.BACK_SPACE);
    erase();
    browser.awaitText(".report-notes", "erased for good");
  }

  @Test
  void anOpenSheetGoesWithItsReport() {
    browser.press("History");
    browser.awaitText("dialog", "Created the report");
    erase();
    eventually(() -> assertThat(browser.driver.findElements(By.tagName("dialog"))).isEmpty());
  }

  private void erase() {
    Erasures erasures = ship.shipmate.space(Ship.SPACE).erasures();
    List<String> names = List.of(SURVEY);
    erasures.confirm(
        names, erasures.plan(names).code(), ship.shipmate.organization().exportRecoveryKey(), null);
    ship.meet();
  }
}
