package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.Map;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

@Tag("slow")
class OwnFormsTest extends OpenSurvey {
  private static final String FITS =
      "return [...document.querySelectorAll('.form :is(input, textarea, .segments span)')]"
          + ".every((e) => e.getBoundingClientRect().right <= innerWidth && e.scrollWidth <= e.clientWidth + 1)";

  @Test
  void aChecklistAsksForWhatADefectNeedsAndIsLockedOnceSigned() throws IOException {
    browser.resize(360, 740);
    office().appointApprover("tablet-1");
    use(
        "safety-checklist",
        "'briefed': true, 'fire': {'result': 'good'}, 'doors': {'result': 'na'}");
    browser.awaitText(".choice", "is required");
    assertThat(browser.find(".checklist").getText()).doesNotContain("What is wrong");
    browser.rate("Result", "defect");
    browser.field("/lifeboats/defect").sendKeys("Davit seized");
    browser.field("/persons").sendKeys("banana");
    browser.awaitText(".details", "must be a whole number");
    browser.screenshot("checklist-phone");
    browser.press("Sign off");
    browser.awaitText("dialog", "Lifeboats and rafts, Photos is required");
    browser.press("Close");

    browser.field("/persons").sendKeys(Keys.chord(Keys.CONTROL, "a"), "12");
    browser.field("/lifeboats/due").sendKeys("2027-02-02");
    Path photo = dir.resolve("davit.png");
    ImageIO.write(new BufferedImage(40, 30, BufferedImage.TYPE_INT_RGB), "png", photo.toFile());
    browser.driver.findElement(By.name("/lifeboats/photos")).sendKeys(photo.toString());
    browser.find(".item-photo img");
    eventually(() -> assertThat(ship.ours(SURVEY).problems()).isEmpty());
    awaitStored();
    browser.press("Sign off");
    browser.press("Sign this version");
    browser.awaitText(".sign-off", "Signed by tablet-1");
    assertThat(browser.field("/persons").isEnabled()).isFalse();
    browser.screenshot("signed-phone");

    assertThat(found("signed")).isEqualTo(1);
    office().withoutSync().withdrawApprover("tablet-1");
    ship.meet();
    browser.awaitText(".sign-off", "right was withdrawn");
    assertThat(found("signed")).isZero();
    assertThat(found("withdrawn")).isEqualTo(1);
  }

  @Test
  void aLongTableKeepsFewRowsInThePageAndTypingInItsRowAndPrintsThemAll() throws IOException {
    use("thickness", "'readings': []");
    String file =
        IntStream.range(0, 20_000)
            .mapToObj(row -> "P" + row + ",12,11.5")
            .collect(joining("\n", "point,original,measured\n", ""));
    office()
        .spreadsheets()
        .importTable(
            SURVEY,
            "/readings",
            new ByteArrayInputStream(file.getBytes(UTF_8)),
            CsvOptions.keyedBy("point"));
    ship.meet();
    browser.awaitText(".form", "20,000 rows");
    browser.driver.executeScript("document.querySelector('.grid').scrollTop = 15000 * 50");
    browser.field("/readings/15002/measured").sendKeys(Keys.chord(Keys.CONTROL, "a"), "7,");
    ship.theirs(SURVEY).edit(edit -> edit.remove("/readings/3"));
    ship.meet();
    browser.awaitText(".form", "19,999 rows");
    new Actions(browser.driver).sendKeys("90").perform();

    eventually(
        () ->
            assertThat(ship.ours(SURVEY).get("/readings/15001").toString())
                .contains("\"measured\":7.90", "P15002"));
    assertThat(browser.driver.findElements(By.cssSelector(".grid-row"))).hasSizeLessThan(40);
    assertThat(value(browser.field("/readings/15001/measured"))).isEqualTo("7,90");
    browser.screenshot("table");
    assertThat(
            browser.driver.executeScript(
                "dispatchEvent(new Event('beforeprint'));"
                    + "const rows = document.querySelectorAll('.printout tbody tr').length;"
                    + "dispatchEvent(new Event('afterprint')); return rows"))
        .isEqualTo(19_999L);
  }

  @Test
  void theFormFitsAPhoneWithALongTitleAndBigText() {
    browser.resize(340, 740);
    browser.field("/title").sendKeys(" of the hull, the tanks and all the safety equipment");
    assertThat(browser.driver.executeScript(FITS)).isEqualTo(true);
    browser.driver.executeScript("document.documentElement.style.fontSize = '28px'");
    assertThat(browser.driver.executeScript(FITS)).isEqualTo(true);
  }

