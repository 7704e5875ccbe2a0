package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.Item;
import org.blindrelay.server.Disk;
import org.junit.jupiter.api.Test;

/**
 * Prints the times in journal/measurements/links-and-photos.md. It runs only by name, one method at
 * a time.
 */
class PhotoBenchmark extends WithPort {
  private static final int PHOTOS = Integer.getInteger("photos", 250);
  private static final int PHOTO_BYTES = Integer.getInteger("photoBytes", 3_000_000);
  private static final int EDITS = 2000;
  private static final int REPORTS = 50;
  private static final int RUNS = 3;
  private static final int VOYAGES = 20;
  private static final SyncOptions SHORT_CALL =
      SyncOptions.defaults().withTimeout(Duration.ofSeconds(5));

  private final Random random = new Random(1);

  /** Syncs of one voyage's text, alternately without and with its photos. */
  @Test
  void text() {
    for (int run = 0; run < RUNS; run++) {
      for (int photos : List.of(0, PHOTOS)) {
        String space = "run" + run + "-" + photos;
        Device author = port.writer(space);
        sail(author, space, 0, photos);
        timeText("saved", photos, author);
        if (run == RUNS - 1) {
          try (Device inPort = port.open(author.name())) {
            assertThat(inPort.sync(SyncOptions.defaults()).problems()).isEmpty();
          }
        }
        Disk.deleteTree(port.home(author.name()));
      }
    }
    for (int run = 0; run < RUNS; run++) {
      for (int photos : List.of(0, PHOTOS)) {
        timeText("seen", photos, port.newcomer("run" + (RUNS - 1) + "-" + photos, Role.READER));
      }
    }
  }

  /** A follower with room for about three voyages. The first and the last are on the link. */
  @Test
  void voyages() {
    Device author = port.writer("ship");
    author.setAttachmentBudget(0L);
    Device follower = port.writer("ship");
    follower.setAttachmentBudget(8L * PHOTOS * PHOTO_BYTES / 3);
    for (int voyage = 1; voyage <= VOYAGES; voyage++) {
      sail(author, "ship", voyage, PHOTOS);
      Port.sync(author);
      boolean isTimed = voyage == 1 || voyage > VOYAGES - RUNS;
      follower = isTimed ? onLink(follower) : port.restart(follower);
      long start = System.nanoTime();
      Port.sync(follower);
      if (isTimed) {
        File[] files = port.home(follower.name()).toFile().listFiles();
        System.out.printf(
            "Voyage %d: %.2f s, %,d bytes on disk, %s%n",
            voyage,
            (System.nanoTime() - start) / 1e9,
            Arrays.stream(files).mapToLong(File::length).sum(),
            follower.attachmentProgress());
      }
      for (int report = 0; report < REPORTS; report++) {
        assertThat(follower.space("ship").document(voyage + "-" + report).attachmentInfo())
            .allMatch(AttachmentInfo::downloaded);
      }
    }
  }

  private void sail(Device author, String space, int voyage, int photos) {
    for (int edit = 0, taken = 0; edit < EDITS; edit++) {
      Document report = author.space(space).document(voyage + "-" + edit * REPORTS / EDITS);
      for (; taken < (edit + 1) * photos / EDITS; taken++) {
        report.attach("photo-" + taken, new byte[PHOTO_BYTES]);
      }
      String pointer = "/field" + random.nextInt(100);
      String words = Long.toString(random.nextLong()).repeat(5);
      report.edit(change -> change.set(pointer, words));
    }
  }

  private static void timeText(String what, int photos, Device device) {
    class Watch implements SyncListener {
      long changes;
      long lastAt;

      @Override
      public void acked(Item item) {
        stored(item);
      }

      @Override
      public void stored(Item item) {
        changes += item.changeCount();
        lastAt = item.changeCount() > 0 ? System.nanoTime() : lastAt;
      }
    }
    Watch watch = new Watch();
    try (Device linked = onLink(device)) {
      long start = System.nanoTime();
      linked.sync(SHORT_CALL.withListener(watch));
      assertThat(watch.changes).isEqualTo(EDITS + photos);
      System.out.printf(
          "Text %s beside %d photos: %.2f s%n", what, photos, (watch.lastAt - start) / 1e9);
    }
  }

  private static Device onLink(Device device) {
    device.close();
    DeviceNetwork link =
        new DeviceNetwork(
            new Traffic(port.cluster.map().nodes().stream().map(node -> node.address()).toList()),
            new Line(new Workload.Link(10, 30, 60, false)));
    return port.open(device.name(), unused -> DeviceOptions.defaults().withSocketFactory(link));
  }
}
