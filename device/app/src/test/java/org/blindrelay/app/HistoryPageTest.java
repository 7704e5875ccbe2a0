package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Looking back, and going back. */
@Tag("slow")
class HistoryPageTest extends OpenSurvey {
  @Test
  void historyNamesAuthorsAndBringsBackAVersion() {
    browser.field("/notes").sendKeys(" Wrong.");
    eventually(() -> assertThat(stored("/notes")).endsWith("Wrong."));
    browser.press("History");
    browser.awaitText(".history", "Notes: added “Wrong.”\ntablet-1");
    browser.screenshot("history");
    browser.press("Created the report");
    assertThat(value(browser.find(".sheet [name='/notes']"))).isEqualTo("Bow sound. Stern dry.");
    browser.screenshot("past-version");
    browser.press("Go back to this version");
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry."));
  }

  @Test
  void historySaysWhichFindingAndWhichValueChanged() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/findings/1/severity", "critical"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/findings/1/severity", "minor"));
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 17, 3, "wet"));
    ship.theirs(SURVEY).attach("keel.raw", new byte[1]);
    browser.field("/vessel").sendKeys(" II");
    eventually(() -> assertThat(stored("/vessel")).isEqualTo("MV Aurora II"));
    ship.meet();
    browser.press("History");
    browser.awaitText(".history", "Finding 2 (Cracked weld), severity: Major → Critical\nadmin");
    browser.awaitText(".history", "Finding 2 (Cracked weld), severity: Critical → Minor\nadmin");
    browser.awaitText(".history", "Removed Finding 1 (Worn anode)\nadmin");
    browser.awaitText(".history", "Notes: “dry.” → “wet.”\nadmin");
    browser.awaitText(".history", "Added photo keel.raw\nadmin");
    browser.awaitText(".history", "Vessel: MV Aurora → MV Aurora II\ntablet-1");
    browser.screenshot("history-values");
  }

  @Test
  void theTopRowAfterAMergeIsThePresentReport() {
    ship.theirs(SURVEY).edit(edit -> edit.insert("/findings", 2, finding("c", "Loose coupling")));
    browser.rate("Shell plating", "monitor");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("monitor"));
    ship.meet();
    browser.field("/findings/2/text");
    browser.press("History");
    browser.tap(".history button");
    browser.find(".sheet [name='/notes']");
    assertThat(browser.driver.findElements(By.cssSelector(".sheet .finding"))).hasSize(3);
    assertThat(browser.driver.findElements(By.cssSelector(".sheet .monitor :checked"))).hasSize(1);
    assertThat(browser.find(".sheet").getText()).doesNotContain("Go back");
  }

  @Test
  void goingBackLeavesAShipmatesEditOnItsOwnFinding() {
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/1"));
    ship.theirs(SURVEY).edit(edit -> edit.insert("/findings", 1, finding("c", "Oil leak")));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/findings/1/text"))).isEqualTo("Oil leak"));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/findings/1/text", 8, 0, " at coupling"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/findings/1/closed", true));

    browser.press("History");
    browser.press("Created the report");
    browser.press("Go back to this version");
    eventually(() -> assertThat(stored("/findings/1/text")).isEqualTo("Cracked weld"));
    ship.meet();
    assertThat(ship.ours(SURVEY).get("/findings/1").orElseThrow().toString())
        .isEqualTo("{\"id\":\"b\",\"severity\":\"major\",\"text\":\"Cracked weld\"}");
    browser.awaitText(".conflict", "Bring back: Oil leak at coupling · Minor · Rectified");
  }

  @Test
  void aLongHistoryIsPagedAndASpellOfTypingOpensIntoItsEdits() {
    for (int i = 0; i < 35; i++) {
      int hours = i;
      ship.theirs(SURVEY).edit(edit -> edit.set("/hours", hours));
    }
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Keel bent. "));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 11, ""));
    ship.meet();
    browser.press("History");
    browser.press("Typed in Notes");
    browser.press("List its 2 edits");
    browser.awaitText(".history", "Notes: removed “Keel bent.”");
    browser.press("Show earlier changes");
    String by = "\nadmin · .*\\d:\\d\\d.* by its clock\n";
    eventually(
        () ->
            assertThat(browser.find(".history").getText())
                .containsPattern("/hours: 0 → 1" + by + "/hours: 0" + by + "Created the report"));
  }

  @Test
  void goingBackRestoresPhotos() {
    ship.theirs(SURVEY).attach("bow.raw", new byte[1]);
    ship.theirs(SURVEY).edit(edit -> edit.detach("bow.raw"));
    ship.theirs(SURVEY).attach("keel.raw", new byte[1]);
    ship.meet();
    browser.press("History");
    browser.tap(".history li:nth-child(3) button");
    browser.find(".sheet [name='/notes']");
    browser.screenshot("past-photos");
    browser.press("Go back to this version");
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).containsExactly("bow.raw"));
    browser.press("Undo");
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).containsExactly("keel.raw"));
  }

  private static JsonElement finding(String id, String text) {
    return JsonParser.parseString("{id: '%s', text: '%s', severity: 'minor'}".formatted(id, text));
  }

  @Test
  void aVersionNamesItsDisputedPlaces() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Castor"));
    ship.meet();
    browser.find(".disputed");
    browser.press("History");
    browser.tap(".history button");
    browser.awaitText(".sheet", "a mix that nobody wrote: Vessel.");
  }

  // cleat-7
  @Test
  void anAmendmentSaysThatItMayBeAMix() {
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.meet();
    ship.theirs(SURVEY).edit(edit -> edit.splice("/findings/1/text", 0, 7, "Bent"));
    ship.ours(SURVEY).edit(edit -> edit.splice("/findings/1/text", 0, 7, "Rusty"));
    ship.ours(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    ship.meet();
    browser.press("See what was signed");
    browser.awaitText("dialog[open]", "Oslo");
    assertThat(browser.find("dialog[open]").getText())
        .containsOnlyOnce("(disputed, and may be a mix that nobody wrote)");
  }

  @Test
  void aRowSaysThatItsWordsMayBeAMix() {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/findings/1/text", 0, 7, "Bent"));
    ship.ours(SURVEY).edit(edit -> edit.splice("/findings/1/text", 0, 7, "Rusty"));
    ship.meet();
    ship.ours(SURVEY).edit(edit -> edit.set("/port", "Oslo"));
    ship.ours(SURVEY)
        .edit(
            edit -> {
              edit.remove("/findings/0");
              edit.set("/findings/0/text", "Sound weld");
            });
    browser.press("History");
    browser.awaitText(".history", "“Sound” (disputed, and may be a mix that nobody wrote)");
    assertThat(browser.find(".history").getText()).containsOnlyOnce("disputed");
  }
}