  @Test
  void aNumberThatMayHaveAThousandsSeparatorIsKeptAsTypedAndMarked() throws IOException {
    use("safety-checklist", "'briefed': true");
    String typed = (String) browser.driver.executeScript("return (12000).toLocaleString()");
    browser.field("/persons").sendKeys(typed);
    browser.awaitText(".details", "must be a whole number");
    assertThat(stored("/persons")).isEqualTo(typed);
  }

  @Test
  void aDecimalCommaIsNoShipmatesEntry() throws IOException {
    use("thickness", "'readings': []");
    browser.field("/gauge/block").sendKeys("11,5");
    eventually(() -> assertThat(ship.ours(SURVEY).read().toString()).contains("11.5"));
    assertThat(browser.find(".form").getText()).doesNotContain("Meanwhile");
  }

  @Test
  void anEntryInASectionThatOnlyAShipmateHasMadeIsOffered() throws IOException {
    use("thickness", "'readings': []");
    browser.field("/gauge/serial").click();
    ship.theirs(SURVEY).edit(edit -> edit.set("/gauge", new JsonObject()));
    ship.theirs(SURVEY).edit(edit -> edit.set("/gauge/serial", "A-17"));
    ship.meet();
    browser.awaitText(".form", "Meanwhile: A-17");
    new Actions(browser.driver).sendKeys("B-20").perform();
    eventually(() -> assertThat(ship.ours(SURVEY).conflicts().toString()).contains("A-17", "B-20"));
  }

  @Test
  void aSignerIsNotNamedOverAVersionThatAnotherSignedApart() {
    office().appointApprover("tablet-1");
    ship.meet();
    ship.theirs(SURVEY).signOffs().sign(ship.theirs(SURVEY).heads(), "");
    ship.ours(SURVEY).edit(edit -> edit.set("/vessel", "MV Borealis"));
    ship.ours(SURVEY).signOffs().sign(ship.ours(SURVEY).heads(), "");
    ship.meet();
    browser.awaitText(".sign-off", "Different versions were signed off");
    assertThat(browser.find(".sign-off").getText().lines())
        .filteredOn(line -> line.contains("not the version below"))
        .singleElement()
        .asString()
        .startsWith("Signed by admin");

    browser.press("Sign off");
    browser.field("reason").sendKeys("Renamed");
    browser.press("Sign this version");
    browser.awaitText(".sign-off h2", "Signed off");
    assertThat(browser.find(".sign-off").getText()).doesNotContain("not the version below");
  }

