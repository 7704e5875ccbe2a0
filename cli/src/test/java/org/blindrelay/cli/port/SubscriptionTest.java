package org.blindrelay.cli.port;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubscriptionTest {
  /** Under the half minute after which a subscribed device syncs anyway. */
  private static final int PATIENCE_SECONDS = 25;

  private static Port port;

  private final Semaphore changesStored = new Semaphore(0);
  private final SyncListener listener =
      new SyncListener() {
        @Override
        public void stored(Item item) {
          changesStored.release(item.changeCount());
        }
      };

  @BeforeAll
  static void start(@TempDir Path dir) {
    port = new Port(dir);
  }

  @AfterAll
  static void stop() {
    port.close();
  }

  private void awaitChange() throws InterruptedException {
    assertThat(changesStored.tryAcquire(PATIENCE_SECONDS, SECONDS)).isTrue();
  }

  @Test
  void editsAndAttachmentsArriveUnaskedWhicheverServerDies() throws Exception {
    Device author = port.writer("live");
    Device reader = port.writer("live");
    author.subscribe(new SyncListener() {});
    reader.subscribe(listener);
    sync(reader);
    Document written = author.space("live").document("log");
    for (int node = 0; node < 3; node++) {
      port.cluster.kill(node);
      written.put("{\"down\": " + node + "}");
      sync(author);
      awaitChange();
      assertThat(reader.space("live").document("log").json()).isEqualTo(written.json());
      port.cluster.up();
    }
    written.attach("photo", new ByteArrayInputStream(new byte[200_000]));
    sync(author);
    awaitChange();
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    reader.space("live").document("log").attachment("photo", photo);
    assertThat(photo.size()).isEqualTo(200_000);
  }

  @Test
  void aRemovedSubscriberIsPushedNothingMore() {
    Device author = port.writer("closing");
    Device removed = port.writer("closing");
    removed.subscribe(listener);
    sync(removed);
    port.admin.space("closing").remove(removed.name());
    sync(port.admin);
    sync(author);
    author.space("closing").document("log").put("{\"after\": true}");
    sync(author);
    removed.sync(Port.SYNC);
    assertThat(changesStored.availablePermits()).isZero();
  }

  @Test
  void workOverTheQuotaIsRefusedKeptAndSavedOnceTheQuotaIsRaised() throws IOException {
    Device author = port.writer("quota");
    setQuota(100_000);
    try {
      author
          .space("quota")
          .document("log")
          .attach("scan", new ByteArrayInputStream(new byte[300_000]));
      SyncResult refused = author.sync(Port.SYNC);
      assertThat(refused.upToDate()).isFalse();
      assertThat(refused.problems()).anyMatch(problem -> problem.contains("over its quota"));
      assertThat(author.status().unackedChanges()).isEqualTo(1);
    } finally {
      setQuota(1L << 30);
    }
    assertThat(sync(author).changesSent()).isEqualTo(1);
  }

  private static void setQuota(long bytes) throws IOException {
    port.cluster.down();
    for (int node = 0; node < 3; node++) {
      Path settings = port.cluster.dataDir(node).resolveSibling("node.json");
      Files.writeString(
          settings, Files.readString(settings).replaceAll("(quota_bytes\": )\\d+", "$1" + bytes));
    }
    port.cluster.up();
  }
}
