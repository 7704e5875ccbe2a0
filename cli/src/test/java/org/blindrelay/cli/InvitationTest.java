package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.app.Browser.eventually;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.imageio.ImageIO;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.blindrelay.app.Welcome;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Unlock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;

/** Joining by a link, with real servers, commands and pages. */
@Tag("slow")
class InvitationTest extends WithPort {
  private static final List<Roster.Row> ROSTER = new ArrayList<>();

  @TempDir Path dir;

  private static void await(String device) {
    ROSTER.add(Roster.invited("owner of " + device, device));
    ROSTER.add(Roster.Row.of("owner of " + device, "", "", "", "aurora", Roster.APPROVER));
    apply();
  }

  private static void apply() {
    People people = port.admin.organization().people();
    people.apply(new Roster(ROSTER), people.plan(new Roster(ROSTER)).code());
  }

  private static String invite(String device) {
    await(device);
    return port.admin.invitations().make(List.of(device), Duration.ofDays(1)).get(0).link();
  }

  private Device tablet(String link) {
    Device tablet =
        Device.request(
            dir.resolve(UUID.randomUUID().toString()),
            Unlock.key(new byte[32]),
            Invitations.read(link).device(),
            DeviceOptions.defaults().withoutFsync());
    tablet.invitation().accept(link);
    return tablet;
  }

  private static void answer() {
    port.admin.invitations().answerWaiting(Duration.ofMinutes(2), problem -> {});
  }

  /** The two are never at the cluster at once. */
  private State outcome(String link) {
    try (Device tablet = tablet(link)) {
      assertThat(tablet.invitation().ask().state()).isEqualTo(State.WAITING);
      answer();
      return tablet.invitation().ask().state();
    }
  }

  @Test
  void aLinkWorksOnceAndItsSecondUseIsReported() {
    String link = invite("once");
    assertThat(outcome(link)).isEqualTo(State.JOINED);
    assertThat(port.admin.space("aurora").approvers()).contains("once");
    assertThat(port.admin.organization().people().plan(new Roster(ROSTER)).steps()).isEmpty();
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains("once"));

