package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Alert;
import org.openqa.selenium.Keys;

@Tag("slow")
class ManagePageTest extends OpenSurvey {
  private static final Path THICKNESS =
      Path.of(System.getProperty("blindrelay.root"), "example/forms/thickness.json").normalize();

  @Test
  void onlyAnAdminPublishesFormsAndChoosesApprovers() throws IOException {
    assertThat(browser.find(".list").getText()).doesNotContain("Forms and approvers");
    Space office = ship.shipmate.space(Ship.SPACE);
    browser.driver.get(ship.serveShipmate().folder().openingPage().toUri().toString());
    browser.press("Forms and approvers");
    browser.choose(".schema", Files.writeString(dir.resolve("a.json"), "{\"$id\": \"a\"}"));
    browser.awaitText("dialog .problem", "The form needs \"properties\"");
    browser.choose(".schema", THICKNESS);
    browser.awaitText("dialog", "Thickness measurement” is published");
    assertThat(office.forms().list()).containsExactly(Form.parse(Files.readString(THICKNESS)));

    browser.tap("dialog .check input");
    browser.awaitText("dialog", "tablet-1 may sign reports off");
    assertThat(office.approvers()).containsExactly("tablet-1");
    browser.screenshot("manage");

    browser.tap("dialog .everywhere input");
    browser.choose(".schema", THICKNESS);
    eventually(() -> assertThat(ship.shipmate.organization().forms().list()).hasSize(1));
    browser.press("Retire");
    browser.driver.switchTo().alert().accept();
    browser.awaitText("dialog", "None is published yet");
    assertThat(ship.shipmate.organization().forms().list()).isEmpty();

    untick().dismiss();
    browser.find("dialog .check input:checked:enabled");
    assertThat(office.approvers()).containsExactly("tablet-1");
    untick().accept();
    browser.awaitText("dialog", "tablet-1 may no longer sign");
    assertThat(office.approvers()).isEmpty();
  }

  @Test
  void rowsBecomeReportsOnlyAfterTheirPreview() throws IOException {
    Form form = Form.parse(Files.readString(THICKNESS));
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    ship.meet();
    browser.resize(400, 740);
    browser.press("Reports");
    browser.screenshot("list-phone");
    browser.choose(
        ".reports-csv",
        Files.writeString(
            dir.resolve("due.csv"),
            "Job;Vessel;Date;/gauge/block\nj1;<b>Borealis;2027-03-01;12,5\nj2;Corvus;March;"));
    browser.field("key").sendKeys("Number", Keys.ENTER);
    browser.awaitText("dialog .problem", "no header row with the key column 'Number'");
    browser.field("key").sendKeys(Keys.chord(Keys.CONTROL, "a"), "Job", Keys.ENTER);
    browser.awaitText("dialog", "1 report to add, 0 to change and 0 unchanged. 1 row will be left");
    browser.awaitText("dialog", "Add j1: <b>Borealis · 2027-03-01 · 12.5 mm");
    browser.screenshot("import-reports");
    assertThat(ship.ours("j1").exists()).isFalse();

    browser.press("Import these reports");
    browser.awaitText("dialog", "Line 3: Date 'March' is not a date");
    browser.press("Close");
    browser.awaitText(".list", "<b>Borealis");
    assertThat(ship.ours("j1").json()).contains(form.id(), "\"block\":12.5");
    assertThat(ship.ours("j2").exists()).isFalse();
  }

  @Test
  void anImportFillsTheBuiltInFormAndLeavesOutWhatIsSigned() throws IOException {
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.meet();
    browser.choose(
        ".reports-csv",
        Files.writeString(
            dir.resolve("ports.csv"),
            "Ref,Port,Date\nsurvey,Oslo,2027-01-05\nnext,Bergen,31.01.2027"));
    browser.field("key").sendKeys("Ref", Keys.ENTER);
    browser.press("Import these reports");
    eventually(() -> assertThat(ship.ours("next").exists()).isTrue());
    assertAll(
        () ->
            assertThat(ship.ours("next").json())
                .contains("\"port\":\"Bergen\"", "\"date\":\"2027-01-31\"")
                .doesNotContain("$form"),
        () -> assertThat(ship.ours(SURVEY).json()).doesNotContain("Oslo"));
    browser.awaitText("dialog", "Line 2: its report is signed off");
  }

  /** By a script, since a second tap on one place is passed over. The office cannot sync here. */
  private static Alert untick() {
    browser.driver.executeScript(
        "arguments[0].dispatchEvent(new Event('change'))", browser.find("dialog .check input"));
    eventually(() -> browser.driver.switchTo().alert());
    return browser.driver.switchTo().alert();
  }
}
