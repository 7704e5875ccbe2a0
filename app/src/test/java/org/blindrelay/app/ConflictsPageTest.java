package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Seeing and settling what shipmates did without seeing each other. */
class ConflictsPageTest extends OpenSurvey {
  @Test
  void aConflictShowsItsAuthorsAndIsSettledInOneClick() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    browser.rate("Shell plating", "monitor");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("monitor"));
    ship.meet();
    browser.awaitText(".conflict", "Defect\nby admin");
    browser.awaitText(".conflict", "Monitor\nby tablet-1");
    browser.awaitText(".list", "Needs a decision");
    browser.screenshot("conflict");

    browser.press("by admin");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    assertThat(stored("/hull/plating")).isEqualTo("defect");
  }

  @Test
  void aOneLineFieldIsOneValue() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/port", ""));
    ship.theirs(SURVEY).edit(edit -> edit.set("/inspector", ""));
    ship.meet();
    App theirs = ship.serveShipmate();
    browser.driver.get(theirs.folder().openingPage().toUri().toString());
    browser.press("Annual survey");
    browser.field("/inspector").sendKeys("Berg");
    browser.field("/port").sendKeys("Bergen");
    eventually(() -> assertThat(ship.theirs(SURVEY).json()).contains("Bergen"));
    openTheApp();
    browser.press("Annual survey");
    browser.field("/inspector").sendKeys("Berg");
    WebElement port = browser.field("/port");
    port.sendKeys("Os");
    eventually(() -> assertThat(stored("/port")).isEqualTo("Os"));
    ship.meet();
    assertThat(stored("/inspector")).isEqualTo("Berg");

    browser.awaitText(".conflict", "Bergen\nby admin");
    port.sendKeys("lo");
    browser.awaitText(".conflict", "Oslo\nby tablet-1");
    browser.awaitText(".conflict", "Bergen\nby admin");
    awaitStored();
    assertThat(ship.ours(SURVEY).conflicts()).hasSize(1);
    browser.screenshot("conflict-line");
    browser.press("by tablet-1");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    assertThat(stored("/port")).isEqualTo("Oslo");
  }

  @Test
  void twoReadingsTypedOverOneAreOfferedAsEachAuthorLeftThem() {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 21, 0, " Plate thickness 12 mm."));
    ship.meet();
    WebElement notes = browser.field("/notes");
    eventually(() -> assertThat(value(notes)).endsWith("12 mm."));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 38, 2, "9"));
    notes.sendKeys(Keys.ARROW_LEFT.toString().repeat(4) + Keys.BACK_SPACE + Keys.BACK_SPACE + "8");
    eventually(() -> assertThat(stored("/notes")).endsWith(" 8 mm."));
    ship.meet();
    browser.awaitText(".conflict", "thickness 9 mm.\nby admin");
    browser.awaitText(".conflict", "thickness 8 mm.\nby tablet-1");
    awaitStored();
    browser.screenshot("conflict-text");
    browser.press("by admin");
    eventually(() -> assertThat(value(notes)).endsWith("Plate thickness 9 mm."));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void aFindingRemovedWhileItWasEditedCanBeBroughtBack() {
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    browser.rate("Severity", "critical");
    eventually(() -> assertThat(stored("/findings/0/severity")).isEqualTo("critical"));
    ship.meet();
    browser.press("1 to decide");
    browser.awaitText(".sheet", "Leave it out\nremoved by admin");
    browser.awaitText(".sheet", "Bring back: Worn anode · Critical\nedited by tablet-1");
    browser.screenshot("conflict-removed");
    browser.find(".sheet .option:last-child").click();
    eventually(() -> assertThat(value(browser.field("/findings/0/text"))).isEqualTo("Worn anode"));
    assertThat(stored("/findings/0/severity")).isEqualTo("critical");
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void aConflictIsSeenAndSettledFromTheEndOfTheReport() {
    browser.resize(768, 1024);
    ship.theirs(SURVEY).edit(edit -> edit.set("/findings/1/location", "Tank 3"));
    browser.field("/findings/1/location").sendKeys("Tank 4");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("Tank 4"));
    ship.meet();
    browser.awaitText(".toolbar", "1 to decide");
    browser.find(".finding .field.disputed");
    browser.screenshot("conflict-far");
    browser.press("1 to decide");
    browser.awaitText(".sheet", "Finding 2 (Cracked weld), location");
    browser.screenshot("conflict-sheet");
    browser.find(".sheet .option").click();
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    eventually(() -> assertThat(browser.driver.findElements(By.className("sheet"))).isEmpty());
  }

  @Test
  void aDoubleTapOnAnOptionSettlesOneConflict() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/rudder", "defect"));
    ship.ours(SURVEY).edit(edit -> edit.set("/hull/plating", "good"));
    ship.ours(SURVEY).edit(edit -> edit.set("/hull/rudder", "good"));
    ship.meet();
    browser.awaitText(".conflicts", "Rudder");
    browser.doubleTap(".option");
    typeAndAwait();
    assertThat(ship.ours(SURVEY).conflicts()).hasSize(1);
  }
}
