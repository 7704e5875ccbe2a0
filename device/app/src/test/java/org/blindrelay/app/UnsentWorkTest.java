package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.blindrelay.access.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;

/** What the page holds while the device has not stored it, and what it says meanwhile. */
@Tag("slow")
class UnsentWorkTest extends OpenSurvey {
  @Test
  void typingWhileTheProcessIsPausedIsNotCalledStoredAndOutlivesThePage() {
    ship.pause();
    browser.field("/notes").sendKeys(" Keel bent.");
    assertThat(browser.find(".state").getText()).containsAnyOf("Storing", "Not stored yet");
    assertThat(browser.find(".row .badges").getText()).containsAnyOf("Storing", "Not stored yet");
    assertThat(browser.find(".sync").getText()).containsAnyOf("storing", "Not stored yet");
    browser.awaitText(".unsent-warning", "This browser keeps");
    browser.screenshot("paused");
    browser.driver.get("about:blank");
    ship.resume();
    openTheApp();
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry. Keel bent."));
  }

  @Test
  void aPageShowsNoStatusOfAProcessThatHasFallenSilent() {
    browser.find("body.following");
    ship.pause();
    browser.awaitText(".sync", "App not answering");
    ship.resume();
    eventually(() -> assertThat(browser.find(".sync").getText()).doesNotContain("App not"));
  }

  @Test
  void aTabThatComesBackIntoSightNoticesASilentProcess() {
    browser.find("body.following");
    String first = browser.driver.getWindowHandle();
    browser.driver.switchTo().newWindow(WindowType.TAB);
    ship.pause();
    browser.driver.close();
    browser.driver.switchTo().window(first);
    browser.awaitText(".sync", "App not answering");
  }

