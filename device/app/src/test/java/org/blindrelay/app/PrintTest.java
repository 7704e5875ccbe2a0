package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.blindrelay.client.Document;
import org.blindrelay.client.IssuedReport;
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
    ByteArrayOutputStream issued = new ByteArrayOutputStream();
    survey.signOffs().issue(survey.signOffs().sign(survey.heads(), "").id(), issued);
    assertThat(IssuedReport.verify(new ByteArrayInputStream(issued.toByteArray())).value())
        .isEqualTo(survey.read());

    Path file = Files.write(dir.resolve("issued.html"), issued.toByteArray());
    browser.driver.get(file.toUri().toString());
    emulate("print");
    assertThat(
            browser.driver.executeScript(
                """
                document.body.style.width = '178mm';
                const edge = document.body.getBoundingClientRect().right + 1;
                return [...document.querySelectorAll('td:has(bdi)')]
                  .filter((cell) => cell.getBoundingClientRect().right <= edge).length;"""))
        .isEqualTo((long) columns);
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