  @Test
  void aPhotoWhoseRowGoesWhileItIsChosenLandsOnNoOther() {
    useCardsWithPhotos();
    browser.driver.executeScript(
        "window.chooser = document.querySelector(\"[name='/defects/0/photos']\")");
    ship.theirs(SURVEY).edit(edit -> edit.remove("/defects/0"));
    ship.meet();
    eventually(() -> assertThat(value(browser.field("/defects/0/place"))).isEqualTo("Stern"));
    browser.driver.executeScript(
        """
        const picked = new DataTransfer();
        picked.items.add(new File(['crack'], 'keel.raw'));
        chooser.files = picked.files;
        chooser.dispatchEvent(new Event('change'));""");
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(1));
    assertThat(ship.ours(SURVEY).json()).doesNotContain("keel.raw");
    browser.awaitText(".unsent-list", "keel.raw is only under Photos");
  }

  @Test
  void addingOrRemovingAnItemsPhotoIsOneStep() throws IOException {
    useCardsWithPhotos();
    Path photo = Files.writeString(dir.resolve("keel.raw"), "crack");
    browser.driver.findElement(By.name("/defects/0/photos")).sendKeys(photo.toString());
    awaitPhoto(true);
    browser.press("Undo");
    awaitPhoto(false);
    browser.press("Redo");
    awaitPhoto(true);
    browser.find(".item-photo");
    awaitStored();
    browser.press("Remove photo");
    awaitPhoto(false);
    browser.press("Undo");
    awaitPhoto(true);
  }

  @Test
  void anItemsPhotoShowsOnceItHasComeAndIsPrinted() throws IOException {
    ship.tablet.space(Ship.SPACE).setAttachmentPolicy(AttachmentPolicy.ON_DEMAND);
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(40, 30, BufferedImage.TYPE_INT_RGB), "png", png);
    ship.theirs(SURVEY).attach("davit.png", new ByteArrayInputStream(png.toByteArray()));
    use("safety-checklist", "'lifeboats': {'result': 'defect', 'photos': ['davit.png']}");
    browser.find(".item-photo");
    browser.awaitText(".photo", "Its author has not sent it yet");
    ship.ours(SURVEY).setAttachmentPolicy(AttachmentPolicy.PINNED);
    ship.meet();
    browser.find(".item-photo img");

    browser.driver.executeScript("dispatchEvent(new Event('beforeprint'))");
    browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", "print"));
    try {
      eventually(
          () ->
              assertThat(browser.find(".printout .item-photo img").getSize().width)
                  .isGreaterThan(40));
    } finally {
      browser.driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", ""));
    }
  }

  private void awaitPhoto(boolean isThere) {
    eventually(() -> assertThat(ship.ours(SURVEY).attachments()).hasSize(isThere ? 1 : 0));
    assertThat(ship.ours(SURVEY).json().contains("keel.raw")).isEqualTo(isThere);
  }

  private void useCardsWithPhotos() {
    Form form =
        Form.parse(
            """
            {"$id": "defects", "title": "Defects", "type": "object", "properties": {
              "defects": {"type": "array", "x-widget": "cards", "items": {
                "type": "object", "properties": {
                  "place": {"type": "string"},
                  "photos": {"type": "array", "x-widget": "photos"}}}}}}""");
    use(form, "'defects': [{'id': 'k', 'place': 'Keel'}, {'id': 's', 'place': 'Stern'}]");
    browser.field("/defects/1/place");
  }

  @Test
  void backLeadsToTheListWhichCanBeExported() {
    browser.driver.navigate().back();
    browser.awaitText(".placeholder", "Choose a report");
    browser.press("Export list");
    eventually(
        () -> assertThat(downloads.resolve("reports.csv")).content().contains("\"MV Aurora\""));
  }

  @Test
  void aCheckThatFailedIsMadeAgainWithNoEdit() throws IOException {
    browser.driver.executeScript(
        "const real = fetch; let fails = 1; fetch = (url, ...rest) =>"
            + " String(url).includes('/problems') && fails-- > 0"
            + " ? Promise.resolve(Response.json({error: 'refused', message: 'no form'}, {status: 409})) : real(url, ...rest)");
    use("safety-checklist", "'fire': {'result': 'defect'}");
    browser.awaitText(".form", "What is wrong");
  }

  @Test
  void aLineBreakInAFieldOfOneLineJoinsNoWords() throws IOException {
    use("thickness", "'inspector': 'frames 4\\n5'");
    eventually(() -> assertThat(value(browser.field("/inspector"))).isEqualTo("frames 4 5"));
    browser.awaitText(".form", "Calibration block");
    browser.field("/inspector").sendKeys(" aft");
    eventually(() -> assertThat(stored("/inspector")).matches("frames 4\\s5 aft"));
  }

  @Test
  void anImportStopsIfItsPreviewIsOutOfDate() throws IOException {
    use("thickness", "'readings': [{'id': 'a', 'point': 'Keel', 'measured': 18}]");
    browser.awaitText(".form", "Import CSV");
    browser.choose(
        "input.csv", Files.writeString(dir.resolve("a.csv"), "point,measured\nBow,9\nKeel,18"));
    browser.awaitText("dialog", "1 row to add, 0 to change");
    ship.ours(SURVEY).edit(edit -> edit.set("/readings/0/measured", 6));
    browser.press("Import these rows");
    browser.awaitText("dialog", "Nothing was imported");
    assertThat(ship.ours(SURVEY).json()).contains("\"measured\":6").doesNotContain("Bow");
  }

  private int found(String state) {
    return ship.caller()
        .ok("POST", "/v1/spaces/aurora/query", "{'where': {'sign_off': '" + state + "'}}")
        .get("total")
        .getAsInt();
  }

  private void use(String name, String members) throws IOException {
    Path root = Path.of(System.getProperty("blindrelay.root"));
    use(Form.parse(Files.readString(root.resolve("example/forms/" + name + ".json"))), members);
  }

  private void use(Form form, String members) {
    office().forms().publish(form);
    ship.theirs(SURVEY)
        .put(
            "{'$form': '%s', 'vessel': 'MV Aurora', 'date': '2027-01-05', %s}"
                .formatted(form.id(), members)
                .replace('\'', '"'));
    ship.meet();
  }

  private Space office() {
    return ship.shipmate.space(Ship.SPACE);
  }
}
