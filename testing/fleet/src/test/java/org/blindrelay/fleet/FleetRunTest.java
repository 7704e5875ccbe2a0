package org.blindrelay.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.blindrelay.fleet.host.Folders;
import org.blindrelay.fleet.report.FleetReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FleetRunTest {
  @TempDir Path dir;

  @Test
  @Timeout(value = 8, unit = TimeUnit.MINUTES)
  void theSmokeWorkloadPassesEveryCheck(@TempDir Path other) throws IOException {
    String ashore =
        "'board': {'writers': 1, 'interval_s': 1}, 'desks': 1, 'idle_followers': 1, 'photo_ships': {'ships': 1, 'photos': 2}";
    Path workload = Files.writeString(other.resolve("smoke.json"), Workloads.smokeText(ashore));
    FleetReport report = FleetRun.run(workload, new FleetRun.Options(null, false, dir), System.err);

    assertThat(report.violations()).as(report.summary()).isZero();
    JsonObject json = report.json();
    assertThat(count(json, "returning")).isEqualTo(12);
    assertThat(count(json, "new")).isEqualTo(1);
    assertThat(count(json, "returning_second_sync")).isEqualTo(12);
    assertThat(count(json, "returning_core_wait")).isEqualTo(12);
    assertThat(maxMillis(json, "returning_link_floor"))
        .isStrictlyBetween(50.0, maxMillis(json, "returning_link_alone"));
    assertThat(count(json.getAsJsonObject("live"), "acked")).isPositive();
    assertThat(count(json.getAsJsonObject("board"), "acked")).isPositive();
    assertThat(count(json.getAsJsonObject("board"), "stored_on_follower")).isPositive();
    assertThat(count(json, "returning_on_other_ships")).isBetween(1, count(json, "returning") - 1);
    assertThat(count(json.getAsJsonObject("desks"), "lag")).isPositive();
    assertThat(json.getAsJsonObject("desks").get("never_stored_on_follower").getAsInt()).isZero();
    assertThat(json.getAsJsonArray("faults")).hasSize(4);
    JsonArray completions = json.getAsJsonObject("throughput").getAsJsonArray("first_syncs");
    assertThat(completions.asList().stream().mapToInt(JsonElement::getAsInt).sum()).isEqualTo(12);
    assertThat(json.get("server_cpu_ms_per_device").getAsDouble()).isPositive();
    for (String measure :
        List.of("cpu_ms", "frames_received", "links_accepted", "fsync", "fsync_us")) {
      JsonObject work = json.getAsJsonObject("server_work").getAsJsonObject(measure);
      assertThat(work.get("per_device").getAsDouble()).as(measure).isPositive();
    }
    JsonObject machine = json.getAsJsonArray("machines").get(0).getAsJsonObject();
    assertThat(count(machine, "returning")).isEqualTo(12);
    assertThat(machine.get("among_slowest").getAsInt()).isEqualTo(count(json, "slowest_spent"));
    assertThat(
            machine.getAsJsonObject("percent").asMap().values().stream()
                .mapToDouble(JsonElement::getAsDouble)
                .sum())
        .isBetween(99.9, 100.1);
    assertThat(json.getAsJsonObject("returning_spent").get("computing_ms").getAsDouble())
        .isPositive();
    assertThat(json.get("confinement").toString())
        .contains(json.get("confined_as_written").getAsBoolean() ? "of its own" : "not confined");
  }

  @Test
  @Timeout(value = 4, unit = TimeUnit.MINUTES)
  void afterAnOutageBackgroundSyncsAreTimedFromTheServersStart(@TempDir Path other)
      throws IOException {
    String outage =
        "'outage_s': 1, 'idle_followers': 2, 'live_sync': 'background', 'faults': [], 'drops': null,"
            + " 'arrival': {'window_s': 11, 'curve': [1], 'crew_spread_s': 1}, 'deadline_s': 120";
    Path workload = Files.writeString(other.resolve("outage.json"), Workloads.smokeText(outage));
    FleetReport report = FleetRun.run(workload, new FleetRun.Options(null, false, dir), System.err);

    assertThat(report.violations()).as(report.summary()).isZero();
    JsonObject json = report.json();
    assertThat(count(json, "after_outage")).isEqualTo(14);
    assertThat(count(json, "idle_followers")).isEqualTo(2);
    assertThat(json.getAsJsonArray("timeline")).hasSize(1);
    assertThat(json.get("servers").toString()).contains("the outage");
    assertThat(count(json, "live_acked_from_10_s"))
        .isBetween(1, count(json.getAsJsonObject("live"), "acked") - 1);
  }

  @Test
  @Timeout(value = 4, unit = TimeUnit.MINUTES)
  void aReplayUploadsEveryOutboxAndLeavesItsSetUpAsItWas() {
    JsonObject json = FleetRun.replay(Workloads.SMOKE, null, dir, 4, System.err);

    assertThat(count(json, "returning")).isEqualTo(12);
    assertThat(count(json, "returning_second_sync")).isEqualTo(12);
    assertThat(count(json, "live_acked")).isPositive();
    JsonObject each = json.getAsJsonObject("per_device");
    // A device has changes in its home space at least, and each needs two receipts.
    assertThat(each.get("receipted_items").getAsDouble()).isGreaterThan(2);
    assertThat(each.get("cpu_ms").getAsDouble()).isPositive();
    assertThat(Folders.size(dir.resolve("cluster").toFile()))
        .isLessThan(Folders.size(dir.resolve("replayed").toFile()));
    assertThatThrownBy(() -> FleetRun.replay(Workloads.SMOKE, 2L, dir, 4, System.err))
        .hasMessageContaining("holds another workload or seed");
  }

  @Test
  void aDirectoryWithFilesIsLeftAlone() throws IOException {
    Path notes = Files.writeString(dir.resolve("notes"), "mine");
    assertThatThrownBy(
            () -> FleetRun.run(Workloads.SMOKE, new FleetRun.Options(null, false, dir), System.err))
        .hasMessageContaining("is not empty");
    assertThat(notes).hasContent("mine");
  }

  private static double maxMillis(JsonObject json, String key) {
    return json.getAsJsonObject(key).get("max_ms").getAsDouble();
  }

  private static int count(JsonObject json, String key) {
    return json.getAsJsonObject(key).get("count").getAsInt();
  }
}
