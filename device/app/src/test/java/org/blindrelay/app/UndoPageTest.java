package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.util.Comparator;
import java.util.List;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Undoing and going back beside a shipmate's work. */
@Tag("slow")
class UndoPageTest extends OpenSurvey {
  private Document theirs() {
    return ship.theirs(SURVEY);
  }

  private List<Hash> startWith(String notes) {
    theirs().edit(edit -> edit.splice("/notes", 0, edit.length("/notes"), notes));
    ship.meet();
    awaitNotes(notes);
    return theirs().heads();
  }

  private void awaitNotes(String notes) {
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo(notes));
    eventually(() -> assertThat(stored("/notes")).isEqualTo(notes));
  }

  /** Types over the figure of "Plate 12 mm.", as one step. */
  private void correctTo(String figure) {
    browser.driver.executeScript("performance.now = () => 0");
    browser
        .field("/notes")
        .sendKeys(Keys.ARROW_LEFT.toString().repeat(4), Keys.BACK_SPACE, Keys.BACK_SPACE, figure);
    awaitNotes("Plate " + figure + " mm.");
  }

  private void goBackToRow(int row) {
    browser.press("History");
    browser.tap(".history li:nth-child(" + row + ") button");
    browser.press("Go back to this version");
  }

  /** Taps the option that gives these notes, which must leave nothing to decide. */
  private void choose(String notes) {
    browser.find(".conflict");
    Conflict conflict = ship.ours(SURVEY).conflicts().get(0);
    int option =
        conflict.values().stream()
            .sorted(Comparator.comparing(Conflict.Value::merged))
            .toList()
            .indexOf(conflict.values().get(indexOf(notes, conflict)));
    browser.driver.findElements(By.cssSelector(".option")).get(option).click();
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    awaitNotes(notes);
  }

  private static int indexOf(String notes, Conflict conflict) {
    List<String> offered =
        conflict.values().stream().map(outcome -> outcome.value().getAsString()).toList();
    assertThat(offered).contains(notes);
    return offered.indexOf(notes);
  }

  @Test
  void aRefusedUndoSaysWhyAndTheNextTakesBackTheStepBefore() {
    startWith("Plate 12 mm.");
    browser.rate("Shell plating", "defect");
    correctTo("10");
    ship.meet();
    theirs().edit(edit -> edit.splice("/notes", 6, 2, "9"));
    ship.meet();
    browser.awaitText(".form", "Meanwhile: Plate 9 mm.");
    leaveField();
    awaitNotes("Plate 9 mm.");
    browser.press("Undo");
    browser.awaitText(".unsent-list", "has been changed since");
    browser.screenshot("undo-refused");
    assertThat(browser.find("[aria-label=Redo]").isEnabled()).isFalse();
    browser.press("Undo");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).doesNotContain("defect"));
    awaitNotes("Plate 9 mm.");
  }

  @Test
  void controlYRedoes() {
    browser.rate("Shell plating", "defect");
    browser.press("Undo");
    eventually(() -> assertThat(ship.ours(SURVEY).canRedo()).isTrue());
    new Actions(browser.driver).keyDown(Keys.CONTROL).sendKeys("y").keyUp(Keys.CONTROL).perform();
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("defect"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSentenceThatBothBroughtBackShowsOrIsOfferedOnce(boolean isRetyped) {
    String first = "Bow ok. Rudder sound. Anchor worn.";
    List<Hash> version = startWith(first);
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", 8, 14, ""));
    ship.meet();
    theirs().edit(edit -> edit.splice("/notes", 20, 0, " Chain fine."));
    theirs()
        .edit(
            isRetyped
                ? edit -> edit.splice("/notes", 8, 0, "Rudder sound. ")
                : theirs().backTo(version));
    goBackToRow(2);
    awaitNotes(first);
    ship.meet();
    if (isRetyped) {
      choose(first + " Chain fine.");
    } else {
      assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
      awaitNotes(first);
    }
  }

  @Test
  void undoingAFigureThatAShipmateChoseBringsBackTheFirst() {
    startWith("Plate 12 mm.");
    theirs().edit(edit -> edit.splice("/notes", 6, 2, "9"));
    correctTo("8");
    ship.meet();
    Conflict conflict = theirs().conflicts().get(0);
    theirs().resolve(conflict.id(), indexOf("Plate 8 mm.", conflict));
    ship.meet();
    awaitNotes("Plate 8 mm.");
    browser.press("Undo");
    awaitNotes("Plate 12 mm.");
  }

  @Test
  void notesThatWereClearedAndRestoredOfferAShipmatesWholeVersion() {
    startWith("Bow ok. Stern dry.");
    theirs().edit(edit -> edit.splice("/notes", 18, 0, " Chain fine."));
    browser.field("/notes").sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.BACK_SPACE);
    awaitNotes("");
    goBackToRow(2);
    awaitNotes("Bow ok. Stern dry.");
    ship.meet();
    choose("Bow ok. Stern dry. Chain fine.");
  }

  @Test
  void twoFirstNotesCanBeKeptApart() {
    startWith("");
    theirs().edit(edit -> edit.splice("/notes", 0, 0, "3 dents at frame 7"));
    browser.field("/notes").sendKeys("Pitting at frame 12");
    awaitNotes("Pitting at frame 12");
    ship.meet();
    browser.press("1 to decide");
    browser.screenshot("conflict-apart");
    browser.driver.findElement(By.xpath("//dialog//button[contains(., 'kept apart')]")).click();
    eventually(
        () ->
            assertThat(stored("/notes").lines())
                .containsExactlyInAnyOrder("Pitting at frame 12", "3 dents at frame 7"));
  }

  @Test
  void keepingTheMergeTakesOneTap() {
    startWith("The port anchor is worn.");
    theirs().edit(edit -> edit.splice("/notes", 4, 4, "spare"));
    ship.ours(SURVEY).edit(edit -> edit.splice("/notes", 19, 4, "bent"));
    ship.meet();
    choose("The spare anchor is bent.");
  }

  @Test
  void goingBackToAVersionThatHadAConflictAsksFirst() {
    startWith("Plate 12 mm.");
    theirs().edit(edit -> edit.splice("/notes", 6, 2, "9"));
    correctTo("8");
    ship.meet();
    theirs().edit(edit -> edit.set("/port", "Oslo"));
    ship.meet();
    String mixed = stored("/notes");
    choose("Plate 9 mm.");
    int changes = ship.ours(SURVEY).history().size();
    goBackToRow(2);
    eventually(() -> browser.driver.switchTo().alert().dismiss());
    awaitStored();
    assertThat(ship.ours(SURVEY).history()).hasSize(changes);
    browser.press("Undo");
    browser.awaitText(".unsent-list", "conflict"); // It has reached the choice.
    goBackToRow(2);
    eventually(() -> browser.driver.switchTo().alert().accept());
    awaitNotes(mixed);
  }

  @Test
  void noKeyIsDroppedWhenAShipmateUndoesAddingTheFinding() {
    theirs().edit(edit -> edit.insert("/findings", 2, Json.parse("{\"id\":\"c\",\"text\":\"\"}")));
    ship.meet();
    browser.field("/findings/2/text").sendKeys("Leak");
    eventually(() -> assertThat(stored("/findings/2/text")).isEqualTo("Leak"));
    theirs().undo();
    ship.meet();
    browser.awaitText(".unsent-list", "has been removed");
    new Actions(browser.driver).sendKeys(" aft", Keys.TAB, "Tank 3").perform();
    browser.field("/vessel").click();
    browser.press("Bring back: Leak aft · Tank 3");
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts()).isEmpty());
    assertThat(stored("/findings/2/text")).isEqualTo("Leak aft");
  }
}
