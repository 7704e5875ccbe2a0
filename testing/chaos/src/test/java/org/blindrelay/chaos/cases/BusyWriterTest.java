package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.nio.file.Path;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshot upkeep gives way to calls, but they must not put it off for ever. */
@Tag("slow")
class BusyWriterTest {
  private static final int EDITS_FOR_A_SNAPSHOT = 10_000;

  @Test
  void aWriterThatNeverRestsStillPublishesASnapshot(@TempDir Path dir) {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel()) {
      vessel.hire("writer").close();
      sync(harbour.admin);
      DeviceOptions quick = DeviceOptions.defaults().withoutFsync();
      try (Device writer = Device.open(vessel.home("writer"), Harbour.UNLOCK, quick)) {
        sync(writer);
        for (int edit = 0; edit < EDITS_FOR_A_SNAPSHOT; edit++) {
          vessel.countOne(writer);
        }
        sync(writer);

        Document report = vessel.report(writer);
        long end = System.nanoTime() + Harbour.PATIENCE.toNanos();
        while (report.snapshots().isEmpty() && System.nanoTime() - end < 0) {
          vessel.countOne(writer);
        }
        assertThat(report.snapshots()).isNotEmpty();
      }
    }
  }
}
