package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.imageio.ImageIO;
import org.blindrelay.client.AttachmentPolicy;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

@Tag("slow")
class PhotosPageTest extends OpenSurvey {
  @Test
  void aPhotoIsStoredWithAPreviewAndSaysThatItIsNotSaved(@TempDir Path card) throws IOException {
    Path photo = Files.write(card.resolve("bow.png"), picture(1280));

    browser.driver.findElement(By.cssSelector(".report [type=file]")).sendKeys(photo.toString());

    browser.awaitText(".photo", "Not saved yet");
    String name = ship.ours(SURVEY).attachments().get(0);
    byte[] preview = ship.ours(SURVEY).preview(name).orElseThrow();
    assertThat(ImageIO.read(new ByteArrayInputStream(preview)).getWidth()).isEqualTo(320);
    browser.press("Send these photos first");
    browser.awaitText(".photo-tools", "These photos go first");
    browser.screenshot("unsaved-photo");
  }

  @Test
  void aPhotoThatHasNotComeShowsItsPreviewUntilItDoes() throws IOException {
    ship.tablet.space(Ship.SPACE).setAttachmentPolicy(AttachmentPolicy.ON_DEMAND);
    ship.theirs(SURVEY).attach("bow.png", new ByteArrayInputStream(picture(640)), picture(64));
    ship.meet();
    browser.awaitText(".photo", "Its author has not sent it yet");

    browser.press("Photo storage");
    awaitPictureOf("64");
    browser.tap("dialog option[value=pinned]");
    browser.screenshot("photo-storage");

    eventually(
        () -> assertThat(ship.ours(SURVEY).attachmentPolicy()).isEqualTo(AttachmentPolicy.PINNED));
    ship.meet();
    awaitPictureOf("640");
  }

  private void awaitPictureOf(String width) {
    eventually(
        () ->
            assertThat(browser.find(".photo img").getDomProperty("naturalWidth")).isEqualTo(width));
  }

  private static byte[] picture(int width) throws IOException {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(width, width / 2, BufferedImage.TYPE_INT_RGB), "png", png);
    return png.toByteArray();
  }
}
