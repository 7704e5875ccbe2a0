package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Form;
import org.blindrelay.client.Review;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

/** What was typed, offered or refused shows where the user is looking. */
@Tag("slow")
class NothingVanishesPageTest extends OpenSurvey {
  private static final String FINDING = "/certificates/q1/finding";

  private static JsonObject json(String text) {
    return Json.parseObject(text.replace('\'', '"'));
  }

  private void useForm(String name, String members) throws IOException {
    Path file = Path.of(System.getProperty("blindrelay.root"), "example/forms", name + ".json");
    Form form = Form.parse(Files.readString(file));
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    ship.theirs(SURVEY).put(json("{'$form':'" + form.id() + "'," + members + "}"));
    ship.meet();
  }

  /** As a finger does: whatever is on top at that point gets it. */
  private static void tapPlaceOf(String css) {
    List<?> point =
        (List<?>)
            browser.driver.executeScript(
                """
                arguments[0].scrollIntoView({ block: 'center' });
                const { x, y, width, height } = arguments[0].getBoundingClientRect();
                return [x + width / 2, y + height / 2];""",
                browser.find(css));
    new Actions(browser.driver)
        .moveToLocation(((Number) point.get(0)).intValue(), ((Number) point.get(1)).intValue())
        .click()
        .perform();
  }

  @Test
  void aMistypedDateIsNamedAlsoWhenTheNextTapOpensAnotherReport() {
    ship.theirs("other").put("{\"title\": \"Docking\", \"date\": \"2026-01-01\"}");
    ship.meet();
    browser.awaitText(".list", "Docking");
    retypeDate("25.03.2027");

    tapPlaceOf(".list .row:last-child");

    eventually(() -> assertThat(value(browser.field("/title"))).isEqualTo("Docking"));
    browser.awaitText(".unsent-list", "“Annual survey”: Date is unchanged");
  }

  @Test
  void aClearedFindingComesBackWholeWithItsPhotos() throws IOException {
    useForm(
        "tanker-survey",
        "'certificates':{'q1':{'answer':'yes','finding':"
            + "{'text':'Rust.','severity':'major','evidence':['rust.jpg']}}}");
    ship.theirs(SURVEY).attach("rust.jpg", new byte[] {1});
    ship.meet();
    browser.press("Next: 1. Certificates");
    eventually(
        () ->
            assertThat(browser.driver.findElements(By.cssSelector(".item-photo img"))).hasSize(1));
    tapPlaceOf("[data-place='" + FINDING + "'] .clear");
    browser.driver.switchTo().alert().accept();
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).isEmpty());
    ship.theirs(SURVEY).attach("valve.jpg", new byte[] {2});
    ship.theirs(SURVEY)
        .edit(edit -> edit.insert(FINDING + "/evidence", 1, new JsonPrimitive("valve.jpg")));
    ship.meet();

    browser.press("rust.jpg, valve.jpg");

    eventually(
        () -> assertThat(ship.ours(SURVEY).attachments()).containsExactly("rust.jpg", "valve.jpg"));
    assertThat(ship.ours(SURVEY).get(FINDING))
        .contains(json("{'text':'Rust.','severity':'major','evidence':['rust.jpg','valve.jpg']}"));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void aCellOfATableTakesACommentWhoseLinkLeadsToItsRow() throws IOException {
    StringBuilder rows = new StringBuilder("{'id':'r0','point':'P0','measured':9}");
    for (int row = 1; row < 200; row++) {
      rows.append(",{'id':'r%d','point':'P%d','measured':9}".formatted(row, row));
    }
    useForm("thickness", "'readings':[" + rows + "]");
    browser.field("/readings/1/measured");
    browser.press("Comment on fields");

    tapPlaceOf("[role=cell]:has([name='/readings/1/measured']) .comments a");
    browser.find("[name=note]").sendKeys("Again");
    browser.press("Add comment");
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).review().read().notes())
                .extracting(Review.Note::pointer)
                .containsExactly("/readings/1/measured"));
    browser.awaitText(".review", "Again");
    browser.screenshot("table-commenting");

    ship.ours(SURVEY).review().comment(ship.ours(SURVEY).heads(), "/readings/150/point", "Where?");
    browser.press("Reading 151");
    browser.field("/readings/150/point");
  }

  @Test
  void nextUnansweredStraightAfterANoLeadsToItsFinding() throws IOException {
    useForm("tanker-survey", "'vessel':'A'");
    browser.press("Next: 1. Certificates");
    browser.driver.executeScript(
        """
        arguments[0].focus();
        arguments[0].click();
        [...document.querySelectorAll('.guide .step')].at(-1).click();""",
        browser.driver.findElement(
            By.cssSelector("[data-place='/certificates/q1/answer'] [value=no]")));
    browser.field(FINDING + "/text");
    eventually(
        () ->
            assertThat(browser.driver.switchTo().activeElement().getDomAttribute("name"))
                .isEqualTo(FINDING + "/text"));
  }

  @Test
  void theBrowsersOwnPrintSaysThatItLacksPictures() throws IOException {
    useForm("tanker-survey", "'hull':{'q2':{'finding':{'evidence':['rust.jpg']}}}");
    ship.theirs(SURVEY).attach("rust.jpg", new byte[] {1});
    ship.meet();
    browser.awaitText(".guide", "answered");
    eventually(
        () ->
            assertThat(
                    (String)
                        browser.driver.executeScript(
                            "dispatchEvent(new Event('beforeprint'));"
                                + "const text = document.querySelector('.printout').textContent;"
                                + "dispatchEvent(new Event('afterprint')); return text"))
                .contains("Some photos show only by name"));
  }

  @Test
  void aRefusedExportNamesItsReportByTitleOverTheList() {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "One"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "Other"));
    ship.meet();
    browser.press("Export list");
    browser.awaitText("dialog[open]", "“Annual survey” has a conflict");
  }
}
