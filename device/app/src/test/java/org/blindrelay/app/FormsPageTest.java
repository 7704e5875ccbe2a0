package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** What the page makes of a form's defaults, guidance, locks, tables and photos. */
@Tag("slow")
class FormsPageTest extends OpenSurvey {
  private static final Form GEAR =
      Form.parse(
          """
          {"$id": "gear", "title": "Gear list", "type": "object", "required": ["master"],
           "properties": {
            "serial": {"type": "string"},
            "imo": {"type": "string", "readOnly": true, "default": "9000001"},
            "hatch": {"enum": ["Yes", "No"], "description": "Lift the cover."},
            "greased": {"type": "boolean", "description": "Every nipple."},
            "pictures": {"type": "array", "x-widget": "photos", "items": {"type": "string"}},
            "master": {"type": "object", "title": "Master", "description": "Ask on the bridge.",
              "minProperties": 1, "properties": {"rank": {"enum": ["A", "B"]}}},
            "office": {"type": "object", "readOnly": true,
              "properties": {"due": {"type": "string", "format": "date"}}},
            "items": {"type": "array", "title": "Items",
              "default": [{"item": "Anchor"}, {"item": "Bilge"}, {"item": "Crane"}],
              "items": {"type": "object", "title": "Item", "properties": {
                "item": {"type": "string"},
                "load": {"type": "number", "description": "As tested."},
                "on": {"type": "string", "format": "date"}}}}}}""");

  // page-6
  @Test
  void undoTakesBackAnImportAndThenTheEditBeforeIt() throws IOException {
    Document report = newReport();
    browser.field("/serial").sendKeys("SN-1");
    importRows();
    eventually(() -> assertThat(report.json()).contains("Davit", "SN-1"));
    awaitNoSheet();

    browser.press("Undo");
    eventually(() -> assertThat(report.json()).doesNotContain("Davit", "Winch"));
    assertThat(report.json()).contains("SN-1");
    browser.press("Redo");
    eventually(() -> assertThat(report.json()).contains("Davit", "Winch", "SN-1"));
  }

  @Test
  void undoDoesNotPassOverAnImportWhoseAnswerWasLost() throws IOException {
    Document report = newReport();
    browser.field("/serial").sendKeys("SN-1");
    browser.driver.executeScript(
        """
        const real = fetch;
        fetch = (url, ...rest) => real(url, ...rest).then((answer) =>
          String(url).includes('code=') ? Promise.reject(new TypeError()) : answer)""");
    importRows();
    browser.awaitText("dialog", "not running");
    browser.press("Close");

    browser.press("Undo");
    browser.awaitText(".unsent-list", "Nothing was undone");
    assertThat(report.json()).contains("Davit", "SN-1");
  }

  // page-7
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAmendmentNamesTheRowsThatChanged(boolean haveIds) {
    office().appointApprover("tablet-1");
    Document report = newReport();
    browser.tap("[aria-label=rank] label");
    eventually(() -> assertThat(report.problems()).isEmpty());
    for (int row = 0; row < 3 && !haveIds; row++) {
      String id = "/items/" + row + "/id";
      report.edit(edit -> edit.remove(id));
    }
    report.signOffs().sign(report.heads(), "");
    browser.press("Amend report");
    browser.field("/items/2/load").sendKeys("5");
    browser.tap(".grid-body .grid-row:nth-child(2) [aria-label='Remove item']");
    eventually(() -> assertThat(report.json()).doesNotContain("Bilge"));
    awaitStored();

    browser.press("See what was signed");
    browser.awaitText("dialog .note", "Removed Item 2: Bilge");
    String amendments = browser.find("dialog .note").getText();
    assertThat(amendments).doesNotContain("Bilge → Crane");
    assertThat(amendments).contains(haveIds ? "(Crane), load: (empty) → 5" : "Crane · 5");
  }

