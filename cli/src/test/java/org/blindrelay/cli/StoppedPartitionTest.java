package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.Notice;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of six nodes die, and stop the board's partition. */
@Tag("slow")
class StoppedPartitionTest {
  @Test
  void thePageTheApiAndTheCommandSayWhatIsMissingAndSaveTheRest(@TempDir Path dir) {
    try (Port port = new Port(dir, 6, unused -> {})) {
      String name = "board";
      Space board = port.admin.createSpace(name);
      Device tablet = writerBeside(port, board);
      board.add(tablet.name(), Role.READER);
      Port.meet(port.admin, tablet);
      Document survey = shipOf(tablet).document("survey");

      try (Browser browser = new Browser(dir);
          App app = new App(tablet, dir.resolve("app"), App.Options.defaults())) {
        browser.driver.get(app.folder().openingPage().toUri().toString());
        browser.awaitText(".sync", "Up to date · as of ");
        pairOf(port, board).forEach(port.cluster::kill);
        browser.awaitText(".sync", "Not up to date in " + name);
        browser.tap(".sync");
        browser.awaitText(".sync-details", "The rest is synced as of ");
        survey.put("{}");
        Browser.eventually(() -> assertThat(survey.status()).isEqualTo(DocumentStatus.SAVED));

        Caller api = new Caller(dir.resolve("app"));
        Browser.eventually(
            () -> {
              JsonObject outcome = api.ok("POST", "/v1/sync", "{'timeout_s': 2}");
              assertThat(outcome.get("up_to_date").getAsBoolean()).isFalse();
              assertThat(outcome.get("rest_is_synced").getAsBoolean()).isTrue();
              assertThat(Instant.parse(outcome.get("rest_synced_as_of").getAsString())).isNotNull();
              assertThat(outcome.get("problems").toString()).contains(name);
            });
      }
      assertThat(tablet.fetch(shipOf(tablet).name(), "survey", Port.SYNC).warnings()).isEmpty();
      survey.put("{\"title\": \"Annual\"}");
      tablet.changeUnlock(Unlock.passphrase("correct horse battery staple".toCharArray()));
      tablet.close();

      Shell.Result result = new Shell(dir).run("blindrelay sync --home " + tablet.name());

      assertThat(result.status()).isEqualTo(Exit.NOT_UP_TO_DATE);
      assertThat(result.out())
          .containsPattern(
              "Not up to date. Synced all but " + name + ", as of 2\\S+Z. Sent 1 change");
    }
  }

  /** One whose ship and inbox keep their quorum. */
  private static Device writerBeside(Port port, Space board) {
    for (int i = 0; ; i++) {
      Device tablet = port.writer("ship" + i);
      if (Stream.of(shipOf(tablet).id(), Notice.inboxOf(tablet.id()))
          .map(port.cluster.map()::partitionOf)
          .noneMatch(one -> one.replicas().containsAll(pairOf(port, board)))) {
        return tablet;
      }
    }
  }

  private static Space shipOf(Device tablet) {
    return tablet.space(tablet.name().replace("-1", ""));
  }

  private static List<Integer> pairOf(Port port, Space space) {
    return port.cluster.map().partitionOf(space.id()).replicas().subList(0, 2);
  }
}
