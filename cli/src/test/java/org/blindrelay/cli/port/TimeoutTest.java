package org.blindrelay.cli.port;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.blindrelay.cli.port.Port.sync;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call to sync ends, whatever else the device is doing and whatever its listeners throw. */
@Timeout(value = 3, unit = MINUTES)
@Tag("slow")
class TimeoutTest extends WithPort {
  @Test
  void aTimeoutHoldsWhileABackgroundSyncIsStillTrying() throws Exception {
    Device tablet = port.writer("becalmed");
    List.of(0, 1).forEach(port.cluster::kill);
    try {
      CountDownLatch connected = new CountDownLatch(1);
      SyncListener listener =
          new SyncListener() {
            @Override
            public void connected() {
              connected.countDown();
            }
          };
      Subscription subscription = tablet.subscribe(listener);
      connected.await();
      SyncOptions forever = SyncOptions.defaults().withTimeout(Duration.ofDays(1));
      CompletableFuture<SyncResult> patient = new CompletableFuture<>();
      Thread first = new Thread(() -> patient.complete(tablet.sync(forever)));
      first.start();
      while (first.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }

      SyncResult hasty = tablet.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(1)));

      assertThat(hasty.problems()).first().isEqualTo("the sync ran out of time");
      assertThat(patient).isNotDone();
      subscription.close();
      port.cluster.up();
      assertThat(patient.get().upToDate()).as("it went on over a link of its own").isTrue();
    } finally {
      port.cluster.up();
      tablet.close();
    }
  }

  @Test
  void aSyncAmongReadsThatGoTogetherIsRefusedAndDoesNotHang() {
    Device tablet = port.writer("reading");
    Runnable refused =
        () ->
            assertThatThrownBy(() -> tablet.readTogether(() -> tablet.sync(Port.SYNC)))
                .hasMessageContaining("inside readTogether");
    refused.run();
    try (Subscription unused = tablet.subscribe(new SyncListener() {})) {
      refused.run();
      sync(tablet);
    }
    try (BackgroundSync unused = tablet.syncInBackground(BackgroundOptions.defaults())) {
      refused.run();
      sync(tablet);
    }
  }

  // index-5
  @Test
  void soIsOneInAListenerOrAnEditFunction() {
    Device tablet = port.writer("listening");
    CompletableFuture<Throwable> refusal = new CompletableFuture<>();
    SyncListener eager =
        new SyncListener() {
          @Override
          public void connected() {
            refusal.complete(catchThrowable(() -> tablet.sync(Port.SYNC)));
          }
        };
    try (Subscription unused = tablet.subscribe(eager)) {
      assertThat(refusal.orTimeout(2, TimeUnit.MINUTES).join())
          .hasMessageContaining("a sync listener");
      assertThatThrownBy(
              () -> tablet.space("listening").document("log").edit(edit -> tablet.sync(Port.SYNC)))
          .hasMessageContaining("an edit function");
      sync(tablet);
    }
  }

  @Test
  void theLongestTimeoutsDoNotExpire() {
    Device tablet = port.writer("patient");
    for (Duration timeout :
        List.of(Duration.ofMillis(Long.MAX_VALUE), Duration.ofSeconds(Long.MAX_VALUE))) {
      SyncOptions options = SyncOptions.defaults().withTimeout(timeout);
      tablet.space("patient").document("log").put("{\"wait\": \"" + timeout + "\"}");
      assertThat(tablet.sync(options).problems()).isEmpty();
      assertThat(tablet.fetch("patient", "log", options).warnings()).isEmpty();
    }
  }

  @Test
  void anErrorFromASubscribersListenerFailsOneSyncOnly() {
    Device tablet = port.writer("thrown");
    Subscription subscription = tablet.subscribe(new FailsOnce());
    sync(tablet);
    tablet.space("thrown").document("log").put("{\"n\": 1}");

    assertThatThrownBy(() -> tablet.sync(Port.SYNC))
        .isInstanceOf(BlindrelayException.class)
        .hasRootCauseInstanceOf(AssertionError.class);

    assertThat(subscription.isOpen()).isFalse();
    sync(tablet);
    assertThat(tablet.status().unackedChanges()).isZero();
  }

  @Test
  void aBackgroundSyncOutlivesAnErrorFromItsListener() throws Exception {
    Device tablet = port.writer("onward");
    tablet.space("onward").document("log").put("{\"n\": 1}");
    CountDownLatch saved = new CountDownLatch(1);
    BackgroundOptions options =
        BackgroundOptions.defaults()
            .withBackOff(Duration.ofMillis(10), Duration.ofMillis(100))
            .withListener(new FailsOnce())
            .withStateListener(
                state -> {
                  if (state.phase() == SyncState.Phase.UP_TO_DATE) {
                    saved.countDown();
                  }
                });

    try (BackgroundSync background = tablet.syncInBackground(options)) {
      saved.await();
      assertThat(background.state().unackedChanges()).isZero();
    }
  }

  private static final class FailsOnce implements SyncListener {
    private final AtomicBoolean failed = new AtomicBoolean();

    @Override
    public void acked(Item item) {
      if (!failed.getAndSet(true)) {
        throw new AssertionError();
      }
    }
  }
}
