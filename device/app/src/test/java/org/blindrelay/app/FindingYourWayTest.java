package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;

/** The page shows what a decision rests on, keeps the user's place, and leaves no dead button. */
@Tag("slow")
class FindingYourWayTest extends OpenSurvey {
  // screen-25
  @Test
  void heldEditsCanBeReadBeforeTheyAreRestored() {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.ours("report-1").put("{\"title\": \"At sea\", \"notes\": \"Keel bent.\"}");
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Cygnus"));
    office().withoutSync().remove("tablet-1");
    office().add("tablet-1", Role.WRITER);
    ship.meet();
    browser.driver.get(ship.serveShipmate().folder().openingPage().toUri().toString());

    browser.press("Annual survey");
    browser.press("Read them");
    browser.awaitText("dialog", "It would need a decision on: Vessel");
    browser.press("Close");
    browser.press("Restore held edits");
    browser.driver.switchTo().alert().accept();
    browser.awaitText("dialog", "At sea: create");
    assertThat(browser.find("dialog").getText())
        .contains("Annual survey: ")
        .doesNotContain("report-1");
    browser.press("Close");

    browser.tap(".list .segments label:nth-child(8)");
    browser.press("report-1");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo("Keel bent."));
    assertThat(browser.field("/notes").isEnabled()).isFalse();
    assertThat(ship.theirs("report-1").exists()).isFalse();
    browser.screenshot("held-report");
  }

  @Test
  void aRefusedEditIsTriedAgainWhenItsReportChanges() {
    browser.driver.executeScript(
        """
        const real = fetch;
        window.lacks = true;
        fetch = (url, ...rest) => lacks && String(url).includes('/edits')
          ? Promise.resolve(Response.json({error: 'refused', message: 'no change'}, {status: 409}))
          : real(url, ...rest)""");
    browser.field("/notes").sendKeys("!");
    browser.awaitText(".unsent-list", "Try again");
    browser.driver.executeScript("lacks = false");
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    ship.meet();
    eventually(() -> assertThat(stored("/notes")).endsWith("!"));
  }

  @Test
  void aSignOffThatAnEditHasOvertakenLeadsBackToTheReport() {
    office().appointApprover("tablet-1");
    ship.meet();
    browser.press("Sign off");
    browser.awaitText("dialog", "Sign this version");
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    ship.meet();
    browser.press("Sign this version");
    browser.awaitText("dialog", "Read it again");
    // The first tap may count as the second of a double tap.
    eventually(
        () -> {
          browser.driver.findElements(By.cssSelector("dialog .primary")).forEach(WebElement::click);
          assertThat(browser.driver.findElements(By.tagName("dialog"))).isEmpty();
        });
    eventually(() -> assertThat(value(browser.field("/port"))).isEqualTo("Oslo"));
    browser.press("Sign off");
    browser.press("Sign this version");
    browser.awaitText(".sign-off", "Signed by tablet-1");
  }

  @Test
  void anIssuedFileIsNamedByTheTitleThatWasSigned() {
    Document theirs = ship.theirs(SURVEY);
    theirs.signOffs().sign(theirs.heads(), "");
    theirs.edit(edit -> edit.set("/title", "Unsigned title"));
    ship.meet();
    browser.awaitText(".sign-off", "Amended");
    browser.press("Issue");
    eventually(() -> assertThat(downloads.resolve("Annual survey.html")).exists());
  }

  @Test
  void openingALateHitInAnotherSpaceKeepsTheList() {
    Space other = ship.shipmate.createSpace("borealis");
    other.add("tablet-1", Role.WRITER);
    for (int i = 10; i < 70; i++) {
      other.document("tank-" + i).put("{\"title\": \"Tank " + i + "\"}");
    }
    ship.meet();
    browser.tap(".scope input");
    browser.press("Show more");
    browser.press("Tank 10");
    eventually(() -> assertThat(value(browser.field("/title"))).isEqualTo("Tank 10"));

    other.document("tank-69").edit(edit -> edit.set("/title", "Fore peak"));
    ship.meet();
    browser.awaitText(".rows", "Fore peak");
    assertThat(rows()).hasSize(61);
  }

  @Test
  void reportsOfOneDateAreListedAsTheyWereMade() {
    for (int i = 1; i <= 5; i++) {
      browser.driver.executeScript(
          "document.querySelector('.list .primary').dispatchEvent(new MouseEvent('click', {detail: 1, clientX: arguments[0] * 100}))",
          i);
      eventually(() -> assertThat(value(browser.field("/title"))).isEmpty());
      browser.field("/title").sendKeys("Tank " + i);
      browser.awaitText(".rows", "Tank " + i);
    }
    assertThat(browser.find(".rows").getText())
        .containsSubsequence("Tank 1", "Tank 2", "Tank 3", "Tank 4", "Tank 5");
  }

  @Test
  void aConflictFitsAPhone() {
    browser.resize(340, 740);
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Cygnus of the Northern Isles"));
    ship.ours(SURVEY)
        .edit(edit -> edit.splice("/notes", 4, 5, "cracked_near_frame_40_and_41_portside"));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 4, 5, "dented"));
    ship.ours(SURVEY).edit(edit -> edit.set("/hull/plating", "good"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    ship.ours(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/findings/0/severity", "major"));
    ship.meet();
    browser.find(".disputed");
    browser.screenshot("conflict-phone");
    for (int width = 320; width <= 440; width += 10) {
      browser.resize(width, 740);
      assertThat(
              (List<?>)
                  browser.driver.executeScript(
                      """
                return [...document.querySelectorAll('body *')]
                  .filter((each) => each.getBoundingClientRect().right > innerWidth + 1)
                  .map((each) => each.className)"""))
          .as("at " + width)
          .isEmpty();
    }
  }

  @Test
  void thePhotosAreStillCountedBesideAnEditThatIsNotKnownToBeSaved() {
    Object title =
        browser.driver.executeAsyncScript(
            """
            Promise.all([import('/js/api.js'), import('/js/status.js')]).then(async ([api, page]) => {
              const status = await api.call('GET', '/v1/status');
              Object.assign(status.attachments, { to_send: 3, total: 9 });
              status.sync.phase = 'syncing';
              const pill = page.syncStatus();
              pill.update({ ...status, unacked_changes: 1 });
              arguments[0](pill.element.textContent);
            })""");
    assertThat(title).isEqualTo("Syncing · 3 of 9 photos to send");
  }

  @Test
  void aListOfRefusedRowsSaysWhereItStops() throws IOException {
    browser.choose(
        "input.reports-csv",
        Files.writeString(dir.resolve("a.csv"), "title,port\n" + "Same,Oslo\n".repeat(1004)));
    browser.field("key").sendKeys("title\n");
    browser.awaitText("dialog", "And 3 more rows.");
  }

  private static List<WebElement> rows() {
    return browser.driver.findElements(By.cssSelector(".row"));
  }

  private Space office() {
    return ship.shipmate.space(Ship.SPACE);
  }
}
