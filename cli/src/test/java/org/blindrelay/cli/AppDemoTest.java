package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

@Tag("slow")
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
        prepareAtTheOffice(browser);
        play(browser);
        issueAReport(browser, Path.of(URI.create(page)).resolveSibling("org.json"));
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

  /** A second version of the thickness form, a second approver, and next year's surveys. */
  private void prepareAtTheOffice(Browser browser) throws IOException {
    Path example = Path.of(System.getProperty("blindrelay.root"), "example/forms/thickness.json");
    Path form =
        Files.writeString(
            dir.resolve("form.json"),
            Files.readString(example).replace("\"Gauge\"", "\"Ultrasonic gauge\""));
    Path surveys =
        Files.writeString(dir.resolve("due.csv"), "Job,Title,Vessel\nj1,Survey due,MV Aurora");
    String link = browser.find("#office[href]").getDomAttribute("href");
    browser.inAnotherWindow(
        () -> {
          browser.driver.get(link);
          browser.press("Forms and approvers");
          browser.choose(".schema", form);
          browser.awaitText("dialog", "“Thickness measurement” is published");
          browser.tap("dialog fieldset input:not(:checked)");
          browser.awaitText("dialog", "tablet-2 may sign reports off");
          browser.press("Close");
          browser.choose(".reports-csv", surveys);
          browser.field("key").sendKeys("Job", Keys.ENTER);
          browser.press("Import these reports");
          browser.awaitText(".list", "Survey due");
        });
    on(browser, "tablet-2").press("Survey due");
    browser.awaitText(".report", "Sign off");
    browser.press("Reports");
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

  /** On a form that the demo's office has published, with tablet-1 as the approver. */
  private void issueAReport(Browser browser, Path organization) throws IOException {
    on(browser, "tablet-1").press("Reports");
    browser.press("New report");
    browser.press("Thickness measurement");
    browser.awaitText(".form", "Ultrasonic gauge");
    browser.field("/vessel").sendKeys("MV Aurora");
    Path readings =
        Files.writeString(
            dir.resolve("a.csv"), "Point;Measured (mm)\r\nFrame 12;11,5\r\nFrame 13;thin");
    browser.choose(".csv", readings);
    browser.awaitText(
        "dialog", "1 row to add, 0 to change and 0 unchanged. 1 row will be left out.");
    browser.screenshot("demo-import");
    browser.press("Import these rows");
    browser.awaitText("dialog", "The other rows were imported");
    browser.press("Close");
    on(browser, "tablet-2").press("Reports");
    browser.press("Thickness measurement");
    browser.field("/readings/0/measured");

    flip(browser, "tablet-1");
    browser.field("/gauge/serial").sendKeys("G-7");
    flip(browser, "tablet-2");
    browser.press("Add reading");
    browser.field("/readings/1/point").sendKeys("Frame 13");
    browser.field("/readings/1/measured").sendKeys("10.2");
    flip(browser, "tablet-2");
    flip(browser, "tablet-1");
    eventually(
        () ->
            assertThat(browser.field("/readings/1/measured").getDomProperty("value"))
                .isEqualTo("10.2"));

    flip(browser, "tablet-2");
    browser.awaitText(".sync", "Working offline");
    browser.field("/readings/0/measured").sendKeys(Keys.chord(Keys.CONTROL, "a"), "7.9");
    on(browser, "tablet-1").press("Sign off");
    browser.press("Sign this version");
    browser.awaitText(".sign-off h2", "Signed off");
    flip(browser, "tablet-2");
    browser.awaitText(".sign-off", "Amended since");
    assertThat(browser.field("/notes").isEnabled()).isFalse();
    browser.press("Amend report");
    browser.field("/notes").sendKeys("Scale removed.");
    awaitNotes(on(browser, "tablet-1"), "Scale removed.");
    browser.press("Sign off");
    browser.awaitText("dialog", "Reading 1 (Frame 12), measured: 11.5 mm → 7.9 mm");
    browser.field("reason").sendKeys("Measured again");
    browser.screenshot("demo-amended");
    browser.press("Sign this version");
    browser.awaitText(".sign-off", "Reason: Measured again");
    browser.press("Issue");

    eventually(
        () ->
            assertThat(dir)
                .isDirectoryContaining("glob:**/Thickness measurement, MV Aurora, *.html"));
    assertThat(new Shell(dir).ok("cat Thickness*.html")).contains(">7.9<", ">10.2<", "</html>");
    String verify = " Thickness*.html | blindrelay doc verify --org " + organization;
    assertThat(new Shell(dir).ok("cat" + verify)).contains("signed it off as tablet-1");
    new Shell(dir).fails(Exit.FAILED, "sed 's/>7.9</>11.5</'" + verify, "was changed");
  }

  private static Browser on(Browser browser, String tablet) {
    browser.driver.switchTo().defaultContent();
    browser.driver.switchTo().frame(browser.find("iframe[title='" + tablet + "']"));
    return browser;
  }

  private static void flip(Browser browser, String tablet) {
    browser.driver.switchTo().defaultContent();
    browser.tap("[aria-label='" + tablet + " offline']");
    on(browser, tablet);
  }

  private static void awaitNotes(Browser browser, String notes) {
    eventually(() -> assertThat(browser.field("/notes").getDomProperty("value")).isEqualTo(notes));
  }
}