  @Test
  void theFormUnlocksOnceThereIsRoomThoughAStoredPhotosFileHasGone() throws IOException {
    String origin = "http://127.0.0.1:" + ship.app.server().port();
    String quota = "Storage.overrideQuotaForOrigin";
    browser.driver.executeCdpCommand(quota, Map.of("origin", origin, "quotaSize", 14 << 20));
    try {
      ship.stop();
      Path small = Files.write(dir.resolve("keel.raw"), new byte[2 << 20]);
      addPhotos(List.of(small));
      browser.awaitText(".unsent-warning", "This browser keeps");
      Files.delete(small);
      addPhotos(List.of(Files.write(dir.resolve("hold.raw"), new byte[20 << 20])));
      browser.awaitText(".unsent-warning", "This browser cannot keep them");
    } finally {
      browser.driver.executeCdpCommand(quota, Map.of("origin", origin));
    }
    browser.awaitText(".unsent-warning", "This browser keeps");
    assertThat(browser.field("/notes").isEnabled()).isTrue();
    ship.serve();
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(2));
  }

  @Test
  void twentyPhotosAndANoteSurviveAReloadAtOnce() throws IOException {
    byte[] content = new byte[9_000_000];
    new Random(1).nextBytes(content);
    List<Path> photos = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      byte[] photo = Arrays.copyOf(content, i == 19 ? content.length : 3_000_000);
      photos.add(Files.write(dir.resolve("IMG_" + i + ".raw"), photo));
    }
    WebElement notes = browser.field("/notes");
    ship.pause();
    addPhotos(photos);
    notes.sendKeys(" Keel bent.");
    browser.driver.navigate().refresh();
    ship.resume();

    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(20));
    assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry. Keel bent.");
    for (String name : ship.ours(SURVEY).attachments()) {
      ByteArrayOutputStream stored = new ByteArrayOutputStream();
      ship.ours(SURVEY).attachment(name, stored);
      byte[] picked = Files.readAllBytes(dir.resolve(name.substring(name.indexOf("IMG_"))));
      assertThat(Arrays.equals(stored.toByteArray(), picked)).as(name).isTrue();
    }
    awaitStored();
    eventually(() -> assertThat(drafts()).isEmpty());
  }

  @Test
  void editsThatARemovalRefusedAreStoredOnceTheDeviceIsBack() {
    ship.stop();
    browser.rate("Shell plating", "defect");
    ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
    ship.meet();
    ship.serve();
    browser.awaitText(".unsent-warning", "Try again");

    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();

    eventually(
        () -> assertThat(browser.driver.findElements(By.cssSelector(".unsent-warning"))).isEmpty());
    assertThat(ship.ours(SURVEY).json()).contains("defect");
  }

  @Test
  void everyKindOfStepOutlivesThePage() {
    ship.theirs(SURVEY).attach("old.raw", new byte[1]);
    ship.meet();
    browser.find(".photo");
    ship.stop();
    browser.rate("Shell plating", "defect");
    browser.press("Undo");
    browser.press("old.raw");
    browser.press("Remove from report");
    browser.press("Delete report");
    browser.driver.switchTo().alert().accept();
    browser.driver.get("about:blank");

    ship.serve();
    openTheApp();
    eventually(() -> assertThat(ship.ours(SURVEY).isDeleted()).isTrue());
    ship.ours(SURVEY).restore();
    assertThat(ship.ours(SURVEY).attachments()).isEmpty();
    assertThat(ship.ours(SURVEY).json()).doesNotContain("defect");
    assertThat(ship.ours(SURVEY).history()).anyMatch(r -> r.summary().equals("set /hull/plating"));
  }

  @Test
  void aDraftInTheFirstFormatIsSentAndAPhotoThatItLacksIsNamed() {
    browser.driver.executeScript(
        """
        const [seen, id] = [arguments[0], crypto.randomUUID()];
        const draft = {
          space: 'aurora', name: 'survey', value: { title: 'Annual survey' }, seen: [seen],
          patches: [[{ op: 'splice', path: '/notes', at: 0, delete: 0, insert: 'Seen: ' }]],
          files: [{ name: 'bow.raw', id: `${id}/1` }, { name: 'keel.raw', id: `${id}/2` }],
        };
        return import('/js/storage.js').then(async ({ askKeeper }) => {
          await askKeeper('put', `${id}/2`, new Blob(['Keel']));
          await askKeeper('put', id, new Blob([JSON.stringify(draft)]));
        });""",
        ship.ours(SURVEY).heads().get(0).toString());
    browser.driver.navigate().refresh();
    browser.awaitText(".photo", "keel.raw");
    assertThat(stored("/notes")).isEqualTo("Seen: Bow sound. Stern dry.");
    browser.awaitText(".unsent-warning", "bow.raw was stored. Add it again.");
  }

  @Test
  void aPhotoForAReportThatAShipmateDeletedWaitsForItsRestoring() throws IOException {
    ship.stop();
    addPhotos(List.of(Files.writeString(dir.resolve("keel.raw"), "Keel")));
    ship.theirs(SURVEY).delete();
    ship.meet();
    ship.serve();
    browser.press("Restore report");
    browser.awaitText(".photo", "keel.raw");
  }

  @Test
  void restoringOvertakesAPhotoThatHasYetToBeRefused() throws IOException {
    browser.driver.executeScript(
        """
        const plain = window.fetch;
        const released = new Promise((resolve) => (window.release = resolve));
        window.fetch = async (url, options) => {
          if (options?.method === 'PUT') await released;
          return plain(url, options);
        };
        """);
    addPhotos(List.of(Files.writeString(dir.resolve("keel.raw"), "Keel")));
    ship.theirs(SURVEY).delete();
    ship.meet();
    browser.press("Restore report");
    browser.driver.executeScript("window.release()");
    browser.awaitText(".photo", "keel.raw");
  }

  @Test
  void theOpenReportIsKeptAcrossAReloadButNotItsName() {
    browser.driver.navigate().refresh();
    assertThat(value(browser.field("/notes"))).isEqualTo("Bow sound. Stern dry.");
    Object kept =
        browser.driver.executeScript(
            "return JSON.stringify([sessionStorage, localStorage, history.state, location.href])");
    assertThat(kept.toString()).doesNotContain(SURVEY, Ship.SPACE);
  }

  @Test
  void editsMadeWhileTheAppIsDownOutliveThePageEncrypted() throws IOException {
    ship.stop();
    browser.field("/notes").sendKeys(" Keel bent.");
    Path photo = Files.writeString(dir.resolve("Keel.png"), "Keel");
    browser.driver.findElement(By.cssSelector(".report [type=file]")).sendKeys(photo.toString());
    eventually(() -> assertThat(drafts()).hasSize(2));
    browser.awaitText(".unsent-warning", "This browser keeps");
    assertThat(drafts()).noneMatch(record -> record.toString().contains("Keel"));
    browser.driver.get("about:blank");

    ship.theirs(SURVEY).edit(edit -> edit.splice("/notes", 0, 0, "Seen: "));
    ship.meet();
    ship.serve();
    openTheApp();
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(1));
    assertThat(stored("/notes")).isEqualTo("Seen: Bow sound. Stern dry. Keel bent.");
    eventually(() -> assertThat(drafts()).isEmpty());
  }

  /** Each record in the browser's storage, as text. */
  private static List<?> drafts() {
    return (List<?>)
        browser.driver.executeScript(
            """
            const result = (request) => new Promise((done) => (request.onsuccess = () => done(request.result)));
            return result(indexedDB.open('blindrelay'))
              .then((base) => result(base.transaction('drafts').objectStore('drafts').getAll()))
              .then((all) => all.map(({ bytes }) => new TextDecoder('latin1').decode(bytes)));""");
  }

  @Test
  void anEditWhoseAnswerIsLostIsMadeOnce() {
    browser.driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (target, options) => {
          const response = await real(target, options);
          if (!target.endsWith('/edits')) return response;
          window.fetch = real;
          throw new TypeError('lost');
        };""");
    browser.field("/notes").sendKeys("12");
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry.12"));
  }

  @Test
  void aDeletionThatIsSentAgainLeavesAShipmatesRestoringAlone() {
    loseTheAnswerToTheNextWrite();
    browser.press("Delete report");
    browser.driver.switchTo().alert().accept();
    sendAgainAfter(() -> ship.ours(SURVEY).isDeleted(), ship.theirs(SURVEY)::restore);
    assertThat(ship.ours(SURVEY).exists()).isTrue();
  }

  @Test
  void aRestoringThatIsSentAgainLeavesAShipmatesDeletionAlone() {
    ship.theirs(SURVEY).delete();
    ship.meet();
    loseTheAnswerToTheNextWrite();
    browser.press("Restore report");
    sendAgainAfter(() -> ship.ours(SURVEY).exists(), ship.theirs(SURVEY)::delete);
    assertThat(ship.ours(SURVEY).isDeleted()).isTrue();
  }

  @Test
  void aPhotosRemovalThatIsSentAgainLeavesAShipmatesNewPhotoAlone() {
    Runnable attach = () -> ship.theirs(SURVEY).attach("bow.raw", new byte[1]);
    attach.run();
    ship.meet();
    browser.press("bow.raw");
    loseTheAnswerToTheNextWrite();
    browser.press("Remove from report");
    sendAgainAfter(() -> ship.ours(SURVEY).attachments().isEmpty(), attach);
    assertThat(ship.ours(SURVEY).attachments()).containsExactly("bow.raw");
  }

  @Test
  void aPhotoThatIsSentAgainLeavesAShipmatesRemovalAlone() throws IOException {
    loseTheAnswerToTheNextWrite();
    addPhotos(List.of(Files.writeString(dir.resolve("keel.raw"), "Keel")));
    sendAgainAfter(
        () -> !ship.ours(SURVEY).attachments().isEmpty() && drafts().size() == 2,
        () -> {
          String name = ship.theirs(SURVEY).attachments().get(0);
          ship.theirs(SURVEY).edit(edit -> edit.detach(name));
        });
    assertThat(ship.ours(SURVEY).attachments()).isEmpty();
  }

  private void loseTheAnswerToTheNextWrite() {
    browser.driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (target, options) => {
          const response = await real(target, options);
          const isWrite = target.includes('/documents/') && options.method !== 'GET';
          return isWrite ? new Promise(() => {}) : response;
        };""");
  }

  /** Once the device has made the write, closes the page, lets a shipmate act, and opens it. */
  private void sendAgainAfter(BooleanSupplier isMade, Runnable shipmate) {
    eventually(() -> assertThat(isMade.getAsBoolean()).isTrue());
    eventually(() -> assertThat(drafts()).isNotEmpty());
    browser.driver.get("about:blank");
    ship.meet();
    shipmate.run();
    ship.meet();
    openTheApp();
    browser.find(".list");
    eventually(() -> assertThat(drafts()).isEmpty());
  }

  @Test
  void aRefusedEditIsKeptUntilTheUserDecides() {
    ship.stop();
    browser.field("/notes").sendKeys(" Keel bent.");
    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.READER);
    ship.meet();
    ship.serve();
    browser.awaitText(".unsent-warning", "Try again");
    browser.screenshot("refused");
    browser.press("Save a copy");
    Path copy = downloads.resolve(SURVEY + ".json");
    eventually(() -> assertThat(copy).content(UTF_8).contains("Keel bent."));

    ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
    ship.meet();
    browser.press("Try again");
    eventually(() -> assertThat(stored("/notes")).isEqualTo("Bow sound. Stern dry. Keel bent."));
  }

  @Test
  void theListOfWhatIsNotSavedHasDeletionsAndReportsThatOnlyThePageHas() {
    ship.ours(SURVEY).delete();
    browser.driver.findElement(By.xpath("//label[span='Not saved']/input")).click();
    browser.awaitText(".rows", "Deleted");
    ship.stop();
    browser.press("New report");
    newTitle().sendKeys("Keel check");
    browser.awaitText(".rows", "Keel check");
  }
}
