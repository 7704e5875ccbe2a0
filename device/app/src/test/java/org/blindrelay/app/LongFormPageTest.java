package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

@Tag("slow")
class LongFormPageTest extends OpenSurvey {
  private Form form;

  static String example() throws IOException {
    return Files.readString(
        Path.of(System.getProperty("blindrelay.root"), "example/forms/tanker-survey.json"));
  }

  @BeforeEach
  void useTheTankerSurvey() throws IOException {
    form = Form.parse(example());
    office().forms().publish(form);
    office().forms().publish(Form.parse(example().replace("Tanker survey", "A later version")));
    ship.theirs(SURVEY)
        .put("{\"$form\": \"" + form.id() + "\", \"vessel\": \"A\", \"date\": \"2027-01-05\"}");
    ship.meet();
    browser.awaitText(".guide", "2 of 543 answered");
  }

  @Test
  void anInspectorIsLedFromQuestionToQuestionAndSkippedOnesVanish() {
    browser.tap("[aria-label='Type of ship'] label:has([value=gas])");
    browser.awaitText(".guide", "3 of 579 answered");
    browser.press("Contents");
    assertThat(browser.find(".contents").getText())
        .contains("12. Gas cargo plant")
        .doesNotContain("Inert gas");
    browser.screenshot("survey-contents");

    browser.press("Next unanswered");
    answer("/certificates/q1", "yes");
    assertThat(browser.driver.findElements(By.name("/vessel"))).isEmpty();
    answer("/certificates/q2", "no");
    browser.field("/certificates/q2/finding/text").sendKeys("Expired");
    browser.awaitText(".guide", "4 of 579 answered");
    browser.screenshot("survey-finding");
    browser.press("Next unanswered");
    assertThat(focusedPlace()).isEqualTo("/certificates/q3/answer");
    eventually(() -> assertThat(stored("/certificates/q2/finding/text")).isEqualTo("Expired"));

    answer("/certificates/q2", "yes");
    browser.tap("[data-place='/certificates/q2/finding'] .clear");
    browser.driver.switchTo().alert().accept();
    eventually(() -> assertThat(browser.find(".pages").getText()).doesNotContain("What is wrong"));
    browser.awaitText(".guide", "5 of 579 answered");
  }

  @Test
  void timesAndTicksAreStoredAndMergeAndTurningThePageLosesNone() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/operations", json("[\"loading\", \"repairs\"]")));
    browser.tap("[name='/operations'][value=loading]");
    browser.field("/boarded").sendKeys("0930");
    browser.press("Next: 1. Certificates");
    eventually(() -> assertThat(stored("/boarded")).isEqualTo("09:30"));
    ship.meet();

    browser.press("Back: Particulars");
    browser.find("[name='/operations'][value=repairs]:checked");
    browser.screenshot("survey-particulars");
    browser.tap("[name='/operations'][value=loading]:checked");
    eventually(
        () -> assertThat(ship.ours(SURVEY).get("/operations")).contains(json("[\"repairs\"]")));
    browser.field("/boarded").sendKeys("7");
    browser.field("/vessel").click();
    browser.awaitText("body", "that was no time. It is still 09:30.");
  }

  @Test
  void theContentsShowProblemsElsewhereAndPaperHasEverySectionThatApplies() {
    ship.theirs(SURVEY)
        .edit(
            edit ->
                edit.set(
                    "/drills", json("{\"q36\": {\"answer\": \"maybe\", \"comment\": \"Late\"}}")));
    ship.meet();
    browser.awaitText(".guide", "1 problem");
    browser.press("Contents");
    browser.awaitText(".contents li:nth-last-child(2)", "1 problem");

    assertThat(
            (String)
                browser.driver.executeScript(
                    "dispatchEvent(new Event('beforeprint'));"
                        + "const text = document.querySelector('.printout').textContent;"
                        + "dispatchEvent(new Event('afterprint')); return text"))
        .containsSubsequence("Vessel", "1.1 Is the", "17.36 Does", "Late", "Photos")
        .doesNotContain("Inert gas", "Next unanswered");
    assertThat(browser.driver.findElements(By.cssSelector(".checklist"))).isEmpty();
  }

  @Test
  void whatARuleMayNeedShowsAndCountsAndAClearedSectionsPhotosGo() {
    String more =
        """
        "anyOf": [{"required": ["why"]}, {"required": ["inspector"]}],
        "properties": {
          "note": {"type": "string"},
          "why": {"type": "string", "x-conditional": true},
          "extra": {"type": "object", "title": "Extra", "x-conditional": true, "required": ["deep"],
            "properties": {
              "photos": {"type": "array", "x-widget": "photos"},
              "deep": {"type": "object", "properties": {
                "q": {"type": "object", "properties": {"a": {"type": "string"}}}}}}},
          "vessel":""";
    Form other = Form.parse(form.schema().replace("\"properties\":{\"vessel\":", more));
    office().forms().publish(other);
    ship.theirs(SURVEY).attach("crack.bin", new byte[9]);
    ship.theirs(SURVEY)
        .edit(
            edit -> {
              edit.set("/$form", other.id());
              edit.set("/extra", json("{\"photos\": [\"crack.bin\"]}"));
            });
    ship.meet();

    browser.awaitText(".guide", "3 of 617 answered · 1 problem");
    browser.field("/why");
    browser.press("Next: Extra");
    browser.tap(".clear");
    browser.driver.switchTo().alert().accept();
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).isEmpty());
  }

  @Test
  void aNewSurveyIsStoredAtOnce() {
    browser.press("New report");
    browser.press("A later version");
    browser.awaitText(".guide", "2 of 544 answered");
    eventually(() -> assertThat(ship.tablet.space(Ship.SPACE).documents()).hasSize(2));
  }

  private static JsonElement json(String text) {
    return JsonParser.parseString(text);
  }

  private void answer(String question, String value) {
    By label =
        By.cssSelector("[data-place='%s/answer'] label:has([value=%s])".formatted(question, value));
    eventually(
        () ->
            browser.driver.executeScript(
                "arguments[0].scrollIntoView({block: 'center'})",
                browser.driver.findElement(label)));
    eventually(() -> browser.driver.findElement(label).click());
  }

  private static Object focusedPlace() {
    return browser.driver.executeScript(
        "return document.activeElement.closest('[data-place]').dataset.place");
  }

  private Space office() {
    return ship.shipmate.space(Ship.SPACE);
  }
}
