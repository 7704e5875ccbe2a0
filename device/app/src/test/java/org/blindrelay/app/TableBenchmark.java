package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.interactions.Actions;

/** Types in a long table, and prints how long a key takes to be painted and to be stored. */
class TableBenchmark extends OpenSurvey {
  private static final int ROWS = Integer.getInteger("rows", 20_000);
  private static final int KEYS = 60;

  /** A key is stored when the answer to an edit with a text that long has reached the page. */
  private static final String WATCH =
      """
      Object.assign(window, { keys: [], painted: [], stored: [] });
      addEventListener('keydown', ({ timeStamp }) => {
        keys.push(timeStamp);
        requestAnimationFrame(() => setTimeout(() => painted.push(performance.now() - timeStamp)));
      }, true);
      const real = fetch;
      window.fetch = async (target, options) => {
        const typed = keys.length;
        const response = await real(target, options);
        const length = target.endsWith('/edits') ? options.body.match(/x*"}]/)[0].length - 3 : 0;
        while (stored.length < Math.min(length, typed)) stored.push(performance.now() - keys[stored.length]);
        return response;
      };""";

  private static final String REPORT =
      """
      const at = (times, share) => Math.round(times.toSorted((a, b) => a - b)[Math.floor(share * (times.length - 1))]);
      const line = (times) => `median ${at(times, 0.5)}, p90 ${at(times, 0.9)}, most ${at(times, 1)} ms`;
      return `painted: ${line(painted)}; stored: ${line(stored)}`;""";

  @Test
  void typeInACell() throws IOException {
    Path root = Path.of(System.getProperty("blindrelay.root"));
    Form form = Form.parse(Files.readString(root.resolve("example/forms/thickness.json")));
    Space office = ship.shipmate.space(Ship.SPACE);
    office.forms().publish(form);
    ship.theirs(SURVEY).put("{\"$form\": \"" + form.id() + "\", \"readings\": []}");
    Random random = new Random(1);
    byte[] file =
        IntStream.range(0, ROWS)
            .mapToObj(row -> "Frame " + row + ",12," + (70 + random.nextInt(50)) / 10.0)
            .collect(joining("\n", "point,original,measured\n", ""))
            .getBytes(UTF_8);
    office
        .spreadsheets()
        .importTable(
            SURVEY, "/readings", new ByteArrayInputStream(file), CsvOptions.keyedBy("point"));
    ship.meet();
    browser.field("/readings/2/point").click();
    browser.driver.executeScript("document.activeElement.setSelectionRange(99, 99);" + WATCH);
    Actions typing = new Actions(browser.driver).pause(Duration.ofSeconds(3));
    for (int key = 0; key < KEYS; key++) {
      typing.sendKeys("x").pause(Duration.ofMillis(key % 5 == 4 ? 700 : 80 + random.nextInt(160)));
    }
    typing.perform();
    eventually(
        () ->
            assertThat(browser.driver.executeScript("return stored.length"))
                .isEqualTo((long) KEYS));
    assertThat(stored("/readings/2/point")).isEqualTo("Frame 2" + "x".repeat(KEYS));
    System.out.println(ROWS + " rows, " + browser.driver.executeScript(REPORT));
  }
}
