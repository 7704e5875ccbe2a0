package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.WindowType;

/** Unsent edits when the app comes back on another port, or the browser's storage fails. */
@Tag("slow")
class StrandedDraftsTest extends OpenSurvey {
  private static final String TYPED = "Bow sound. Stern dry. Keel bent.";

  private int port;

  @BeforeEach
  void typeWhileTheAppIsDown() {
    port = ship.app.server().port();
    ship.stop();
    browser.field("/notes").sendKeys(" Keel bent.");
    browser.awaitText(".unsent-warning", "This browser keeps");
  }

  @Test
  void aClosedPagesWorkIsFetchedOnceItsPortIsFreeThoughTheAppHasRestartedAgain()
      throws IOException {
    keepAPhoto();
    browser.driver.get("about:blank");
    try (ServerSocket unused = occupyThePort()) {
      ship.serve();
      ship.stop();
      ship.serve();
      openTheApp();
      browser.press("Annual survey");
      assertThat(value(browser.field("/notes"))).doesNotContain("Keel");
      browser.awaitText(".unsent-warning", "port " + port);
      browser.awaitText(".sync", "edits may be missing");
    }
    browser.awaitText(".photo", "keel.raw");
    assertThat(stored("/notes")).isEqualTo(TYPED);
    eventually(() -> assertThat(browser.find(".sync").getText()).doesNotContain("missing"));
    eventually(() -> assertThat(isFree()).isTrue());
  }

  @Test
  void aPageThatIsStillOpenCarriesOn() throws IOException {
    try (ServerSocket unused = occupyThePort()) {
      ship.serve();
    }
    String old = browser.driver.getWindowHandle();
    String next = browser.driver.switchTo().newWindow(WindowType.WINDOW).getWindowHandle();
    try {
      openTheApp();
      eventually(() -> assertThat(stored("/notes")).isEqualTo(TYPED));
      browser.driver.switchTo().window(old);
      typeAndAwait();
    } finally {
      browser.driver.switchTo().window(next).close();
      browser.driver.switchTo().window(old);
    }
  }

  @Test
  void anOldTabTellsOfAPortThatTheAppHadSinceAndFetchesItsWorkWithAReload() throws IOException {
    try (ServerSocket unused = occupyThePort()) {
      ship.serve();
      browser.inAnotherWindow(
          () -> {
            openTheApp();
            browser.press("Annual survey");
            browser.field("/notes");
            ship.stop();
            browser.field("/vessel").sendKeys(" II");
            browser.awaitText(".unsent-warning", "This browser keeps");
          });
    }
    ship.serve(port);
    browser.awaitText(".sync", "edits may be missing");
    eventually(() -> assertThat(stored("/notes")).isEqualTo(TYPED));
    awaitStored();
    browser.press("Reload");
    eventually(() -> assertThat(stored("/vessel")).isEqualTo("MV Aurora II"));
  }

  @Test
  void aDraftThatIsClearedAwayIsStoredAgain() {
    clear("indexeddb");
    eventually(() -> assertThat(askTheKeeperForIds()).hasSize(1));
    browser.driver.get("about:blank");
    ship.serve();
    openTheApp();
    eventually(() -> assertThat(stored("/notes")).isEqualTo(TYPED));
  }

  @Test
  void theFormLocksWhileNothingButThePageHasTheEdits() {
    clear("all");
    browser.awaitText(".unsent-warning", "This browser cannot keep them");
    assertThat(browser.field("/notes").isEnabled()).isFalse();
    ship.serve();
    awaitStored();
    assertThat(stored("/notes")).isEqualTo(TYPED);
    typeAndAwait();
  }

  @Test
  void aPhotoWhoseFileHasGoneIsSentFromTheBrowsersCopy() throws IOException {
    Path file = keepAPhoto();
    Files.delete(file);
    ship.serve();
    browser.awaitText(".photo", "keel.raw");
    awaitStored();
  }

  @Test
  void aPhotoWithNeitherFileNorCopyIsNamedAtOnceAndHoldsNothingUp() throws IOException {
    Files.delete(keepAPhoto());
    clear("indexeddb");
    browser.awaitText(".unsent-list", "Neither the file of keel.raw");
    eventually(() -> assertThat(browser.field("/notes").isEnabled()).isTrue());
    ship.serve();
    awaitStored();
    assertThat(stored("/notes")).isEqualTo(TYPED);
  }

  private Path keepAPhoto() throws IOException {
    Path file = Files.writeString(dir.resolve("keel.raw"), "Keel");
    addPhotos(List.of(file));
    eventually(() -> assertThat(askTheKeeperForIds()).hasSize(2));
    return file;
  }

  private void clear(String types) {
    browser.driver.executeCdpCommand(
        "Storage.clearDataForOrigin",
        Map.of("origin", "http://127.0.0.1:" + port, "storageTypes", types));
  }

  private static List<?> askTheKeeperForIds() {
    return (List<?>)
        browser.driver.executeScript(
            "return import('/js/storage.js').then(({ askKeeper }) => askKeeper('ids'))");
  }

  private ServerSocket occupyThePort() throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private boolean isFree() {
    try (ServerSocket unused = occupyThePort()) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
