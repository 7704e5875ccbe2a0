package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Small things in the page that once answered wrongly, or left the user stuck. */
@Tag("slow")
class DeadEndsTest extends OpenSurvey {
  @Test
  void aSearchFindsWhatShowsAndNoIds() {
    ship.ours("report-2027-01-05-5a1c09d2-77e0")
        .put("{\"title\": \"Third\", \"findings\": [{\"id\": \"5b\", \"location\": \"Tank 3\"}]}");
    ship.ours("tank-log").put("{\"depth\": 5}");
    browser.find("[type=search]").sendKeys("tank");
    browser.awaitText(".list", "2 reports");
    browser.find("[type=search]").sendKeys(" 5");
    browser.awaitText(".list", "1 report.");
    assertThat(browser.find(".rows").getText()).contains("tank-log");
  }

  @Test
  void aDeletionThatNeedsADecisionIsListedAndNamedByItsTitle() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", "Bergen"));
    ship.ours(SURVEY).delete();
    ship.meet();
    browser.awaitText(".list", "Deleted while being edited: “Annual survey”; see Deleted.");
    choose("To decide");
    browser.awaitText(".rows", "Needs a decision");
  }

  @Test
  void anErasedSpaceIsToldOfAndWorksWhenItReturns() {
    ship.shipmate.space(Ship.SPACE).withoutSync().remove(List.of("tablet-1"), false);
    ship.meet();
    ship.tablet.space(Ship.SPACE).erase(true);
    browser.awaitText(".unsent-warning", "“aurora” is no longer on this device");
    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();
    browser.awaitText(".rows", "Annual survey");
    assertThat(browser.find("body").getText()).doesNotContain("no longer on this device");
  }

  @Test
  void deletingTwiceRaisesNoAlarmAndOneRestoringIsEnough() {
    ship.stop();
    ship.theirs(SURVEY).delete();
    ship.meet();
    for (int i = 0; i < 2; i++) {
      eventually(
          () -> {
            browser.press("Delete report");
            browser.driver.switchTo().alert().accept();
          });
    }
    ship.serve();
    browser.awaitText(".report-notes", "This report is deleted");
    assertThat(browser.driver.findElements(By.cssSelector(".unsent-warning"))).isEmpty();
    browser.press("Restore report");
    typeAndAwait();
  }

  @Test
  void removingAPhotoThatHasJustGoneLocksNothing() {
    ship.theirs(SURVEY).attach("old.raw", new byte[1]);
    ship.meet();
    browser.press("old.raw");
    ship.theirs(SURVEY).edit(edit -> edit.detach("old.raw"));
    ship.meet();
    eventually(() -> assertThat(browser.driver.findElements(By.cssSelector(".photo"))).isEmpty());
    eventually(
        () -> {
          browser.press("Remove from report");
          assertThat(browser.driver.findElements(By.cssSelector("dialog[open]"))).isEmpty();
        });
    typeAndAwait();
  }

  @Test
  void aPhotoThatIsRemovedWhileTheAppIsDownGoesAtOnce() {
    ship.theirs(SURVEY).attach("old.raw", new byte[1]);
    ship.meet();
    browser.press("old.raw");
    ship.stop();
    eventually(
        () -> {
          browser.press("Remove from report");
          assertThat(browser.driver.findElements(By.cssSelector("dialog[open]"))).isEmpty();
        });
    assertThat(browser.driver.findElements(By.cssSelector(".photo"))).isEmpty();
    ship.serve();
    typeAndAwait();
    assertThat(ship.ours(SURVEY).attachments()).isEmpty();
  }

  @Test
  void aFindingThatGoesWhileItIsTypedInIsToldOf() {
    browser.field("/findings/1/text").sendKeys(" at frame 12");
    eventually(() -> assertThat(stored("/findings/1/text")).endsWith("12"));
    ship.meet();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/1"));
    ship.meet();
    browser.awaitText(".unsent-warning", "The finding that you were typing in has been removed");
  }

  @Test
  void whileTheAppIsDownNoListPassesForAnother() {
    ship.ours("second").put("{\"title\": \"Keel check\"}");
    browser.awaitText(".rows", "Keel check");
    ship.stop();
    browser.press("Keel check");
    browser.awaitText(".report-notes", "once the app is running again");
    choose("Deleted");
    eventually(() -> assertThat(browser.driver.findElements(By.cssSelector(".row"))).isEmpty());
    ship.serve();
    eventually(() -> assertThat(value(browser.field("/title"))).isEqualTo("Keel check"));
  }

  @Test
  void aTypedDateIsOneStepAndNoHalfOfItIsStored() {
    browser.driver.executeScript("performance.now = () => 0"); // However slowly keys come.
    retypeDate("2028-11-11");
    eventually(() -> assertThat(stored("/date")).isEqualTo("2028-11-11"));
    Document survey = ship.ours(SURVEY);
    assertThat(survey.history())
        .allMatch(each -> survey.readAt(List.of(each.id())).toString().contains("\"date\":\"202"));
    browser.press("Undo");
    eventually(() -> assertThat(value(browser.field("/date"))).isEqualTo("2027-01-05"));
  }

  @Test
  void aKeyJustAfterAnUndoGoesIntoTheTextThatReturns() {
    browser.driver.executeScript("performance.now = () => 0");
    WebElement vessel = browser.field("/vessel");
    vessel.sendKeys(" II");
    eventually(() -> assertThat(stored("/vessel")).isEqualTo("MV Aurora II"));
    // However slow the machine is, the page goes on waiting for the undo.
    browser.driver.executeScript(
        "const real = setTimeout; setTimeout = (task, ms) => real(task, ms === 2000 ? 60000 : ms)");
    ship.pause();
    vessel.sendKeys(Keys.chord(Keys.CONTROL, "z"), " 4", Keys.BACK_SPACE, "3");
    ship.resume();
    eventually(() -> assertThat(stored("/vessel")).isEqualTo("MV Aurora 3"));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void valuesThatNoFieldCanShowAreShownAsTheyAre() {
    ship.theirs(SURVEY)
        .edit(
            edit -> {
              edit.set("/date", "5 January");
              edit.set("/findings/0/action", "Repair before sailing");
            });
    ship.meet();
    browser.awaitText("article.finding", "Repair before sailing");
    assertThat(value(browser.field("/date"))).isEqualTo("5 January");
    ship.theirs(SURVEY).put("{\"date\": 45296.0}");
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/date"))).isEqualTo("45296.0"));
  }

  @Test
  void aTitleWithLoneSignsFindsItsReport() {
    ship.ours("second").put("{\"title\": \"Keel - hull & safety\"}");
    browser.find("[type=search]").sendKeys("nothing");
    eventually(() -> assertThat(browser.find("nav.list").getText()).doesNotContain("Keel"));
    browser.find("[type=search]").sendKeys(Keys.chord(Keys.CONTROL, "a"), "- hull & safety");
    browser.awaitText("button.row", "Keel");
  }

  @Test
  void aRedoOutlastsALookAtAnotherReport() {
    ship.ours("second").put("{\"title\": \"Keel check\"}");
    browser.rate("Shell plating", "defect");
    browser.press("Undo");
    eventually(() -> assertThat(ship.ours(SURVEY).canRedo()).isTrue());
    awaitStored();
    open("Keel check");
    open("Annual survey");
    browser.press("Redo");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("defect"));
  }

  @Test
  void workingOfflineOutlastsARestart() {
    for (boolean online : List.of(false, true)) {
      ship.caller().ok("PUT", "/v1/online", "{'online': " + online + "}");
      ship.stop();
      ship.app = new App(ship.tablet, ship.folder, App.Options.defaults());
      assertThat(ship.app.sync().state().phase() != SyncState.Phase.OFFLINE).isEqualTo(online);
    }
  }

  private static void open(String title) {
    eventually(
        () -> {
          browser.press(title);
          assertThat(value(browser.field("/title"))).isEqualTo(title);
        });
  }

  private static void choose(String filter) {
    browser.driver.findElement(By.xpath("//label[span='" + filter + "']/input")).click();
  }
}
