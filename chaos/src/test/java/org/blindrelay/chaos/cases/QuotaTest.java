package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedHarbour.class)
class QuotaTest {
  private static final String SETTING = "device_quota_bytes";

  @Test
  void workOverTheQuotaWaitsOnItsDeviceUntilTheQuotaIsRaised(Vessel vessel) throws IOException {
    Device tablet = vessel.board("tablet");
    Device other = vessel.board("other");
    byte[] video = Vessel.noise(5_000_000);
    vessel.document(tablet, "large").attach("video", video);

    long usual = restartWithQuota(vessel, 1_000_000);
    try {
      vessel.countOne(other);
      sync(other);
      SyncResult refused = tablet.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(3)));
      assertThat(refused.upToDate()).isFalse();
      assertThat(refused.problems()).anyMatch(problem -> problem.contains("over its quota"));
      assertThat(tablet.status().unackedChanges()).isEqualTo(1);
      assertThat(vessel.count(tablet)).as("it can still download").isEqualTo(1);
    } finally {
      restartWithQuota(vessel, usual);
    }

    assertThat(sync(tablet).changesSent()).isEqualTo(1);
    sync(other);
    assertThat(vessel.attachment(other, "large", "video")).isEqualTo(video);
  }

  /** Returns the quota as it was. */
  private static long restartWithQuota(Vessel vessel, long bytes) throws IOException {
    vessel.cluster.down();
    long before = 0;
    for (int node : Harbour.NODES) {
      Path file = vessel.cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
      before = settings.get(SETTING).getAsLong();
      settings.addProperty(SETTING, bytes);
      Files.writeString(file, settings.toString());
    }
    vessel.cluster.up();
    return before;
  }
}
