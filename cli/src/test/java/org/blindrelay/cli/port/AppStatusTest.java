package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the app tells an inspector of states that only a real cluster can bring about. */
class AppStatusTest {
  private static Port port;

  @BeforeAll
  static void start(@TempDir Path dir) {
    port = new Port(dir);
  }

  @AfterAll
  static void stop() {
    port.close();
  }

  @Test
  void heldEditsAndAHostsLossAreShown(@TempDir Path dir) {
    Device tablet = port.writer("ship");
    Device leaver = port.writer("ship");
    tablet.space("ship").document("survey").put("{\"title\": \"Annual survey\"}");
    Port.meet(tablet, leaver, port.admin);
    leaver.space("ship").document("survey").edit(edit -> edit.set("/notes", "Unseen"));
    Port.sync(leaver);
    port.admin.space("ship").remove(leaver.name());
    Port.sync(port.admin);

    try (Browser browser = new Browser(dir);
        App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
      browser.resize(1180, 820);
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.press("Annual survey");
      browser.awaitText(".state", "Held");
      browser.awaitText(".row", "Held");
      browser.awaitText(".held-work", "by " + leaver.name() + ". Their author was removed");

      app.sync().setOnline(false);
      port.cluster.down();
      IntStream.range(0, 3).forEach(port.cluster::wipe);
      port.cluster.up();
      app.sync().setOnline(true);
      browser.press("Up to date · see notice");
      browser.awaitText(".sync-details", "The host lacks data");
      browser.screenshot("held-and-lost");
    }
  }

  @Test
  void anAckedEditStaysSavedThoughItsSyncCannotVouchForTheWholeSpace() {
    Device tablet = port.writer("mark");
    SpaceStore stored = tablet.core().holdings().store().space(tablet.space("mark").id());
    Cursor mark = tablet.core().transact(() -> stored.cursor(Hash.ZERO));
    Document report = tablet.space("mark").document("report");
    report.edit(edit -> edit.set("/hours", 2));
    Port.sync(tablet);
    // As when a shipmate's edit is pushed while the sync runs.
    tablet.core().run(() -> stored.saveCursor(Hash.ZERO, mark));
    assertThat(report.status()).isEqualTo(DocumentStatus.SAVED);
  }
}
