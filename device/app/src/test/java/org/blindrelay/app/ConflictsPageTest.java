package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonElement;
import java.awt.Color;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import javax.imageio.ImageIO;
import org.blindrelay.access.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Seeing and settling what shipmates did without seeing each other. */
@Tag("slow")
class ConflictsPageTest extends OpenSurvey {
  @Test
  void aReportDeletedWhileItWasEditedSaysSoUntilSomeoneDecides() {
    ship.theirs(SURVEY).delete();
    typeAndAwait();
    ship.meet();
    browser.awaitText(".report-notes", "admin deleted it without having seen edits by tablet-1");
    browser.awaitText(".list", "eleted while being edited");
    browser.screenshot("deleted-while-edited");
    browser.press("Keep deleted");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    assertThat(ship.ours(SURVEY).isDeleted()).isTrue();
  }

  @Test
  void aReportWhoseEveryEditIsHeldIsListedAndOpens() {
    ship.ours("keel-check").put("{}");
    ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();
    browser.driver.findElement(By.xpath("//label[span='Held']/input")).click();
    browser.press("keel-check");
    browser.awaitText(".held-work", "1 edit by tablet-1");
    browser.screenshot("only-held");
  }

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
  void aDisputedFigureShowsAsItIsStoredOverWhatItsAuthorsWrote() {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Plate 12 mm. "));
    ship.meet();
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 6, 2, "9"));
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", 6, 2, "8"));
    ship.meet();
    String merged = stored("/notes");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo(merged));
    browser.awaitText(".disputed [name='/notes'] + small", "“9” by admin");

    typeAndAwait();
    assertThat(stored("/notes")).isEqualTo(merged + "!");
    browser.awaitText("[name='/notes'] + small", "“8” by tablet-1");
    leaveField();
    browser.awaitText("[name='/notes'] + small", "“9” by admin");
    assertThat(value(browser.field("/notes"))).isEqualTo(merged + "!");
  }

  @Test
  void aFindingThatIsBroughtBackTwiceIsSaidToBeThereTwice() {
    JsonElement row = ship.theirs(SURVEY).get("/findings/0").orElseThrow();
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.meet();
    ship.theirs(SURVEY).undo();
    ship.ours(SURVEY).edit(edit -> edit.insert("/findings", 0, row));
    ship.meet();
    browser.awaitText(".conflicts", "Finding 1 (Worn anode): seems to be there twice");
    assertThat(browser.find(".conflicts").getText())
        .contains("Finding 2", "Keep both copies")
        .doesNotContain("removed by");
    browser.press("Remove this copy");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    assertThat(ship.ours(SURVEY).json()).containsOnlyOnce("Worn anode");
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
    browser.tap(".sheet .option:last-child");
    eventually(() -> assertThat(value(browser.field("/findings/0/text"))).isEqualTo("Worn anode"));
    assertThat(stored("/findings/0/severity")).isEqualTo("critical");
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void twoPhotosWithOneNameAreBothShownAndTheChosenOneStays() throws IOException {
    ship.ours(SURVEY).attach("IMG_0001.png", picture(400, Color.ORANGE));
    ship.theirs(SURVEY).attach("IMG_0001.png", picture(300, Color.GRAY));
    ship.meet();
    browser.awaitText(".conflict", "Keep both");
    eventually(() -> assertThat(widths(".option img")).containsExactlyInAnyOrder("400", "300"));
    browser.screenshot("conflict-photos");
    String hidden = widths(".option img").get(1);
    browser.driver.executeScript("document.querySelector('.photos').scrollIntoView()");
    eventually(() -> assertThat(widths(".photo img")).containsExactlyInAnyOrder("400", "300"));

    browser.press("1 to decide");
    eventually(() -> assertThat(widths(".sheet img")).containsExactlyInAnyOrder("400", "300"));
    browser.tap(".sheet .option:nth-child(2)");
    eventually(() -> assertThat(widths(".photo img")).containsExactly(hidden));
    assertThat(ship.ours(SURVEY).attachments()).containsExactly("IMG_0001.png");
  }

  private static byte[] picture(int width, Color colour) throws IOException {
    BufferedImage image = new BufferedImage(width, 200, BufferedImage.TYPE_INT_RGB);
    int[] pixels = new int[width * image.getHeight()];
    Arrays.fill(pixels, colour.getRGB());
    image.setRGB(0, 0, width, image.getHeight(), pixels, 0, width);
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }

  private static List<String> widths(String css) {
    return browser.driver.findElements(By.cssSelector(css)).stream()
        .map(image -> image.getDomProperty("naturalWidth"))
        .toList();
  }

  @Test
  void heldEditsAreNamedToEveryoneAndAnAdministratorRestoresThem() {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();
    browser.awaitText(".held-work", "Held, and not shown: 1 edit by tablet-1.");
    browser.awaitText(".held-work", "An administrator can restore them.");

    browser.driver.get(ship.serveShipmate().folder().openingPage().toUri().toString());
    browser.press("Annual survey");
    browser.find(".held-work");
    browser.screenshot("held");
    browser.press("Restore held edits");
    browser.driver.switchTo().alert().accept();
    eventually(() -> assertThat(value(browser.field("/vessel"))).isEqualTo("MV Borealis"));
    assertThat(browser.find(".report").getText()).doesNotContainIgnoringCase("held");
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
    browser.tap(".sheet .option");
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

  @ParameterizedTest
  @ValueSource(ints = {820, 2400})
  void aCardThatArrivesMovesNoRatingAndTappingTheOneThatShowsSettlesIt(int height) {
    browser.resize(1180, height);
    ship.theirs(SURVEY).edit(edit -> edit.set("/hull/plating", "defect"));
    browser.rate("Shell plating", "good");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("good"));
    WebElement next = browser.find("[aria-label='Ballast tanks'] label.good");
    int top = next.getLocation().y;
    ship.meet();
    browser.awaitText(".toolbar", "1 to decide");
    assertThat(next.getLocation().y).isBetween(top - 1, top + 1);

    String shown = stored("/hull/plating");
    eventually(
        () -> {
          browser.rate("Shell plating", shown); // Too soon, it is half of a double tap.
          assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
        });
    assertThat(stored("/hull/plating")).isEqualTo(shown);
    assertThat(next.getLocation().y).isBetween(top - 1, top + 1);
  }

  @Test
  void restoringListsOtherReportsFirst() {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.ours("hull").put("{}");
    ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();
    browser.driver.get(ship.serveShipmate().folder().openingPage().toUri().toString());
    browser.press("Annual survey");
    browser.press("Restore held edits");
    browser.driver.switchTo().alert().accept();
    browser.awaitText(".sheet", "hull: create");
    assertThat(ship.theirs("hull").held()).isNotEmpty();
    browser.press("Restore all of these");
    eventually(() -> assertThat(ship.theirs("hull").held()).isEmpty());
  }
}