  // page-10
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPhotoThatIsBinnedBeforeItIsStoredIsNotAttached(int binned) throws IOException {
    Document report = newReport();
    StringBuilder files = new StringBuilder();
    for (int i = 1; i <= 3; i++) {
      files.append(Files.write(dir.resolve(i + ".raw"), new byte[] {(byte) i})).append('\n');
    }
    holdCalls("/attachments/");
    browser.driver.findElement(By.name("/pictures")).sendKeys(files.toString().strip());
    eventually(() -> assertThat(browser.driver.executeScript("return calls.length")).isEqualTo(1L));
    browser.tap(".item-photo:nth-child(" + binned + ") [aria-label='Remove photo']");
    releaseCalls();

    eventually(() -> assertThat(report.json()).contains("2.raw").doesNotContain(binned + ".raw"));
    awaitStored();
    assertThat(report.attachments()).hasSize(2).noneMatch(name -> name.endsWith(binned + ".raw"));

    browser.press("Undo");
    if (binned == 1) {
      eventually(() -> assertThat(report.attachments()).hasSize(3));
      assertThat(report.json()).contains("1.raw");
    } else {
      browser.awaitText(".unsent-list", "Add it again");
      assertThat(report.json()).doesNotContain("3.raw");
    }
  }

  @Test
  void aNewReportWaitsForTheFormsToBeRead() {
    holdCalls("/forms");
    office().forms().publish(GEAR);
    ship.meet();
    browser.press("New report");
    browser.awaitText("dialog", "Reading the forms");
    releaseCalls();
    browser.press("Gear list");
    browser.field("/serial");
  }

  @Test
  void aReadOnlyFieldIsLockedAndGuidanceAndASectionsProblemShow() {
    newReport();
    assertThat(browser.field("/imo").isEnabled()).isFalse();
    assertThat(browser.field("/office/due").isEnabled()).isFalse();
    assertThat(browser.field("/serial").isEnabled()).isTrue();
    assertThat(browser.find(".form").getText())
        .contains("Lift the cover.", "Every nipple.", "Ask on the bridge.", "As tested.");
    browser.awaitText(".checklist h2 .rule", "");
    browser.screenshot("guidance");
    browser.resize(360, 740);
    assertThat(
            browser.driver.executeScript(
                "const date = arguments[0]; date.value = '2027-08-28';"
                    + "return date.scrollWidth <= date.clientWidth",
                browser.driver.findElement(By.name("/items/0/on"))))
        .isEqualTo(true);
  }

  private Document newReport() {
    office().forms().publish(GEAR);
    ship.meet();
    browser.driver.executeAsyncScript(
        "import('/js/forms.js').then((forms) => forms.loadForms('aurora')).then(arguments[0])");
    browser.press("New report");
    browser.press("Gear list");
    Space ours = ship.tablet.space(Ship.SPACE);
    eventually(() -> assertThat(ours.documents()).hasSize(2));
    awaitStored();
    browser.find(".checklist h2 .rule"); // It comes later, and moves all that is below it.
    List<String> names = ours.documents().stream().filter(name -> !name.equals(SURVEY)).toList();
    return ship.ours(names.get(0));
  }

  private void importRows() throws IOException {
    awaitStored();
    Path file = Files.writeString(dir.resolve("a.csv"), "item,load\nDavit,9\nWinch,18");
    browser.choose("input.csv", file);
    browser.press("Import these rows");
  }

  private static void awaitNoSheet() {
    eventually(() -> assertThat(browser.driver.findElements(By.tagName("dialog"))).isEmpty());
  }

  /** Calls to addresses with this part are not sent before {@link #releaseCalls}. */
  private static void holdCalls(String part) {
    browser.driver.executeScript(
        """
        const [real, part] = [fetch, arguments[0]];
        window.calls = [];
        fetch = (url, ...rest) =>
          calls && String(url).includes(part)
            ? new Promise((send) => calls.push(send)).then(() => real(url, ...rest))
            : real(url, ...rest)""",
        part);
  }

  private static void releaseCalls() {
    browser.driver.executeScript("calls.forEach((send) => send()); calls = null");
  }

  private Space office() {
    return ship.shipmate.space(Ship.SPACE);
  }
}
