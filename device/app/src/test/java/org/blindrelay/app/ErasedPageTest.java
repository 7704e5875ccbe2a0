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
    assertThat(browser.find(".unsent-list").getText())
        .doesNotContain("Annual survey", "another name", "Try again");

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

  // page-11
  @Test
  void aRemarkAboutAReportThatWasLeftGoesWithIt() {
    browser.field("/findings/0/text").click();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.meet();
    browser.awaitText(".unsent-list", "Annual survey");
    browser.press("New report");
    browser.awaitText(".list", "Untitled report");
    erase();
    eventually(() -> assertThat(browser.driver.getPageSource()).doesNotContain("Annual survey"));
  }

  // page-11
  @Test
  void anotherTabForgetsTheTitleOfThisOnesDraft() {
    browser.driver.executeScript(
        "const real = fetch; fetch = (url, ...rest) =>"
            + " String(url).includes('/edits') ? new Promise(() => {}) : real(url, ...rest)");
    browser.field("/notes").sendKeys("#");
    browser.awaitText(".unsent-list", "This browser keeps them");
    browser.inAnotherWindow(
        () -> {
          openTheApp();
          browser.tap(".list .segments label:nth-child(2)");
          browser.awaitText(".row", "Storing");
          erase();
          eventually(() -> assertThat(browser.find(".rows").getText()).startsWith("survey"));
          assertThat(browser.driver.getPageSource()).doesNotContain("Annual survey");
        });
  }

  private void erase() {
    Erasures erasures = ship.shipmate.space(Ship.SPACE).erasures();
    List<String> names = List.of(SURVEY);
    erasures.confirm(
        names, erasures.plan(names).code(), ship.shipmate.organization().exportRecoveryKey(), null);
    ship.meet();
  }
}
