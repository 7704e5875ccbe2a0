package org.blindrelay.cli.port;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.SyncState.Phase;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BackgroundSyncTest extends WithPort {
  /** Under the time after which a background sync runs anyway. */
  private static final int PATIENCE_SECONDS = 20;

  private static final class Watched {
    final BlockingQueue<SyncState> states = new LinkedBlockingQueue<>();
    final BackgroundSync sync;

    Watched(Device device, BackgroundOptions options) {
      sync = device.syncInBackground(options.withStateListener(states::add));
    }

    SyncState until(Predicate<SyncState> wanted) throws InterruptedException {
      while (true) {
        SyncState state = states.poll(PATIENCE_SECONDS, SECONDS);
        assertThat(state).isNotNull();
        if (wanted.test(state)) {
          return state;
        }
      }
    }

    void untilSaved(long changes) throws InterruptedException {
      until(state -> state.phase() == Phase.UP_TO_DATE && state.changesSent() == changes);
    }
  }

  @Test
  void editsTravelUnaskedExceptWhileOffline() throws Exception {
    Device author = port.writer("live");
    Device reader = port.writer("live");
    Watched sending = new Watched(author, BackgroundOptions.defaults());
    Watched receiving = new Watched(reader, BackgroundOptions.defaults());
    sending.untilSaved(0);
    Document log = author.space("live").document("log");
    log.put("{\"n\": 1}");
    sending.untilSaved(1);
    receiving.until(state -> state.changesReceived() == 1);

    sending.sync.setOnline(false);
    log.put("{\"n\": 2}");
    assertThat(sending.until(state -> state.unackedChanges() == 1).summary())
        .isEqualTo("Offline. 1 change is not saved yet.");
    sync(reader);
    assertThat(reader.space("live").document("log").json()).isEqualTo("{\"n\":1}");

    sending.sync.setOnline(true);
    sending.untilSaved(2);
    receiving.until(state -> state.changesReceived() == 2);
    author.close();
    sending.until(state -> state.phase() == Phase.CLOSED);
    reader.close();
  }

  @Test
  void theSummaryNamesTheLastLeasedReadThoughAnEditWasSavedSince() throws Exception {
    try (Device tablet = port.writer("dated")) {
      Watched watched = new Watched(tablet, BackgroundOptions.defaults());
      watched.untilSaved(0);
      tablet.space("dated").document("log").put("{}");

      SyncState state =
          watched.until(one -> one.phase() == Phase.UP_TO_DATE && one.changesSent() == 1);
      assertThat(state.upToDateAsOf()).isNotNull();
      assertThat(state.summary()).isEqualTo("Up to date as of " + state.upToDateAsOf() + ".");
    }
  }

  @Test
  void freeingASpaceEndsUpToDateAtOnceAndFollowingBringsItBackUnasked() throws Exception {
    Device tablet = port.writer("freed");
    tablet.space("freed").document("log").put("{}");
    Watched watched = new Watched(tablet, BackgroundOptions.defaults());
    watched.untilSaved(1);

    // No sync can run while this thread has the device.
    Internals.core(tablet)
        .run(
            () -> {
              tablet.space("freed").withoutSync().freeStorage();
              tablet.space("freed").follow();
              assertThat(watched.sync.state().phase()).isEqualTo(Phase.SYNCING);
            });
    watched.until(state -> state.phase() == Phase.UP_TO_DATE && state.changesReceived() == 1);
    assertThat(tablet.space("freed").documents()).containsExactly("log");
    tablet.close();
  }

  @Test
  void aPhotoThatMadeRoomForAPushedOneIsNamedAsLeftOut() throws Exception {
    try (Device author = port.writer("album");
        Device reader = port.writer("album")) {
      Document hull = author.space("album").document("hull");
      hull.attach("bow", new byte[300_000]);
      sync(author);
      reader.setAttachmentBudget(500_000L);
      sync(reader);
      Watched watched = new Watched(reader, BackgroundOptions.defaults());
      assertThat(watched.until(state -> state.phase() == Phase.UP_TO_DATE).leftOut()).isEmpty();

      hull.attach("stern", new byte[300_000]);
      sync(author);

      assertThat(watched.until(state -> !state.leftOut().isEmpty()).leftOut())
          .contains("attachments that come on demand");
    }
  }

  @Test
  void aPhotoThatIsPushedOverAMeteredLinkIsNamedAsLeftOut() throws Exception {
    try (Device author = port.writer("dear");
        Device reader = port.writer("dear")) {
      reader.setMetered(true);
      Watched watched = new Watched(reader, BackgroundOptions.defaults());
      assertThat(watched.until(state -> state.phase() == Phase.UP_TO_DATE).leftOut()).isEmpty();

      author.space("dear").document("hull").attach("bow", new byte[300_000]);
      sync(author);

      assertThat(watched.until(state -> !state.leftOut().isEmpty()).leftOut())
          .containsExactly("some attachments");
    }
  }

  @Test
  void aRemovalEndsUpToDateAtOnce() throws Exception {
    Device leaver = port.writer("leaving");
    Watched watched = new Watched(port.admin, BackgroundOptions.defaults());
    watched.untilSaved(0);

    Internals.core(port.admin)
        .run(
            () -> {
              port.admin.space("leaving").withoutSync().remove(leaver.name());
              assertThat(watched.sync.state().phase()).isEqualTo(Phase.SYNCING);
            });
    watched.until(
        state -> state.phase() == Phase.UP_TO_DATE && port.admin.status().unackedItems() == 0);
    watched.sync.close();
  }

  @Test
  void withTheClusterDownItSaysWhyAndWaitsUntilItCanSave() throws Exception {
    Device author = port.writer("storm");
    Watched watched =
        new Watched(
            author,
            BackgroundOptions.defaults().withBackOff(Duration.ofMillis(50), Duration.ofSeconds(1)));
    watched.untilSaved(0);
    port.cluster.down();
    try {
      SyncState waiting = watched.until(state -> state.phase() == Phase.WAITING);
      assertThat(waiting.problems()).isNotEmpty();
      assertThat(waiting.nextAttempt()).isNotNull();
      author.space("storm").document("log").put("{\"n\": 1}");
      assertThat(watched.sync.state().unackedChanges()).isEqualTo(1);
    } finally {
      port.cluster.up();
    }
    watched.untilSaved(1);
    assertThat(watched.sync.state().problems()).isEmpty();
    author.close();
  }
}
