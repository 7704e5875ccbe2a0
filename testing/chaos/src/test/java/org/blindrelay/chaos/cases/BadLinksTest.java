package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.chaos.cases.BadLink.Trouble;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replies that are cut, lost or replaced, and a link that keeps dropping. */
@ExtendWith(SharedHarbour.class)
@Tag("slow")
class BadLinksTest {
  private static final SyncOptions BRIEFLY =
      SyncOptions.defaults().withTimeout(Duration.ofMillis(1500));
  private static final int CUTS = 6;
  private static final int MEGABYTE = 1_000_000;

  @ParameterizedTest
  @EnumSource
  void aReplySpoiledAtAnyPointIsRetriedAndCountsOnce(Trouble trouble, Vessel vessel) {
    Device other = vessel.board("other");
    vessel.board("tablet").close();
    BadLink link = new BadLink(trouble);
    Device tablet = vessel.open("tablet", link);
    long replyBytes = 0;
    int spoiled = 0;
    for (int round = 0; round <= CUTS; round++) {
      vessel.countOne(other);
      sync(other);
      vessel.countOne(tablet);
      link.spoil(round == 0 ? 0 : 1, replyBytes * (round - 1) / CUTS);

      SyncResult result = sync(tablet);

      replyBytes = round == 0 ? result.bytesReceived() : replyBytes;
      spoiled += round > 0 && link.timesLeft.get() == 0 ? 1 : 0;
      assertThat(result.changesSent()).isEqualTo(1);
      assertThat(vessel.count(tablet)).isEqualTo(2L * (round + 1));
    }
    assertThat(spoiled).isGreaterThan(CUTS / 2);
    sync(other);
    assertThat(vessel.count(other)).isEqualTo(2L * (CUTS + 1));
  }

  @ParameterizedTest
  @EnumSource
  void aLinkThatNeverWorksSavesNothingAndSaysSo(Trouble trouble, Vessel vessel) {
    vessel.board("tablet").close();
    BadLink link = new BadLink(trouble);
    link.spoil(Integer.MAX_VALUE, 0);
    Device tablet = vessel.open("tablet", link);
    vessel.countOne(tablet);

    SyncResult result = tablet.sync(BRIEFLY);

    assertThat(result.upToDate()).isFalse();
    assertThat(result.problems()).isNotEmpty();
    assertThat(tablet.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void aChangeWhoseAckIsDroppedStaysUnackedUntilItIsAskedForAgain(Vessel vessel) {
    Device tablet = vessel.board("tablet");
    Device other = vessel.board("other");
    vessel.countOne(tablet);
    AtomicInteger toDrop = new AtomicInteger(Integer.MAX_VALUE);
    Syncer deaf = new Syncer(Internals.core(tablet), droppingReceipts(toDrop));

    while (toDrop.get() > Integer.MAX_VALUE - 2) {
      assertThat(deaf.sync(BRIEFLY).upToDate()).isFalse();
    }
    sync(other);
    assertThat(vessel.count(other)).as("the servers did store it").isEqualTo(1);
    assertThat(tablet.status().unackedChanges()).isEqualTo(1);

    toDrop.set(3);
    assertThat(deaf.sync(Vessel.PATIENTLY).upToDate()).isTrue();
    assertThat(tablet.status().unackedChanges()).isZero();
    sync(other);
    assertThat(vessel.count(other)).isEqualTo(1);
  }

  @Test
  void fiftyMegabytesCrossALinkThatDropsEveryFiveWithARestart(Vessel vessel) {
    byte[] video = Vessel.noise(50 * MEGABYTE);
    Device sender = vessel.board("sender");
    vessel.board("receiver").close();
    vessel.report(sender).attach("video", video);
    sender.close();

    for (String name : new String[] {"sender", "receiver"}) {
      DroppingLink link = new DroppingLink(5 * MEGABYTE);
      restartInMidSync(vessel.open(name, link), link);
      Device restarted = vessel.open(name, link);
      sync(restarted);

      System.out.printf("the %s moved %,d bytes%n", name, link.bytes.get());
      assertThat(link.drops.get()).isGreaterThanOrEqualTo(10);
      assertThat(link.bytes.get()).as("bytes moved by the %s", name).isLessThan(60L * MEGABYTE);
      assertThat(Arrays.mismatch(vessel.attachment(restarted, Vessel.REPORT, "video"), video))
          .isEqualTo(-1);
    }
  }

  private static void restartInMidSync(Device device, DroppingLink link) {
    CompletableFuture<Void> syncing =
        Waiting.inBackground(
            () -> {
              try {
                assertThat(device.sync(Vessel.PATIENTLY).upToDate()).isFalse();
              } catch (BlindrelayException e) {
                assertThat(e).hasMessageContaining("closed");
              }
            });
    assertThat(Waiting.until(Harbour.PATIENCE, () -> link.bytes.get() > 17 * MEGABYTE)).isTrue();
    device.close();
    syncing.join();
  }

  private static Dialer droppingReceipts(AtomicInteger toDrop) {
    return (address, pin, listener) ->
        new TlsDialer(null)
            .dial(
                address,
                pin,
                new Link.Listener() {
                  @Override
                  public void opened(Link link, Hash tlsPin) {
                    listener.opened(link, tlsPin);
                  }

                  @Override
                  public void received(Link link, Frame frame) {
                    if (!frame.hasReceipt() || toDrop.getAndDecrement() <= 0) {
                      listener.received(link, frame);
                    }
                  }

                  @Override
                  public void closed(Link link, String reason) {
                    listener.closed(link, reason);
                  }
                });
  }
}
