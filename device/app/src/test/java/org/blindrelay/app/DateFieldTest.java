package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** The survey's date is 2027-01-05 at first. */
@Tag("slow")
class DateFieldTest extends OpenSurvey {
  private static final List<Keys> MOVES =
      List.of(Keys.BACK_SPACE, Keys.DELETE, Keys.LEFT, Keys.RIGHT, Keys.HOME, Keys.END);

  // porthole-6, scuttle-2, taffrail-2
  @Test
  void afterRandomKeysTheStoredDateIsTheTypedOneOrTheOldOne() {
    Random random = new Random(6);
    holdTimers();
    String expected = "2027-01-05";
    int taken = 0;
    for (int round = 0; round < 60; round++) {
      String keys = randomKeys(random);
      browser.field("/date").sendKeys(Keys.END, keys);
      String typed = dateIn(afterKeys(expected, keys));
      leaveField();
      if (typed == null) {
        browser.awaitText(".unsent-list", "It is still " + expected);
        browser.driver.executeScript("document.querySelector('.unsent-list button').click()");
      }
      taken += typed == null || typed.equals(expected) ? 0 : 1;
      String now = typed == null ? expected : typed;
      expected = now;
      browser.field("/port").sendKeys(Keys.chord(Keys.CONTROL, "a"), "Port " + round);
      String port = "Port " + round;
      eventually(() -> assertThat(ship.ours(SURVEY).json()).contains(port + '"'));
      assertThat(stored("/date")).isEqualTo(now);
      assertThat(value(browser.field("/date"))).isEqualTo(now);
    }
    assertThat(taken).isBetween(10, 50);
  }

  /** Mostly a digit is typed over, which often leaves a date. */
  private static String randomKeys(Random random) {
    StringBuilder keys = new StringBuilder();
    for (int slip = random.nextInt(2); slip >= 0; slip--) {
      if (random.nextInt(4) > 0) {
        keys.append(Keys.END).append(Keys.LEFT.toString().repeat(random.nextInt(10)));
        keys.append(Keys.BACK_SPACE).append("00011239".charAt(random.nextInt(8)));
      } else {
        keys.append(MOVES.get(random.nextInt(MOVES.size())));
        keys.append("0123-/. x".charAt(random.nextInt(9)));
      }
    }
    return keys.toString();
  }

  private static String afterKeys(String before, String keys) {
    StringBuilder text = new StringBuilder(before);
    int caret = text.length();
    for (int i = 0; i < keys.length(); i++) {
      char key = keys.charAt(i);
      Keys special = Keys.getKeyFromUnicode(key);
      if (special == null) {
        text.insert(caret++, key);
        continue;
      }
      switch (special) {
        case BACK_SPACE -> text.delete(Math.max(caret - 1, 0), caret--);
        case DELETE -> text.delete(caret, caret + 1);
        case LEFT -> caret--;
        case RIGHT -> caret++;
        case HOME -> caret = 0;
        default -> caret = text.length();
      }
      caret = Math.max(0, Math.min(caret, text.length()));
    }
    return text.toString();
  }

  private static String dateIn(String text) {
    try {
      LocalDate date = LocalDate.parse(text.strip(), DateTimeFormatter.ISO_LOCAL_DATE);
      return date.getYear() >= 1000 ? date.toString() : null;
    } catch (DateTimeParseException e) {
      return null;
    }
  }

  @ParameterizedTest
  @CsvSource({"20271001, 2027-10-01", "2020-02-29, 2020-02-29", "' 2027-01-10 ', 2027-01-10"})
  void aDateIsStoredOnce(String keys, String date) {
    holdTimers();
    retypeDate(keys);
    browser.field("/notes").click();
    eventually(() -> assertThat(stored("/date")).isEqualTo(date));
    assertThat(value(browser.field("/date"))).isEqualTo(date);
    assertThat(ship.ours(SURVEY).history()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-04-31",
        "2027-02-29",
        "2027-00-05",
        "2027-03-00",
        "2027-01-067",
        "27-06-15",
        "0027-06-15",
        "2027-3-5",
        "03052027",
        "03/05/2027"
      })
  void nothingOnTheWayToWhatIsNoDateIsStoredAndTheNextTapActs(String keys) {
    holdTimers();
    retypeDate(keys.substring(0, 2));
    browser.awaitText(".state", "Storing");
    rest();
    type(keys.substring(2));
    rest();
    browser.awaitText(".state", "Not stored yet");
    new Actions(browser.driver).click(browser.find(".choice label.defect")).perform();
    browser.awaitText(".unsent-list", "Date is unchanged, since that was no date");
    browser.awaitText(".unsent-list", "It is still 2027-01-05");
    eventually(() -> assertThat(ship.ours(SURVEY).get("/hull/plating")).isPresent());
    assertThat(value(browser.field("/date"))).isEqualTo("2027-01-05");
    assertThat(stored("/date")).isEqualTo("2027-01-05");
    assertThat(ship.ours(SURVEY).history()).hasSize(2);
  }

