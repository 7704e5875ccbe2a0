package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.file.Path;
import java.util.Random;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.Device;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FailedSyncTest {
  @Test
  void itGivesTheProblemsKindAndSpaceAndAdviceThatIgnoresNames(@TempDir Path dir) {
    try (Port port = new Port(dir, FailedSyncTest::setSmallQuota)) {
      Device tablet = port.writer("damaged-hulls");
      Space space = tablet.space("damaged-hulls");
      byte[] video = new byte[2_000_000];
      new Random(1).nextBytes(video);
      space.document("survey").attach("video", video);
      tablet.changeUnlock(Unlock.passphrase("correct horse battery staple".toCharArray()));
      tablet.close();

      Shell.Result failed = new Shell(dir).run("blindrelay sync --json --home " + tablet.name());

      assertThat(failed.status()).isEqualTo(Exit.NOT_UP_TO_DATE);
      assertThat(failed.err()).contains("space damaged-hulls", "Nothing is lost");
      JsonArray causes =
          JsonParser.parseString(failed.out()).getAsJsonObject().getAsJsonArray("causes");
      assertThat(causes).hasSize(1);
      JsonObject cause = causes.get(0).getAsJsonObject();
      assertThat(cause.get("kind").getAsString()).isEqualTo("refused");
      assertThat(cause.get("space").getAsString()).isEqualTo("damaged-hulls");
      assertThat(cause.get("space_id").getAsString()).isEqualTo(space.id().toString());
    }
  }

  private static void setSmallQuota(LocalCluster cluster) {
    for (int node = 0; node < 3; node++) {
      Path file = cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
      settings.addProperty("device_quota_bytes", 1_000_000);
      settings.addProperty("device_quota_bytes_per_day", 0);
      Disk.write(file, settings.toString());
    }
  }
}
