package org.blindrelay.app;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * Headless Chromium, from the PATH, which can reach only this machine. Naming both programs keeps
 * Selenium from running its manager, which would download them and report usage.
 */
public final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  public final ChromeDriver driver;

  /** Skips the test if the browser is not installed. */
  public Browser(Path downloads) {
    ChromeOptions options = new ChromeOptions().setBinary(program("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--no-first-run",
        "--no-proxy-server",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // It does not start as root otherwise.
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    options.setCapability("goog:loggingPrefs", Map.of("browser", "SEVERE"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(program("chromedriver"))
                .build(),
            options);
  }

  private static File program(String name) {
    Optional<File> found =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(dir -> new File(dir, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(found.isPresent(), name + " is not installed");
    return found.orElseThrow();
  }

  public void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Does something in a new window, which is then closed. */
  public void inAnotherWindow(Runnable work) {
    String first = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.WINDOW);
    try {
      work.run();
    } finally {
      driver.close();
      driver.switchTo().window(first);
    }
  }

  /** Repeats a check until it passes. */
  public static void eventually(Runnable check) {
    retry(
        () -> {
          check.run();
          return true;
        });
  }

  private static <T> T retry(Supplier<T> attempt) {
    for (long end = System.nanoTime() + PATIENCE.toNanos(); ; LockSupport.parkNanos(20_000_000)) {
      try {
        return attempt.get();
      } catch (AssertionError | WebDriverException e) {
        if (System.nanoTime() - end > 0) {
          throw e;
        }
      }
    }
  }

  /** Waits for an element to be shown. */
  public WebElement find(String css) {
    return retry(() -> shown(By.cssSelector(css)));
  }

  public WebElement field(String pointer) {
    return find("[name='" + pointer + "']");
  }

  /** Gives a file to a hidden file input. */
  public void choose(String css, Path file) {
    eventually(() -> driver.findElement(By.cssSelector(css)).sendKeys(file.toString()));
  }

  /** Clicks the button whose label has these words. */
  public void press(String words) {
    String path =
        "//*[self::button or @role='button'][contains(., '%1$s') or @aria-label='%1$s']"
            .formatted(words);
    eventually(() -> shown(By.xpath(path)).click());
  }

  /** Clicks an element, which the page may redraw or move just after it was found. */
  public void tap(String css) {
    eventually(() -> shown(By.cssSelector(css)).click());
  }

  /** Taps twice at one point, 150 ms apart by the events' clock, whatever is there by then. */
  public void doubleTap(String css) {
    List<?> point =
        (List<?>)
            driver.executeScript(
                """
                arguments[0].scrollIntoView({ block: 'end' });
                const { x, y, width, height } = arguments[0].getBoundingClientRect();
                return [x + width / 2, y + height / 2, Date.now() / 1000];""",
                find(css));
    for (int tap = 0; tap < 2; tap++) {
      for (String type : List.of("mousePressed", "mouseReleased")) {
        double time = ((Number) point.get(2)).doubleValue() + 0.15 * tap;
        driver.executeCdpCommand(
            "Input.dispatchMouseEvent",
            Map.of(
                "type",
                type,
                "x",
                point.get(0),
                "y",
                point.get(1),
                "timestamp",
                time,
                "button",
                "left",
                "clickCount",
                1));
      }
    }
  }

  public void rate(String item, String rating) {
    tap("[aria-label='%s'] label.%s".formatted(item, rating));
  }

  public void awaitText(String css, String words) {
    eventually(
        () -> {
          String text = shown(By.cssSelector(css)).getText();
          if (!text.contains(words)) {
            throw new AssertionError(css + " should say \"" + words + "\", but says: " + text);
          }
        });
  }

  private WebElement shown(By what) {
    return driver.findElements(what).stream()
        .filter(WebElement::isDisplayed)
        .findFirst()
        .orElseThrow(() -> new AssertionError("nothing is shown " + what));
  }

  /** Saves the screen under target/screenshots, to be looked at. */
  public void screenshot(String name) {
    try {
      Path dir = Files.createDirectories(Path.of("target/screenshots"));
      Files.write(dir.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    driver.quit();
  }
}
