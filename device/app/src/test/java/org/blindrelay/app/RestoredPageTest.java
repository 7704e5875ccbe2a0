package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The page on a tablet that was restored from a backup, and has not synced since. */
@Tag("slow")
class RestoredPageTest extends OpenSurvey {
  // cleat-1
  @Test
  void aNewReportIsStored() throws IOException {
    browser.driver.get("about:blank");
    ship.restore();
    ship.serve();
    openTheApp();
    browser.find("body.following");

    browser.press("New report");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEmpty());
    browser.field("/notes").sendKeys("Keel dented.");

    eventually(
        () ->
            assertThat(ship.tablet.space(Ship.SPACE).documents())
                .filteredOn(name -> ship.ours(name).json().contains("Keel dented."))
                .singleElement()
                .isNotEqualTo(SURVEY));
  }
}
