package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.Space;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.ClusterMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.openqa.selenium.By;

/**
 * The page is used while photos move on a link that needs over ten minutes for them, far longer
 * than any check waits. So whatever shows has not waited for them.
 */
@Tag("slow")
class BesidePhotosTest {
  private static final int PHOTOS = 16;
  private static final int PHOTO_BYTES = 5_000_000;

  enum Transfer {
    UP_ON_COMING_ONLINE,
    UP_WHILE_ONLINE,
    DOWN_ON_COMING_ONLINE,
    DOWN_WHILE_ONLINE
  }

  private static Port port;
  private static Browser browser;

  @BeforeAll
  static void start(@TempDir Path dir) {
    port = new Port(dir);
    browser = new Browser(dir);
    browser.resize(1180, 820);
  }

  @AfterAll
  static void stop() {
    try {
      if (browser != null) {
        browser.close();
      }
    } finally {
      port.close();
    }
  }

  // page-1, page-2
  @ParameterizedTest
  @EnumSource
  void nothingWaitsBehindThem(Transfer transfer, @TempDir Path dir) {
    String ship = transfer.name().toLowerCase(Locale.ROOT).replace('_', '-');
    Device mate = port.writer(ship);
    Device tablet = onSlowLink(port.writer(ship));
    Space theirs = mate.space(ship);
    Space ours = tablet.space(ship);
    for (String name : List.of("Hull", "Deck", "Mast", "Keel", "Album")) {
      theirs.document(name).put("{\"title\": \"" + name + " survey\", \"notes\": \"Rusty.\"}");
    }
    Port.meet(mate, port.admin, tablet);
    boolean isUp = transfer.name().startsWith("UP");
    Runnable takePhotos =
        () -> {
          Document album = (isUp ? ours : theirs).document("Album");
          Random random = new Random(1);
          for (int i = 0; i < PHOTOS; i++) {
            album.attach(i + ".raw", bytes(random, PHOTO_BYTES));
          }
          Port.sync(mate);
        };

    try (App app = new App(tablet, dir.resolve("app"), new App.Options(null, false, List.of()))) {
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.press("Hull survey");
      browser.awaitText(".state", "Saved");
      if (transfer.name().endsWith("WHILE_ONLINE")) {
        app.sync().setOnline(true);
        browser.awaitText(".sync", "Up to date");
        takePhotos.run();
      } else {
        takePhotos.run();
        app.sync().setOnline(true);
      }
      browser.awaitText(".sync", isUp ? "photos to send" : "to fetch");

      ours.document("Deck").attach("late.raw", bytes(new Random(2), PHOTO_BYTES));
      awaitRow("Deck survey", "Text saved, photos not yet");

      theirs.document("Hull").edit(edit -> edit.set("/vessel", "MV Aurora"));
      theirs.document("Mast").delete();
      theirs.document("Bilge").put("{\"title\": \"Bilge survey\", \"notes\": \"Rusty.\"}");
      Port.sync(mate);
      eventually(
          () ->
              assertThat(browser.field("/vessel").getDomProperty("value")).isEqualTo("MV Aurora"));
      awaitRow("Bilge survey", "Saved");
      awaitNoRow("Mast survey");

      browser.find("[type=search]").sendKeys("rusty");
      theirs.document("Keel").edit(edit -> edit.set("/notes", "Sound."));
      Port.sync(mate);
      awaitNoRow("Keel survey");

      browser.field("/notes").sendKeys(" Cleaned.");
      eventually(
          () -> {
            Port.sync(mate);
            assertThat(theirs.document("Hull").json()).contains("Cleaned.");
          });
      awaitRow("Hull survey", "Saved");

      erase(ship, "Hull");
      browser.awaitText(".report-notes", "erased for good");
      awaitNoRow("Hull survey");

      AttachmentProgress progress = tablet.attachmentProgress();
      assertThat(isUp ? progress.toSend() : progress.toFetch()).isGreaterThan(1);
      browser.driver.get("about:blank");
    }
  }

  private static void erase(String space, String name) {
    port.admin.space(space).setAttachmentPolicy(AttachmentPolicy.ON_DEMAND);
    Port.sync(port.admin);
    Erasures erasures = port.admin.space(space).erasures();
    List<String> names = List.of(name);
    String recovery = port.admin.organization().exportRecoveryKey();
    erasures.confirm(names, erasures.plan(names).code(), recovery, null);
    Port.sync(port.admin);
  }

  private static Device onSlowLink(Device ashore) {
    List<String> nodes =
        Internals.core(ashore).map().nodes().stream().map(ClusterMap.Node::address).toList();
    DeviceNetwork slow =
        new DeviceNetwork(new Traffic(nodes), new Line(new Workload.Link(1, 1, 50, false)));
    ashore.close();
    return port.open(ashore.name(), options -> options.withSocketFactory(slow));
  }

  private static byte[] bytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static void awaitRow(String title, String badge) {
    eventually(() -> assertThat(browser.driver.findElement(row(title)).getText()).contains(badge));
  }

  private static void awaitNoRow(String title) {
    eventually(() -> assertThat(browser.driver.findElements(row(title))).isEmpty());
  }

  private static By row(String title) {
    return By.xpath("//button[@class='row'][contains(., '" + title + "')]");
  }
}
