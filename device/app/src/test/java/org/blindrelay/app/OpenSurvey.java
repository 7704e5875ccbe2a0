package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;

/** Each test starts with a shipmate's survey open in a real browser, at a tablet's size. */
abstract class OpenSurvey {
  static final String SURVEY = "survey";

  @TempDir static Path downloads;
  static Browser browser;

  @TempDir Path dir;
  Ship ship;

  @BeforeAll
  static void startBrowser() {
    browser = new Browser(downloads);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void openTheSurvey() {
    ship = new Ship(dir);
    ship.theirs(SURVEY)
        .put(
            """
            {"title": "Annual survey", "vessel": "MV Aurora", "date": "2027-01-05", "hull": {},
             "notes": "Bow sound. Stern dry.",
             "findings": [{"id": "a", "text": "Worn anode", "severity": "minor"},
                          {"id": "b", "text": "Cracked weld", "severity": "major"}]}""");
    ship.meet();
    browser.resize(1180, 820);
    openTheApp();
    browser.press("Annual survey");
    browser.field("/notes");
  }

  @AfterEach
  void nothingBrokeOrBreachedThePolicy() {
    browser.driver.get("about:blank");
    ship.close();
    assertThat(browser.driver.manage().logs().get("browser"))
        .extracting(LogEntry::getMessage)
        .filteredOn(message -> !message.matches(".*(Failed to load resource|beforeunload).*"))
        .isEmpty();
  }

  void openTheApp() {
    browser.driver.get(ship.app.folder().openingPage().toUri().toString());
  }

  void addPhotos(List<Path> files) {
    String paths = String.join("\n", files.stream().map(Path::toString).toList());
    browser.driver.findElement(By.cssSelector(".report [type=file]")).sendKeys(paths);
  }

  /** Waits until the device has all that was done in the page. */
  void awaitStored() {
    browser.awaitText(".state", "On this device only");
  }

  /** Waits for a new report to open, with the caret in its title. The page first asks for forms. */
  static WebElement newTitle() {
    eventually(
        () -> {
          WebElement focused = browser.driver.switchTo().activeElement();
          assertThat(focused.getDomAttribute("name")).isEqualTo("/title");
          assertThat(value(focused)).isEmpty();
        });
    return browser.driver.switchTo().activeElement();
  }

  /** Edits are stored in order, so afterwards every earlier one is. */
  void typeAndAwait() {
    browser.field("/notes").sendKeys("!");
    eventually(() -> assertThat(stored("/notes")).endsWith("!"));
  }

  void select(String pointer, int from, int to) {
    browser.field(pointer).click();
    browser.driver.executeScript(
        "document.activeElement.setSelectionRange(...arguments)", from, to);
  }

  /** Types wherever the caret is. */
  void type(CharSequence keys) {
    new Actions(browser.driver).sendKeys(keys).perform();
  }

  static void retypeDate(String keys) {
    browser.field("/date").sendKeys(Keys.chord(Keys.CONTROL, "a"), keys);
  }

  void leaveField() {
    browser.driver.executeScript("document.activeElement.blur()");
  }

  String stored(String pointer) {
    return ship.ours(SURVEY)
        .get(pointer)
        .orElseThrow(() -> new AssertionError(pointer + " is not stored"))
        .getAsString();
  }

  static String value(WebElement field) {
    return field.getDomProperty("value");
  }
}