  @Test
  void aPauseDoesNotEmptyItButLeavingDoes() {
    holdTimers();
    retypeDate(Keys.BACK_SPACE.toString());
    rest();
    browser.awaitText(".state", "Not stored yet");
    assertThat(stored("/date")).isEqualTo("2027-01-05");
    leaveField();
    eventually(() -> assertThat(stored("/date")).isEmpty());
  }

  // taffrail-3
  @Test
  void aDayFromTheCalendarIsStoredWhateverWasTypedBefore() {
    retypeDate("2027-01-00");
    new Actions(browser.driver).click(browser.find(".calendar")).perform();
    eventually(() -> browser.driver.findElement(By.cssSelector(".calendar :open")));
    browser.screenshot("calendar");
    type(Keys.LEFT.toString().repeat(4) + Keys.ENTER);
    eventually(() -> assertThat(stored("/date")).isEqualTo("2027-01-01"));
    assertThat(value(browser.field("/date"))).isEqualTo("2027-01-01");
    assertThat(browser.driver.getPageSource()).doesNotContain("was no date");
  }

  @Test
  void aStrayDigitDoesNotTakeBackADateThatWasStored() {
    holdTimers();
    retypeDate("2027-05-06");
    rest();
    eventually(() -> assertThat(stored("/date")).isEqualTo("2027-05-06"));
    type("2");
    typeAndAwait();
    assertThat(stored("/date")).isEqualTo("2027-05-06");
    browser.awaitText(".unsent-list", "It is still 2027-05-06");
  }

  @Test
  void aDisputedDateIsSettledOnlyByOneThatIsFinished() {
    ship.ours(SURVEY).edit(edit -> edit.set("/date", "2027-02-02"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/date", "2027-03-03"));
    ship.meet();
    browser.find(".disputed");
    holdTimers();
    retypeDate("2027-04");
    rest();
    type("-31");
    typeAndAwait();
    assertThat(ship.ours(SURVEY).conflicts()).hasSize(1);
    retypeDate("2027-04-30");
    rest();
    browser.awaitText(".state", "Not stored yet");
    assertThat(ship.ours(SURVEY).conflicts()).hasSize(1);
    leaveField();
    eventually(() -> assertThat(stored("/date")).isEqualTo("2027-04-30"));
    assertThat(ship.ours(SURVEY).conflicts()).isEmpty();
  }

  @Test
  void aPauseStoresADateBesideOneThatArrivedDuringItsTyping() {
    ship.theirs(SURVEY).edit(edit -> edit.set("/date", "2027-06-21"));
    holdTimers();
    retypeDate("2027-03-05");
    rest();
    awaitStored();
    ship.meet();
    browser.find(".disputed");
    type(Keys.BACK_SPACE + "4");
    rest();
    eventually(
        () ->
            assertThat(ship.ours(SURVEY).conflicts().toString())
                .contains("2027-06-21", "2027-03-04"));
  }

  @Test
  void anUndoShowsInTheDateThatHasTheCaret() {
    retypeDate("2027-06-06");
    eventually(() -> assertThat(stored("/date")).isEqualTo("2027-06-06"));
    new Actions(browser.driver).keyDown(Keys.CONTROL).sendKeys("z").keyUp(Keys.CONTROL).perform();
    eventually(() -> assertThat(stored("/date")).isEqualTo("2027-01-05"));
    eventually(() -> assertThat(value(browser.field("/date"))).isEqualTo("2027-01-05"));
  }

  /** However slowly keys and presses go, no pause after one ends before {@link #rest}. */
  private static void holdTimers() {
    browser.driver.executeScript(
        """
        const [set, clear] = [setTimeout, clearTimeout];
        window.held = new Map();
        setTimeout = (task, ms) => {
          const isHeld = ms > 500 && ['input', 'keydown', 'mousedown'].includes(window.event?.type);
          const id = set(isHeld ? () => {} : task, ms);
          if (isHeld) held.set(id, task);
          return id;
        };
        clearTimeout = (id) => (held.delete(id), clear(id));""");
  }

  private static void rest() {
    browser.driver.executeScript("[...held].forEach(([id, task]) => held.delete(id) && task())");
  }
}
