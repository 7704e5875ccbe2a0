package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonObject;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.imageio.ImageIO;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.Review;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** From last year's tanker survey, through one return, to the customer's copy. */
@Tag("slow")
class ReviewPageTest extends OpenSurvey {
  private Form form;

  @BeforeEach
  void useAShortTankerSurvey() throws IOException {
    JsonObject schema = Json.parseObject(LongFormPageTest.example());
    List<String> kept =
        List.of("vessel", "ship_type", "date", "office_notes", "certificates", "hull");
    schema.getAsJsonObject("properties").keySet().retainAll(kept);
    schema.remove("allOf");
    form = Form.parse(schema.toString());
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    JsonObject value =
        answered(
            "{'$form':'"
                + form.id()
                + "','vessel':'MV Aurora','ship_type':'gas','date':'2026-01-05'}");
    value
        .getAsJsonObject("hull")
        .add(
            "q2",
            json(
                "{'answer':'no','finding':{'text':'Cracked weld','severity':'major','evidence':['weld.jpg']}}"));
    ByteArrayOutputStream picture = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(64, 48, BufferedImage.TYPE_INT_RGB), "jpg", picture);
    ship.theirs(SURVEY).put(value);
    ship.theirs(SURVEY)
        .attach("weld.jpg", new ByteArrayInputStream(new byte[100_000]), picture.toByteArray());
    ship.meet();
    browser.awaitText(".guide", "answered");
  }

  private static JsonObject json(String text) {
    return Json.parseObject(text.replace('\'', '"'));
  }

  private JsonObject answered(String particulars) {
    JsonObject value = json(particulars);
    for (Form.Field section : form.fields()) {
      if (section.kind() == Form.Kind.SECTION) {
        JsonObject answers = new JsonObject();
        section.fields().forEach(each -> answers.add(each.key(), json("{'answer':'yes'}")));
        value.add(section.key(), answers);
      }
    }
    return value;
  }

  @Test
  void anInspectorStartsFromTheLastReportSubmitsItAndFindsTheCommentThatReturnedIt() {
    browser.press("New from this report");
    browser.awaitText(".report", "Started from an earlier report");
    assertThat(value(browser.field("/vessel"))).isEqualTo("MV Aurora");
    browser.awaitText("[data-place='/office_notes']", "Internal");
    browser.press("Submit for review");
    browser.press("Submit it");
    browser.awaitText(".list", "Submitted");
    browser.awaitText(".review", "Submitted for review");

    ship.meet();
    String name = ship.tablet.space(Ship.SPACE).documents().get(0);
    Document theirs = ship.theirs(name);
    assertThat(theirs.attachments()).containsExactly("weld.jpg");
    theirs.review().comment(theirs.heads(), "/hull/q2/finding/text", "<b>How long?</b>");
    theirs.review().sendBack(theirs.heads(), "One point");
    ship.meet();

    browser.awaitText(".list .badge.returned", "Returned");
    browser.press("What is wrong");
    browser.awaitText("[data-place='/hull/q2/finding/text']", "admin: <b>How long?</b>");
    browser.screenshot("review-returned");
    browser.press("Reply");
    browser.find("[name=note]").sendKeys("40 mm");
    browser.press("Add comment");
    browser.awaitText("[data-place='/hull/q2/finding/text']", "tablet-1: 40 mm");
    browser.press("Submit for review");
    browser.press("Submit it");
    browser.awaitText(".review", "Submitted for review");
    assertThat(stored(name, "/hull/q2/finding/text")).isEqualTo("Cracked weld");
  }

  @Test
  void aDateThatCarriesIsKeptAndAnInspectorWhoDoesNotIsFilledIn() {
    Form next =
        Form.parse(
            json("{'$id':'%s','properties':{'inspector':{'type':'string'},%s}}"
                    .formatted(
                        form.name(), "'date':{'type':'string','format':'date','x-carry':true}"))
                .toString());
    ship.shipmate.space(Ship.SPACE).forms().publish(next);
    ship.theirs(SURVEY).put(json("{'$form':'" + next.id() + "','date':'1998-04-02'}"));
    ship.meet();
    browser.field("/inspector");

    browser.press("New from this report");
    browser.awaitText(".report", "Started from an earlier report");
    String name = ship.tablet.space(Ship.SPACE).documents().get(0);
    assertThat(stored(name, "/date")).isEqualTo("1998-04-02");
    assertThat(stored(name, "/inspector")).isEqualTo("tablet-1");
  }

  private String stored(String name, String pointer) {
    return ship.ours(name).get(pointer).orElseThrow().getAsString();
  }

  @Test
  void aReviewerCommentsOnATickWithoutTickingItReturnsSignsAndIssuesACopy() throws IOException {
    ship.shipmate.space(Ship.SPACE).appointApprover("tablet-1");
    ship.theirs(SURVEY).edit(edit -> edit.set("/office_notes", "A difficult owner"));
    ship.theirs(SURVEY).review().submit(ship.theirs(SURVEY).heads(), "Ready");
    ship.meet();
    browser.awaitText(".review", "Ready");
    browser.press("Contents");
    browser.press(form.fields().get(5).title());
    browser.press("Comment on fields");
    String onTheTick = "[data-place='/hull/q2/finding/closed'] .comments a";
    browser.driver.executeScript(
        "arguments[0].scrollIntoView({block: 'center'})", browser.find(onTheTick));
    browser.tap(onTheTick);
    browser.find("[name=note]").sendKeys("Is it?");
    browser.press("Add comment");
    browser.awaitText("[data-place='/hull/q2/finding/closed']", "Is it?");
    browser.screenshot("review-commenting");
    browser.press("Stop commenting");
    browser.tap(".reviewing button:last-child");
    browser.press("Return it");
    browser.awaitText(".review", "Returned by its reviewer");
    assertThat(ship.ours(SURVEY).get("/hull/q2/finding/closed")).isEmpty();

    browser.press("Sign off");
    browser.press("Sign this version");
    browser.press("Issue");
    browser.press("Save the originals");
    Path file = downloads.resolve("Tanker survey, MV Aurora, 2026-01-05.html");
    eventually(
        () ->
            assertThat(downloads.resolve("Tanker survey, MV Aurora, 2026-01-05, originals.zip"))
                .exists());
    eventually(() -> assertThat(file).exists());
    try (InputStream in = Files.newInputStream(file)) {
      assertThat(IssuedReport.verify(in, ship.shipmate.publicFile(gap -> {})).value().toString())
          .contains("Cracked weld")
          .doesNotContain("difficult");
    }
    assertThat(ship.ours(SURVEY).review().read().state()).isEqualTo(Review.State.NONE);
    browser.driver.get(file.toUri().toString());
    assertThat(browser.driver.findElement(By.tagName("h2")).getText()).isEqualTo("Findings");
    browser.screenshot("review-copy");
  }
}
