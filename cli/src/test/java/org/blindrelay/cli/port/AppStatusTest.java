package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** What the app tells an inspector of states that only a real cluster can bring about. */
@Tag("slow")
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
    port.admin.space("ship").withoutSync().remove(leaver.name());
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
      port.loseAllStores();
      app.sync().setOnline(true);
      browser.press("Up to date · see notice");
      browser.awaitText(".sync-details", "The host lacks data");
      browser.screenshot("held-and-lost");
    }
  }

  // load-2
  @Test
  void anAdmissionThatIsNotSentIsCounted(@TempDir Path dir) {
    Device leaver = port.writer("late");
    leaver.space("late").document("survey").put("{}");
    Port.sync(leaver);
    port.admin.space("late").withoutSync().remove(leaver.name());
    Port.sync(port.admin);
    App.Options offline = new App.Options(null, false, List.of());
    try (Browser browser = new Browser(dir);
        App app = new App(port.admin, dir.resolve("app"), offline)) {
      Caller api = new Caller(dir.resolve("app"));
      Hash held = port.admin.space("late").document("survey").held().get(0).bundle();
      api.ok("POST", "/v1/spaces/late/documents/survey/admit", "{'bundles': ['" + held + "']}");

      long items = api.get("/v1/status").get("unacked_items").getAsLong();
      assertThat(items).isPositive().isEqualTo(port.admin.status().unackedItems());
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.press("Working offline · " + items + " to send");
      browser.awaitText(".sync-details", "Not known to be saved: " + items + " item");
    }
    Port.sync(port.admin);
  }

  @Test
  void withTwoServersDownItSoonSaysWhyItGetsNowhere(@TempDir Path dir) {
    Device tablet = port.writer("stuck");
    try (Browser browser = new Browser(dir);
        App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.awaitText(".sync", "Up to date · as of ");
      List.of(0, 1).forEach(port.cluster::stop);
      tablet.space("stuck").document("survey").put("{}");

      browser.press("Not getting through · 1 to send");
      // The second comes alone if the stops outlast the last node's lease of the revocation list.
      Browser.eventually(
          () ->
              assertThat(browser.find(".sync-details").getText())
                  .containsPattern(
                      "node [01] is unreachable|node 2: it reaches too few other nodes"));
    } finally {
      port.cluster.up();
    }
  }

  // brink-8
  @Test
  void aPushedEditIsConfirmedWithNoLeasedSync(@TempDir Path dir) throws InterruptedException {
    Device watcher = port.writer("watched");
    Device writer = port.writer("watched");
    try (App app = new App(watcher, dir.resolve("app"), App.Options.defaults())) {
      Browser.eventually(() -> assertThat(app.sync().state().upToDateAsOf()).isNotNull());
      Set<Instant> leasedSyncs = new HashSet<>();
      for (String name : List.of("bow", "stern", "hold", "mast", "keel")) {
        writer.space("watched").document(name).put("{}");
        Port.sync(writer);
        Document pushed = watcher.space("watched").document(name);
        Browser.eventually(
            () -> assertThat(pushed.exists() && pushed.status() == DocumentStatus.SAVED).isTrue());
        Thread.sleep(1200);
        leasedSyncs.add(app.sync().state().upToDateAsOf());
      }
      assertThat(leasedSyncs).hasSizeLessThan(4);
    }
  }

  @Test
  void aFailedSyncGivesTheKindsOfItsProblems(@TempDir Path dir) {
    Device tablet = port.writer("adrift");
    port.cluster.down();
    try (App unused = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
      JsonObject outcome =
          new Caller(dir.resolve("app")).ok("POST", "/v1/sync", "{'timeout_s': 1}");
      JsonObject first = outcome.getAsJsonArray("causes").get(0).getAsJsonObject();
      assertThat(first.get("kind").getAsString()).isEqualTo("timed_out");
      assertThat(first.get("message")).isEqualTo(outcome.getAsJsonArray("problems").get(0));
    } finally {
      port.cluster.up();
    }
  }

  @Test
  void aLinkTooSlowForLeasesSavesEverythingAndSaysAsOfWhen(@TempDir Path dir) {
    Device office = port.writer("bloated");
    Device ashore = port.writer("bloated");
    office.space("bloated").document("orders").put("{}");
    Port.sync(office);
    List<String> nodes =
        Internals.core(ashore).map().nodes().stream().map(ClusterMap.Node::address).toList();
    DeviceNetwork slow =
        new DeviceNetwork(new Traffic(nodes), new Line(new Workload.Link(1, 1, 3700, false)));
    ashore.close();
    Device tablet = port.open(ashore.name(), options -> options.withSocketFactory(slow));
    Instant start = Instant.now();

    try (App app = new App(tablet, dir.resolve("app"), App.Options.defaults());
        Browser browser = new Browser(dir)) {
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.awaitText(".sync", "Current as of");

      SyncState state = app.sync().state();
      assertThat(state.phase()).isEqualTo(SyncState.Phase.SLOW_LINK);
      assertThat(state.upToDateAsOf()).isNull();
      assertThat(state.currentAsOf()).isBetween(start, Instant.now().minusMillis(3700));
      assertThat(tablet.space("bloated").documents()).containsExactly("orders");
    }
  }

  // screen-25
  @Test
  void theBadgeSaysThatTheTextIsSavedWhileThePhotosGoUp(@TempDir Path dir) {
    Device ashore = port.writer("laden");
    List<String> nodes =
        Internals.core(ashore).map().nodes().stream().map(ClusterMap.Node::address).toList();
    DeviceNetwork slow =
        new DeviceNetwork(new Traffic(nodes), new Line(new Workload.Link(1, 1, 50, false)));
    ashore.close();
    Device tablet = port.open(ashore.name(), options -> options.withSocketFactory(slow));
    Document survey = tablet.space("laden").document("survey");
    survey.put("{\"title\": \"Annual survey\"}");
    survey.attach("weld.raw", new byte[30_000_000]);

    try (App app = new App(tablet, dir.resolve("app"), new App.Options(null, false, List.of()));
        Browser browser = new Browser(dir)) {
      browser.resize(1180, 820);
      browser.driver.get(app.folder().openingPage().toUri().toString());
      browser.press("Annual survey");
      browser.awaitText(".state", "On this device only");
      app.sync().setOnline(true);
      Browser.eventually(() -> assertThat(survey.status()).isEqualTo(DocumentStatus.TEXT_SAVED));
      browser.awaitText(".state", "Text saved");
      browser.awaitText(".row", "Text saved");
    }
  }

  @Test
  void aLinkStaysMarkedAsMeteredAndPhotosComeOnlyWhenAskedFor(@TempDir Path dir) {
    Device office = port.writer("metered");
    Device tablet = port.writer("metered");
    try (Browser browser = new Browser(dir)) {
      browser.resize(1180, 820);
      try (App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
        browser.driver.get(app.folder().openingPage().toUri().toString());
        browser.press("Up to date");
        browser.press("Mark link as metered");
        browser.awaitText(".sync-details", "Mark link as unmetered");
      }
      Document survey = office.space("metered").document("survey");
      survey.put("{\"title\": \"Annual survey\"}");
      survey.attach("weld.jpg", new byte[100_000]);
      Port.sync(office);
      tablet = port.restart(tablet);

      try (App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
        browser.driver.get(app.folder().openingPage().toUri().toString());
        browser.awaitText(".sync", "Up to date · metered · see notice");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Document here = tablet.space("metered").document("survey");
        assertThatThrownBy(() -> here.attachment("weld.jpg", bytes))
            .hasMessageContaining("not on this device");
        browser.press("Annual survey");
        browser.press("weld.jpg");
        browser.press("Download");
        Browser.eventually(() -> browser.driver.findElement(By.cssSelector(".photo img[src]")));
        here.attachment("weld.jpg", bytes);
        assertThat(bytes.size()).isEqualTo(100_000);
      }
    }
  }

  @Test
  void goingOfflineEndsASyncThatACallerWaitsFor(@TempDir Path dir) throws Exception {
    Device tablet = port.writer("offline");
    tablet.space("offline").document("survey").put("{}");
    port.cluster.down();
    try (App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
      Caller api = new Caller(dir.resolve("app"));
      CompletableFuture<?> sync =
          CompletableFuture.runAsync(() -> api.ok("POST", "/v1/sync", "{'timeout_s': 600}"));
      assertThatThrownBy(() -> sync.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      api.ok("PUT", "/v1/online", "{'online': false}");
      port.cluster.up();
      assertThatThrownBy(sync::join).hasMessageContaining("work offline");
      assertThat(app.sync().state().unackedChanges()).isPositive();
    }
  }
}
