package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

@Tag("slow")
class SmallFaultsTest extends OpenSurvey {
  @Test
  void aNumberMayHaveAPlusSign() {
    useTable("{}");
    browser.field("/rows/0/mm").sendKeys("+5");
    eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("\"mm\":5"));
  }

  @Test
  void aNewApproverMaySignTheReportThatIsOpen() {
    ship.shipmate.space(Ship.SPACE).appointApprover(ship.tablet.name());
    ship.meet();
    browser.press("Sign off");
    browser.awaitText("dialog", "Sign off this report");
  }

  @Test
  void nothingIsDownloadedWhileWorkingOffline() {
    browser.driver.executeScript(
        """
        const real = fetch;
        fetch = (url, ...rest) =>
          String(url).endsWith('bow.png') ? Promise.reject(new TypeError()) : real(url, ...rest)""");
    ship.ours(SURVEY).attach("bow.png", new byte[] {1});
    browser.tap(".photo");
    browser.press("Download");
    browser.awaitText("dialog .problem", "work offline");
  }

  @Test
  void aTableCountsTheProblemsThatItDoesNotList() {
    useTable("{}, {}, {}, {}, {}");
    browser.awaitText(".row-problems", "and 2 more");
  }

  @Test
  void photosThatArePickedTogetherKeepTheirOrder() throws IOException {
    browser.driver.executeScript("const now = Date.now(); Date.now = () => now");
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      files.add(Files.writeString(dir.resolve(i + ".raw"), "crack"));
    }
    addPhotos(files);
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(8));
    assertThat(ship.ours(SURVEY).attachments())
        .map(name -> name.substring(name.indexOf(' ')))
        .isSorted();
  }

  @Test
  void aPhotoThatIsOpenedBeforeItHasLoadedShows() throws IOException {
    browser.driver.executeScript("IntersectionObserver.prototype.observe = () => {}");
    ship.ours(SURVEY).attach("bow.png", picture(40));
    browser.tap(".photo");
    browser.find("dialog img");
  }

  @Test
  void whatWasSignedHasThePicturesThatWereSigned() throws IOException {
    Document theirs = ship.theirs(SURVEY);
    theirs.attach("bow.png", picture(40));
    theirs.signOffs().sign(theirs.heads(), "");
    theirs.attach("bow.png", picture(50));
    ship.meet();
    browser.press("See what was signed");
    browser.driver.executeScript(
        "arguments[0].scrollIntoView(false)", browser.find("dialog .form"));
    assertThat(browser.find("dialog img").getDomProperty("naturalWidth")).isEqualTo("40");
  }

  @Test
  void aPrintedTableBreaksNoWordForTheSakeOfALongCell() {
    useTable("{\"mm\": 12.345678, \"note\": \"%s\"}".formatted("Pitted all over. ".repeat(60)));
    browser.field("/rows/0/mm");
    browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", "print"));
    try {
      assertThat(
              browser.driver.executeScript(
                  """
                  dispatchEvent(new Event('beforeprint'));
                  const word = new Range();
                  word.selectNodeContents(document.querySelector('.printout td'));
                  return word.getClientRects().length"""))
          .isEqualTo(1L);
    } finally {
      browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of());
    }
  }

  private static byte[] picture(int width) throws IOException {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(width, 30, BufferedImage.TYPE_INT_RGB), "png", png);
    return png.toByteArray();
  }

  @Test
  void aLongStatusLeavesRoomForTheShipsName() {
    int width = browser.find(".top select").getSize().width;
    browser.resize(390, 740);
    assertThat(
            (Long)
                browser.driver.executeScript(
                    """
                document.querySelector('.sync span').textContent = 'Working offline · 10 to send · see notice';
                return document.querySelector('.top select').offsetWidth"""))
        .isGreaterThanOrEqualTo(width - 1);
  }

  @Test
  void aNumberShowsWithTheDecimalMarkThatItIsReadBy() {
    useTable("{\"mm\": 12.345}");
    browser.driver.executeCdpCommand("Emulation.setLocaleOverride", Map.of("locale", "de-DE"));
    try {
      browser.driver.navigate().refresh();
      browser.field("/rows/0/mm").sendKeys(Keys.END, Keys.BACK_SPACE, "6");
      eventually(() -> assertThat(ship.ours(SURVEY).json()).contains("\"mm\":12.346"));
    } finally {
      browser.driver.executeCdpCommand("Emulation.setLocaleOverride", Map.of());
    }
  }

  private void useTable(String rows) {
    Form form =
        Form.parse(
            """
            {"$id": "log", "type": "object", "properties": {"rows": {"type": "array", "items": {
              "type": "object", "required": ["mm"],
              "properties": {"mm": {"type": "number"}, "note": {"type": "string"}}}}}}""");
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    ship.theirs(SURVEY).put("{\"$form\": \"%s\", \"rows\": [%s]}".formatted(form.id(), rows));
    ship.meet();
  }
}
