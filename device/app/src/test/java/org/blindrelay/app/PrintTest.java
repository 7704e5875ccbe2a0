package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonObject;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What reaches the paper. The PDFs are left under target/screenshots, to be looked at. */
@Tag("slow")
class PrintTest extends OpenSurvey {
  private static final String TITLE =
      "Annual survey" + " of hull and machinery".repeat(6) + ", end";
  private static final List<String> NOTES = numbered("Line %d of the notes.", 70);
  private static final List<String> FINDINGS = numbered("Pitting at frame %d.", 25);

  @AfterEach
  void backToTheScreen() {
    emulate("");
  }

  @Test
  void aLongReportIsPrintedWhole() throws IOException {
    showALongReport();

    String pdf = print("report");

    assertThat(Pattern.compile("/Type /Page\\b").matcher(pdf).results()).hasSizeGreaterThan(3);
    assertThat(textOnPaper())
        .contains(TITLE, "2027-01-05", "On this device only")
        .containsSubsequence(NOTES)
        .containsSubsequence(FINDINGS)
        .containsPattern("Shell plating\\s+Defect\\s+Frames and welds\\s+—")
        .containsPattern("Severity\\s+Major\\s+☑\\s+Rectified")
        .doesNotContain("Good", "Minor", "Add finding", "Delete report");
  }

  @Test
  void thePrintButtonWaitsForPhotosThatWereNeverScrolledTo() throws IOException {
    showALongReport();
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(321, 200, BufferedImage.TYPE_INT_RGB), "png", png);
    ship.ours(SURVEY).attach("bow.png", png.toByteArray());
    browser.find(".photo");
    browser.driver.executeScript("print = () => (window.isPrinting = true)");

    browser.press("Print");

