package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpServer;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** The app as an inspector uses it, in a real browser. */
@Tag("slow")
class WebAppTest extends OpenSurvey {
  /** Real indexing is too quick to catch, so the page's query is held up and its status made up. */
  @Test
  void aListThatWaitsForIndexingSaysHowFarThatHasGot() {
    browser.driver.executeScript(
        """
        const real = fetch;
        const held = new Promise((resume) => (window.resume = resume));
        window.fetch = async (target, options) => {
          if (target.endsWith('/query')) await held;
          return target === '/v1/status'
            ? Response.json({ indexing: [{ space: 'aurora', percent: 40 }] })
            : real(target, options);
        };""");
    browser.find("[type=search]").sendKeys("keel");
    browser.awaitText(".indexing", "aurora: 40%");
    browser.screenshot("indexing");
    browser.driver.executeScript("resume()");
    browser.awaitText(".list", "No report matches.");
    eventually(
        () ->
            assertThat(browser.driver.findElement(By.className("indexing")).isDisplayed())
                .isFalse());
  }

  @Test
  void anInspectorWritesAReportAndFindsItAgain() throws IOException {
    browser.press("New report");
    newTitle().sendKeys("Tank check");
    browser.rate("Ballast tanks", "defect");
    browser.press("Add finding");
    browser.driver.switchTo().activeElement().sendKeys("Blistered coating");
    Path photo = dir.resolve("tank.png");
    ImageIO.write(new BufferedImage(40, 30, BufferedImage.TYPE_INT_RGB), "png", photo.toFile());
    browser.driver.findElement(By.cssSelector(".report [type=file]")).sendKeys(photo.toString());
    assertThat(browser.find(".photo img").getDomProperty("naturalWidth")).isEqualTo("40");
    browser.awaitText(".state", "On this device only");
    browser.awaitText(".sync", "Working offline");
    browser.screenshot("findings");

    String name = ship.tablet.space(Ship.SPACE).documents().get(0);
    assertThat(ship.ours(name).json()).contains("Tank check", "Blistered coating", "defect");
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    ship.ours(name).attachment(ship.ours(name).attachments().get(0), stored);
    assertThat(photo).hasBinaryContent(stored.toByteArray());

    browser.press("tank.png");
    browser.press("Remove from report");
    eventually(() -> assertThat(ship.ours(name).attachments()).isEmpty());
    browser.press("Undo");
    browser.find(".photo img");

    browser.resize(768, 1024);
    browser.press("Reports");
    browser.awaitText(".list", "2 reports");
    browser.screenshot("portrait-list");
    browser.find("[type=search]").sendKeys("blister");
    browser.awaitText(".list", "1 report.");
    browser.press("Tank check");
    assertThat(value(browser.field("/findings/0/text"))).isEqualTo("Blistered coating");
    browser.screenshot("portrait-report");
    assertThat(browser.driver.getCurrentUrl()).isEqualTo(ship.app.server().url() + "/");
  }

