package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppDemoTest {
  private static final String NOTES = "Bow plating sound. Pitting starts aft of frame 12.";

  @TempDir Path dir;

  @Test
  void twoTabletsMergeThroughAHostThatCannotRead() throws IOException, InterruptedException {
    Files.createDirectory(dir.resolve("tmp"));
    try (Browser browser = new Browser(dir)) {
      Shell.Job demo =
          new Shell(dir)
              .start("BLINDRELAY_JAVA_OPTS=-Djava.io.tmpdir=$PWD/tmp exec blindrelay demo --app");
      try {
        String page = demo.awaitOutput("open.html").replaceAll("(?s).*Open ", "").strip();
        browser.resize(1560, 980);
        browser.driver.get(page);
        play(browser);
        Caller tablet = new Caller(Path.of(URI.create(page)).resolveSibling("tablet-1"));
        assertThat(tablet.ok("POST", "/v1/sync", "").get("up_to_date").getAsBoolean()).isTrue();
        browser.awaitText(".state", "Saved");
      } finally {
        demo.process().destroy();
      }
      browser.awaitText(".sync", "App not running");
      assertThat(browser.find(".report").getText()).doesNotContain("Saved");
      assertThat(demo.await().err()).doesNotContain("Exception");
    }
    assertThat(dir.resolve("tmp")).isEmptyDirectory();
  }

  private static void play(Browser browser) {
    on(browser, "tablet-2").press("Annual hull");
    on(browser, "tablet-1").press("Annual hull");
    browser.field("/notes").sendKeys(" Keel straight.");
    awaitNotes(on(browser, "tablet-2"), NOTES + " Keel straight.");

    flip(browser, "tablet-2");
    browser.awaitText(".sync", "Working offline");
    browser.rate("Shell plating", "monitor");
    browser.awaitText(".state", "On this device only");
    on(browser, "tablet-1").rate("Shell plating", "defect");
    browser.awaitText(".checklist :checked + span", "Defect");
    flip(browser, "tablet-2");
    browser.awaitText(".conflict", "Defect\nby tablet-1");
    on(browser, "tablet-1").awaitText(".conflict", "Monitor\nby tablet-2");
    browser.awaitText(".state", "Saved");

    flip(browser, "tablet-2");
    browser.awaitText(".sync", "Working offline");
    browser.field("/notes").sendKeys(" Paint midships.");
    browser.awaitText(".sync", "to send");
    browser.driver.switchTo().defaultContent();
    browser.press("Search disks");
    browser.awaitText(".result", "“Pitting” is in 0 of");
    assertThat(browser.find(".result").getText()).containsPattern("bytes are in [1-9]");
    assertThat(browser.find(".disk code").getText()).matches("([0-9a-f]{2} ?){16,}");
    browser.screenshot("demo");

    flip(browser, "tablet-2");
    browser.press("by tablet-1");
    awaitNotes(on(browser, "tablet-1"), NOTES + " Keel straight. Paint midships.");
    eventually(() -> assertThat(browser.find(".report").getText()).doesNotContain("differ"));
  }

  private static Browser on(Browser browser, String tablet) {
    browser.driver.switchTo().defaultContent();
    browser.driver.switchTo().frame(browser.find("iframe[title='" + tablet + "']"));
    return browser;
  }

  private static void flip(Browser browser, String tablet) {
    browser.driver.switchTo().defaultContent();
    browser.find("[aria-label='" + tablet + " offline']").click();
    on(browser, tablet);
  }

  private static void awaitNotes(Browser browser, String notes) {
    eventually(() -> assertThat(browser.field("/notes").getDomProperty("value")).isEqualTo(notes));
  }
}