    eventually(() -> assertThat(browser.driver.executeScript("return isPrinting")).isEqualTo(true));
    assertThat(print("photo").contains("/Width 321")).as("whether it has the photo").isTrue();
  }

  @Test
  void bothSidesOfAnOpenConflictArePrinted() throws IOException {
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Australis"));
    ship.meet();
    browser.find(".disputed");
    print("conflict");

    assertThat(textOnPaper()).contains("MV Borealis", "MV Australis");
  }

  @ParameterizedTest
  @CsvSource({"3, 15", "3, 40", "12, 11", "60, 2"})
  void anIssuedTableFitsAcrossThePaper(int columns, int letters) throws IOException {
    String row =
        IntStream.range(10, 10 + columns)
            .mapToObj(column -> "\"%s%d\": %d".formatted("M".repeat(letters - 2), column, column))
            .collect(joining(",", "{", "}"));
    Document survey = ship.theirs(SURVEY);
    survey.put("{\"readings\": [" + row + "]}");
    openIssued(survey);
    assertThat(
            browser.driver.executeScript(
                """
                document.body.style.width = '178mm';
                const edge = document.body.getBoundingClientRect().right + 1;
                return [...document.querySelectorAll('td:has(bdi)')]
                  .filter((cell) => cell.getBoundingClientRect().right <= edge).length;"""))
        .isEqualTo((long) columns);
  }

  // page-5
  @ParameterizedTest
  @CsvSource({"5,11875.5", "6,2027-01-05", "7,(11875.5mm)", "8,123456789012.25", "14,-11875.5"})
  void noFigureIsBrokenOrCutOffOnPaper(int columns, String inRemark) throws IOException {
    Random random = new Random(columns);
    JsonObject fields = new JsonObject();
    JsonObject row = new JsonObject();
    for (int i = 0; i < columns; i++) {
      String figure = "%d.25".formatted(random.nextLong(10_000, 10_000_000_000L));
      String value =
          i == 1
              ? "\"Pitted to %s in places.%s\"".formatted(inRemark, " Sound elsewhere.".repeat(9))
              : List.of(figure, "-" + figure, "\"2027-01-05\"").get(random.nextInt(3));
      String type = value.startsWith("\"") ? "string" : "number";
      fields.add("column" + i, Json.parse("{\"type\": \"" + type + "\"}"));
      row.add("column" + i, Json.parse(value));
    }
    Form form =
        Form.parse(
            """
            {"$id": "tanks", "properties": {"rows": {"type": "array", "items": {"properties": %s}}}}"""
                .formatted(fields));
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    Document survey = ship.theirs(SURVEY);
    survey.put("{\"$form\": \"%s\", \"rows\": [%s]}".formatted(form.id(), row));
    ship.meet();
    browser.field("/rows/0/column0");
    textOnPaper();
    assertThat(wholeFigures(".printout td")).as("in the app").isEqualTo(columns);
    print("figures-" + columns);

    openIssued(survey);
    assertThat(wholeFigures("td")).as("in the issued file").isEqualTo(columns);
    print("issued-figures-" + columns);
  }

  @Test
  void withNoCustomersCopyAKeyThatTheFormLacksIsIssuedOnlyOnceItWasNamed() {
    browser.driver.get("about:blank");
    ship.close();
    ship = new Ship(dir.resolve("earlier"), FormatLevel.OLDEST);
    Form form = Form.parse("{\"$id\": \"f\", \"properties\": {\"title\": {\"type\": \"string\"}}}");
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    Document survey = ship.theirs(SURVEY);
    survey.put(
        "{\"$form\": \"%s\", \"title\": \"Hold\", \"review\": \"Internal\"}".formatted(form.id()));
    survey.signOffs().sign(survey.heads(), "");
    ship.meet();
    openTheApp();
    browser.press("Hold");

    issueAndAnswer(false);
    browser.driver.navigate().refresh(); // A second press at once would count as a double tap.
    assertThat(downloads).isEmptyDirectory();
    issueAndAnswer(true);
    eventually(() -> assertThat(downloads.resolve("Hold.html")).content().contains("Internal"));
  }

  private static void issueAndAnswer(boolean yes) {
    browser.driver.executeScript("confirm = (text) => ((window.asked = text), " + yes + ")");
    browser.press("Issue");
    eventually(
        () ->
            assertThat(browser.driver.executeScript("return asked"))
                .asString()
                .contains("/review"));
  }

  /** Those in these cells that are on one line, and within the width of A4. */
  private static long wholeFigures(String cells) {
    return (Long)
        browser.driver.executeScript(
            """
            document.body.style.width = '178mm';
            const edge = document.body.getBoundingClientRect().right + 1;
            let whole = 0;
            const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
            for (let text; (text = texts.nextNode()); ) {
              const figure = /[-0-9.]{7,}/.exec(text.data);
              if (!figure || !text.parentElement.closest(arguments[0])) continue;
              const range = new Range();
              range.setStart(text, figure.index);
              range.setEnd(text, figure.index + figure[0].length);
              const lines = range.getClientRects();
              if (lines.length === 1 && lines[0].right <= edge) whole++;
            }
            return whole;""",
            cells);
  }

  private void openIssued(Document survey) throws IOException {
    ByteArrayOutputStream issued = new ByteArrayOutputStream();
    survey.signOffs().issue(survey.signOffs().sign(survey.heads(), "").id(), issued);
    PublicFile organization = ship.shipmate.publicFile(gap -> {});
    assertThat(
            IssuedReport.verify(new ByteArrayInputStream(issued.toByteArray()), organization)
                .value())
        .isEqualTo(survey.read());

    Path file = Files.write(dir.resolve("issued.html"), issued.toByteArray());
    browser.driver.get(file.toUri().toString());
    emulate("print");
  }

  private void showALongReport() {
    String finding = "{\"text\": \"%s\", \"severity\": \"major\", \"closed\": true}";
    ship.ours(SURVEY)
        .overwrite(
            """
            {"title": "%s", "date": "2027-01-05", "hull": {"plating": "defect"},
             "notes": "%s", "findings": [%s]}"""
                .formatted(
                    TITLE,
                    String.join("\\n", NOTES),
                    FINDINGS.stream().map(finding::formatted).collect(joining(","))));
    browser.field("/findings/24/text");
  }

  private static String print(String name) throws IOException {
    Object data = browser.driver.executeCdpCommand("Page.printToPDF", Map.of()).get("data");
    byte[] pdf = Base64.getDecoder().decode((String) data);
    Files.write(Files.createDirectories(Path.of("target/screenshots")).resolve(name + ".pdf"), pdf);
    return new String(pdf, ISO_8859_1);
  }

  private static String textOnPaper() {
    browser.driver.executeScript("dispatchEvent(new Event('beforeprint'))");
    emulate("print");
    return browser.find("body").getText();
  }

  private static void emulate(String media) {
    browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", media));
  }

  private static List<String> numbered(String format, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(format::formatted).toList();
  }
}