    assertThat(outcome(link)).isEqualTo(State.USED);
    assertThat(port.admin.status().notices()).anyMatch(notice -> notice.contains("revoke once~"));
    port.admin.invitations().withdraw(List.of("once"));
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains("once"));
    assertThatThrownBy(() -> invite("once")).hasMessageContaining("enrolled already");
  }

  @Test
  void oneThatWasReplacedDroppedOrLeftTooLongIsRefusedWithTheReason() {
    Invitations invitations = port.admin.invitations();
    String replaced = invite("late");
    Invitations.Made brief = invitations.make(List.of("late"), Duration.ofSeconds(1)).get(0);
    assertThat(outcome(replaced)).isEqualTo(State.WITHDRAWN);
    eventually(() -> assertThat(Instant.now()).isAfter(brief.expires()));
    assertThat(outcome(brief.link())).isEqualTo(State.EXPIRED);

    String dropped = invite("dropped");
    ROSTER.removeIf(row -> row.device().equals("dropped"));
    apply();
    await("dropped");
    assertThat(outcome(dropped)).as("listing it again revives no link").isEqualTo(State.WITHDRAWN);

    String ofLeaver = invite("leaver");
    port.admin.organization().people().revoke("owner of leaver", Erase.NO);
    assertThat(outcome(ofLeaver)).isEqualTo(State.WITHDRAWN);
    assertThat(invitations.uninvited()).contains("late", "dropped").doesNotContain("leaver");
  }

  @Test
  void theCommandJoinsAnEmptyFolderAndCarriesOnAfterAWait() throws IOException {
    Files.writeString(dir.resolve("link"), invite("laptop") + "\n");
    Shell shell = new Shell(dir);
    shell.fails(1, "head -c 300 link | blindrelay --home l device join -", "cut short");
    shell.fails(1, "blindrelay --home l device join \"$(cat link)\"", "process list");
    assertThat(dir.resolve("l")).doesNotExist();
    shell.fails(
        75, "blindrelay --home l device join link --timeout 1", "waits for an administrator");
    answer();
    assertThat(shell.ok("for again in 1 2; do blindrelay --home l device join link; done"))
        .isEqualTo("aurora\naurora\n");
  }

  @Test
  void aLinkFromTheAdministratorsPageOpensTheAppWithNoTerminal() throws Exception {
    await("desk");
    Path home = dir.resolve("desk");
    Shell.Job job =
        new Shell(dir)
            .start(
                "unset BLINDRELAY_PASSPHRASE; exec blindrelay --home desk app --ask-in-browser --no-open");
    try (App office = new App(port.admin, dir.resolve("office"), App.Options.defaults());
        Browser browser = new Browser(dir)) {
      browser.resize(1000, 1200);
      browser.driver.get(office.server().link());
      browser.tap("[aria-label=Invitations]");
      browser.find("dialog input").sendKeys("desk");
      browser.tap(".invitation:only-child button");
      String link = browser.find("[aria-label=Link]").getDomProperty("value");
      browser.screenshot("invitation");
      assertThat(scan(browser.find(".qr-code").getScreenshotAs(OutputType.BYTES))).isEqualTo(link);

      browser.driver.get(job.awaitOutput("open.html").replaceAll("(?s).*Open (\\S+).*", "$1"));
      browser.find("textarea").sendKeys(link);
      browser.awaitText("form", "This joins Tidewater as desk");
      browser
          .driver
          .findElements(By.cssSelector("input"))
          .forEach(each -> each.sendKeys("sea salt"));
      browser.screenshot("welcome");
      browser.press("Join");
      browser.awaitText("select[aria-label=Space]", "aurora");
      assertThat(
              browser.driver.findElement(By.cssSelector("[aria-label=Invitations]")).isDisplayed())
          .isFalse();
      assertThat(
              new Caller(dir.resolve("office"))
                  .ok("POST", "/v1/invitations/desk/withdraw", "{}")
                  .toString())
          .contains("\"state\":\"used\"", "\"saved\":true");
    } finally {
      job.process().destroy();
      job.await();
    }
    Device.open(home, Unlock.passphrase("sea salt".toCharArray()), DeviceOptions.defaults())
        .close();
  }

  @Test
  void theWelcomeStartsAgainAfterAWrongLinkOrARevocationAndKeepsTheOldFolder() throws Exception {
    String given = "{'passphrase': 'salt on the deck', 'link': '%s', 'afresh': %s}";
    String wrong = invite("colleague");
    port.admin.invitations().withdraw(List.of("colleague"));
    try (BackgroundSync unused = port.admin.syncInBackground(BackgroundOptions.defaults())) {
      for (String name : List.of("own", "replacement")) {
        try (Welcome welcome = new Welcome(dir.resolve("home"), DeviceOptions.defaults())) {
          Caller page = new Caller(welcome.folder().openingPage().getParent());
          if (name.equals("own")) {
            page.ok("POST", "/v1/welcome", given.formatted(wrong, false));
          }
          String link = invite(name);
          assertThatThrownBy(() -> page.ok("POST", "/v1/welcome", given.formatted(link, false)))
              .hasMessageContaining("tick Start again");
          page.ok("POST", "/v1/welcome", given.formatted(link, true));
          try (Device device = welcome.awaitDevice()) {
            assertThat(device.name()).isEqualTo(name);
          }
        }
        port.admin.organization().revoke(name, false);
        ROSTER.removeIf(row -> row.device().equals(name));
        Port.sync(port.admin);
      }
    }
    assertThat(dir.toFile().list()).filteredOn(name -> name.startsWith("home-until-")).hasSize(2);
  }

  private static String scan(byte[] png) throws Exception {
    BufferedImage image = ImageIO.read(new ByteArrayInputStream(png));
    int width = image.getWidth();
    int[] pixels = image.getRGB(0, 0, width, image.getHeight(), null, 0, width);
    var light = new RGBLuminanceSource(width, image.getHeight(), pixels);
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new HybridBinarizer(light)), Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }
}