  @Test
  void typingWhileAShipmateTypesOnBothSidesOfTheCaretLosesNothing() {
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 21, 0, " Keel fair."));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "🚢"));
    ship.meet();
    WebElement notes = browser.field("/notes");
    eventually(() -> assertThat(value(notes)).startsWith("🚢"));
    notes.sendKeys(Keys.ARROW_LEFT.toString().repeat("Stern dry. Keel fair.".length()));

    AtomicBoolean typing = new AtomicBoolean(true);
    CompletableFuture<Integer> shipmate = CompletableFuture.supplyAsync(() -> typeAround(typing));
    String typed = "Frame 12 needs all its welds. ";
    try {
      typed.chars().forEach(letter -> notes.sendKeys(Character.toString(letter)));
    } finally {
      typing.set(false);
    }
    int edits = shipmate.join();
    String merged =
        "< ".repeat(edits) + "🚢Bow sound. " + typed + "Stern dry. Keel fair." + " >".repeat(edits);
    eventually(() -> assertThat(value(notes)).isEqualTo(merged));
    eventually(() -> assertThat(stored("/notes")).isEqualTo(merged));
  }

  private int typeAround(AtomicBoolean typing) {
    int edits = 0;
    do {
      ship.theirs(SURVEY)
          .edit(
              edit -> {
                edit.splice("/notes", 0, 0, "< ");
                edit.splice("/notes", edit.length("/notes"), 0, " >");
              });
      ship.meet();
      edits++;
    } while (typing.get());
    return edits;
  }

  @Test
  void aWordBeingComposedSurvivesAShipmatesEdit() {
    WebElement notes = browser.field("/notes");
    notes.sendKeys(" ");
    browser.driver.executeCdpCommand(
        "Input.imeSetComposition", Map.of("text", "sabi", "selectionStart", 4, "selectionEnd", 4));
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Seen: "));
    ship.theirs(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.meet();
    browser.awaitText(".list", "MV Borealis");
    browser.driver.executeCdpCommand("Input.insertText", Map.of("text", "錆"));
    eventually(() -> assertThat(value(notes)).isEqualTo("Seen: Bow sound. Stern dry. 錆"));
  }

  @Test
  void typingStaysInItsFindingWhenAShipmateRemovesTheOneAbove() {
    WebElement weld = browser.field("/findings/1/text");
    weld.sendKeys(" in");
    ship.theirs(SURVEY).edit(edit -> edit.remove("/findings/0"));
    ship.meet();
    eventually(() -> assertThat(weld.getDomAttribute("name")).isEqualTo("/findings/0/text"));
    browser.driver.switchTo().activeElement().sendKeys(" tank 3");
    eventually(() -> assertThat(stored("/findings/0/text")).isEqualTo("Cracked weld in tank 3"));
  }

  @Test
  void aDoubleTapOnABinRemovesOneFinding() {
    ship.ours(SURVEY).edit(edit -> edit.insert("/findings", 2, new JsonObject()));
    browser.field("/findings/2/text");
    browser.doubleTap("[aria-label='Remove finding']");
    typeAndAwait();
    assertThat(ship.ours(SURVEY).get("/findings").orElseThrow().getAsJsonArray()).hasSize(2);
  }

  @Test
  void aDoubleTapOnRectifiedTicksIt() {
    browser.doubleTap(".check span");
    typeAndAwait();
    assertThat(stored("/findings/0/closed")).isEqualTo("true");
  }

  @Test
  void aDoubleTapOnNewReportMakesOneReport() {
    browser.doubleTap(".list .primary");
    newTitle().sendKeys("Tank check");
    browser.awaitText(".list", "Tank check");
    assertThat(ship.tablet.space(Ship.SPACE).documents()).hasSize(2);
  }

  @Test
  void undoTakesBackOurOwnStepsAndLeavesAShipmatesTyping() {
    WebElement notes = browser.field("/notes");
    browser.driver.executeScript("performance.now = () => 0"); // However slowly keys come.
    notes.sendKeys(" Keel bent.");
    browser.press("Remove finding");
    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Seen: "));
    ship.meet();
    eventually(() -> assertThat(value(notes)).startsWith("Seen: "));

    browser.press("Undo");
    eventually(() -> assertThat(value(browser.field("/findings/0/text"))).isEqualTo("Worn anode"));
    notes.sendKeys(Keys.chord(Keys.CONTROL, "z"));
    eventually(() -> assertThat(value(notes)).isEqualTo("Seen: Bow sound. Stern dry."));
    browser.press("Redo");
    eventually(() -> assertThat(value(notes)).isEqualTo("Seen: Bow sound. Stern dry. Keel bent."));
  }

  @Test
  void aReportThatAShipmateDeletedCanBeRestored() {
    ship.theirs(SURVEY).delete();
    browser.field("/notes").sendKeys(" Keel bent.");
    ship.meet();
    browser.press("Restore report");
    assertThat(value(browser.field("/notes"))).endsWith("Keel bent.");
  }

  @Test
  void aDeletedReportIsFoundAndRestoredLater() {
    ship.theirs(SURVEY).delete();
    ship.meet();
    browser.driver.navigate().refresh();
    browser.awaitText(".list", "No reports yet");
    browser.tap(".list .segments label:last-child");
    browser.press("Annual survey");
    browser.awaitText(".report-notes", "This report is deleted");
    browser.screenshot("deleted");
    browser.press("Restore report");
    assertThat(value(browser.field("/notes"))).isEqualTo("Bow sound. Stern dry.");
    browser.awaitText(".list", "No report matches");
  }

  @Test
  void editsMadeWhileTheAppIsDownAreFlaggedKeptFromAStrangerAndStoredOnItsReturn()
      throws IOException {
    int port = ship.app.server().port();
    ship.stop();
    browser.awaitText(".sync", "App not running");
    List<String> overheard = new CopyOnWriteArrayList<>();
    HttpServer stranger = serve(port, "{\"run\": \"1\", \"proof\": \"2\"}", overheard);
    try {
      browser.field("/notes").sendKeys(" Keel bent.");
      browser.awaitText(".unsent-warning", "not stored");
      browser.awaitText(".state", "Not stored yet");
      browser.screenshot("app-down");
      eventually(() -> assertThat(overheard).hasSizeGreaterThan(1));
    } finally {
      stranger.stop(0);
    }
    assertThat(overheard).containsOnly("/v1/hello null");

    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Seen: "));
    ship.meet();
    ship.serve();
    String merged = "Seen: Bow sound. Stern dry. Keel bent.";
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo(merged));
    assertThat(stored("/notes")).isEqualTo(merged);
    assertThat(browser.driver.findElements(By.cssSelector(".unsent-warning"))).isEmpty();
  }

  @Test
  void aWorkerThatCameFromAStrangerIsGivenNothing() throws IOException {
    int port = ship.app.server().port();
    typeAndAwait();
    browser.driver.executeScript("return import('/js/storage.js').then((m) => m.askKeeper('ids'))");
    ship.stop();
    browser.awaitText(".sync", "App not running");
    String worker =
        """
        onmessage = () => new BroadcastChannel('heard').postMessage(1);
        onactivate = (event) => event.waitUntil(new Promise(() => {})); // It never gives way.
        """;
    HttpServer stranger = serve(port, worker, null);
    try {
      // A browser looks for a new version of a worker by itself, about once a day.
      browser.driver.executeScript(
          """
          (window.channel = new BroadcastChannel('heard')).onmessage = () => (window.heard = true);
          return navigator.serviceWorker.getRegistration('/js/').then((found) => {
            const replaced = new Promise((done) => found.active.addEventListener('statechange', done));
            return found.update().then(() => replaced).then(() => {});
          });""");
      browser.field("/notes").sendKeys(" Keel");
      browser.awaitText(".unsent-warning", "may be lost");
    } finally {
      stranger.stop(0);
    }
    ship.serve();
    eventually(() -> assertThat(stored("/notes")).endsWith("Keel"));
    ship.pause();
    browser.field("/notes").sendKeys(" bent.");
    browser.awaitText(".unsent-warning", "This browser keeps");
    assertThat(browser.driver.executeScript("return window.heard")).isNull();
  }

  @Test
  void aPasteTooLongForOneChangeIsStoredWhole() {
    browser.field("/notes").sendKeys(" ");
    String log = "Ångström 🚢 reading\n".repeat(11_000);
    browser.driver.executeScript(
        "arguments[0].value += arguments[1]; arguments[0].dispatchEvent(new Event('input'))",
        browser.field("/notes"),
        log);
    eventually(() -> assertThat(stored("/notes").equals("Bow sound. Stern dry. " + log)).isTrue());
  }

  @Test
  void markupAndOddValuesFromAShipmateStayText() {
    String markup = "<img src=x onerror=alert(1)>";
    ship.theirs(SURVEY)
        .put(
            """
            {"title": "%1$s", "vessel": {"a": 1}, "hull": "%1$s", "__proto__": {"x": "%1$s"},
             "findings": ["%1$s", null, {"id": 1}, {"id": 1}], "big": 12345678901234567890.10}"""
                .formatted(markup));
    ship.theirs(SURVEY).attach(markup + ".png", "<svg onload='alert(1)'/>".getBytes(UTF_8));
    ship.meet();
    browser.awaitText(".row", markup);
    browser.awaitText("pre", "12345678901234567890.10");
    browser.awaitText(".photo", markup);
    assertThat(value(browser.field("/findings/0"))).isEqualTo(markup);
    assertThat(browser.driver.findElements(By.cssSelector("[onerror], [onload]"))).isEmpty();
    browser.rate("Shell plating", "good");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("{\"plating\":\"good\"}"));
  }

  @Test
  void aPageOnAnotherPortCanNeitherCallNorFrameTheApp() throws IOException {
    String app = ship.app.server().url();
    HttpServer other = serve(0, "<iframe src='" + ship.app.server().link() + "'></iframe>", null);
    try {
      browser.driver.get("http://127.0.0.1:" + other.getAddress().getPort());
      Object outcome =
          browser.driver.executeScript(
              """
              const headers = { Authorization: 'Bearer ' + arguments[1] };
              return fetch(arguments[0], { method: 'DELETE', headers }).then(() => 'done', () => 'refused');""",
              app + "/v1/spaces/aurora/documents/survey",
              ship.app.server().token());
      assertThat(outcome).isEqualTo("refused");
      assertThat(ship.ours(SURVEY).exists()).isTrue();
      assertThat(browser.driver.manage().logs().get("browser"))
          .anyMatch(entry -> entry.getMessage().contains("frame-ancestors"));
    } finally {
      other.stop(0);
    }
  }

  @Test
  void theSyncStatusSaysWhyWorkIsNotSaved() {
    browser.press("Working offline");
    browser.press("Go online");
    browser.awaitText(".sync-details", "Not synced · 1 to send");
    browser.awaitText(".sync-details .note", "cluster");
    browser.screenshot("sync");
    browser.press("Work offline");
    browser.awaitText(".sync-details", "Working offline");
  }

  @Test
  void everyControlHasALabelAndIsLargeEnoughToTouch() {
    Object faults =
        browser.driver.executeScript(
            """
            return [...document.querySelectorAll('button, input, textarea, select')]
              .filter((control) => control.checkVisibility())
              .filter((control) => {
                const target = control.labels[0] ?? control;
                const { width, height } = target.getBoundingClientRect();
                return Math.min(width, height) < 44 || !(control.ariaLabel ?? target.textContent);
              })
              .map((control) => control.outerHTML);""");
    assertThat((List<?>) faults).isEmpty();
  }

  /** Chromium writes every other control's state to its session file, unencrypted. */
  @Test
  void noControlLetsTheBrowserRememberIt() {
    assertThat(browser.driver.findElements(By.cssSelector("input, textarea, select")))
        .isNotEmpty()
        .allMatch(control -> "off".equals(control.getDomAttribute("autocomplete")));
  }

  /** Another program's server, which notes each request's path and credentials. */
  private static HttpServer serve(int port, String answer, List<String> requests)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          if (requests != null) {
            String token = exchange.getRequestHeaders().getFirst("Authorization");
            requests.add(exchange.getRequestURI().getPath() + " " + token);
          }
          boolean isScript = exchange.getRequestURI().getPath().endsWith(".js");
          exchange
              .getResponseHeaders()
              .set("Content-Type", isScript ? "text/javascript" : "text/html");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    return server;
  }
}
