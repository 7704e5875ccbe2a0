package org.blindrelay.cli.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SubscriptionTest extends WithPort {
  /** Under the half minute after which a subscribed device syncs anyway. */
  private static final int PATIENCE_SECONDS = 25;

  private final Semaphore changesStored = new Semaphore(0);
  private final Semaphore attachmentsDownloaded = new Semaphore(0);
  private final SyncListener listener =
      new SyncListener() {
        @Override
        public void stored(Item item) {
          changesStored.release(item.changeCount());
        }

        @Override
        public void downloaded(AttachmentHeader header) {
          attachmentsDownloaded.release();
        }
      };

  private void awaitChange() throws InterruptedException {
    assertThat(changesStored.tryAcquire(PATIENCE_SECONDS, SECONDS)).isTrue();
  }

  @Test
  void aBackgroundSyncThatIsJustConnectingDoesNotCloseItsSuccessor() throws Exception {
    Device tablet = port.writer("successor");
    CountDownLatch ended = new CountDownLatch(1);
    BackgroundOptions options =
        BackgroundOptions.defaults().withStateListener(state -> ended.countDown());

    // While this thread has the device, the background sync waits in the middle of connecting.
    Subscription subscription =
        Internals.core(tablet)
            .transact(
                () -> {
                  tablet.syncInBackground(options);
                  while (!Internals.core(tablet).lock().isWanted()) {
                    Thread.onSpinWait();
                  }
                  return tablet.subscribe(listener);
                });
    assertThat(ended.await(PATIENCE_SECONDS, SECONDS)).isTrue();
    assertThat(subscription.isOpen()).isTrue();
    tablet.close();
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
    long deadline = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    awaitChange();
    assertThat(attachmentsDownloaded.tryAcquire(deadline - System.nanoTime(), NANOSECONDS))
        .isTrue();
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
    port.admin.space("closing").withoutSync().remove(removed.name());
    sync(port.admin);
    sync(author);
    author.space("closing").document("log").put("{\"after\": true}");
    sync(author);
    removed.sync(Port.SYNC);
    assertThat(changesStored.availablePermits()).isZero();
  }
}
