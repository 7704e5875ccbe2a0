package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are thin, or whose queue is seconds long. All times are simulated. */
class ThinLinkStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 700 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private int links;

  @BeforeEach
  void countLinks() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.loses = (from, frame) -> frame.hasHello() && sends(quay.anna, from) && ++links < 0;
  }

  @ParameterizedTest
  @CsvSource({"1000000, 64", "300000, 20", "150000, 4"})
  void anUploadOverAThinLinkTakesOneSyncAndLittleMoreThanItsBytes(int bytes, int kilobits) {
    Line up = new Line(quay.scheduler, kilobits, 10 * SECOND);
    quay.throttle(quay.anna, up, new Line(quay.scheduler, 512, 10 * SECOND));
    quay.attach(quay.anna, space, bytes);

    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
    assertThat(up.carriedBytes()).isBetween((long) bytes, bytes * 11L / 10);
  }

  @Test
  void aDownloadWhoseEveryFrameTakesTwoMinutesIsNotGivenUp() {
    Line down = new Line(quay.scheduler, 4, 10 * SECOND);
    quay.throttle(quay.anna, new Line(quay.scheduler, 64, SECOND), down);
    quay.attach(quay.ben, space, 150_000);
    quay.upToDate(quay.ben);

    assertThat(quay.syncPatiently(quay.anna).currentAsOf()).isNotNull();
    assertThat(down.carriedBytes()).isBetween(150_000L, 195_000L);
  }

  @Test
  void aLinkWhoseQueueSuddenlyGrowsIsKept() {
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 256, SECOND), new Line(quay.scheduler, 512, SECOND));
    quay.attach(quay.anna, space, 1_000_000);
    quay.scheduler.after(8 * SECOND, () -> setRoundTrip(14 * SECOND));
    quay.scheduler.after(24 * SECOND, () -> setRoundTrip(700 * MILLI));

    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
    assertThat(links).isEqualTo(1);
  }

  @Test
  void pastTheLeaseCapASyncMovesEverythingAndEndsAfterOneRound() {
    quay.edit(quay.anna, space, 2);
    quay.edit(quay.ben, space, 3);
    quay.upToDate(quay.ben);
    setRoundTrip(4500 * MILLI);
    int[] leasedReads = {0};
    quay.loses =
        (from, frame) ->
            sends(quay.anna, from) && frame.getRead().getLeaseMs() > 0 && ++leasedReads[0] < 0;

    SyncResult result = quay.syncPatiently(quay.anna);

    assertThat(result.upToDate()).isFalse();
    assertThat(result.currentAsOf()).isNotNull();
    assertThat(result.changesSent()).isEqualTo(2);
    assertThat(result.changesReceived()).isEqualTo(3);
    assertThat(core(quay.anna).outbox().saved().awaitsCluster(space)).isFalse();
    assertThat(leasedReads[0]).isEqualTo(1);
  }

  /** Its share of a crew's link is that thin, once the link has opened. */
  @Test
  void longAnswersOnACrowdedLinkAreNotTakenForALongRoundTrip() {
    quay.askThirdReplicasToo();
    for (int node = 0; node < 3; node++) {
      int unheard = node; // So that it has a cursor at each of the others.
      quay.loses =
          (from, frame) ->
              sends(quay.anna, from.other()) && frame.hasAnswer() && frame.getNode() == unheard;
      quay.upToDate(quay.anna);
    }
    quay.loses = (from, frame) -> false;
    for (int burst = 0; burst < 11; burst++) {
      quay.edit(quay.ben, space, 50);
      quay.upToDate(quay.ben);
    }
    quay.edit(quay.anna, space, 1);
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 512, SECOND), new Line(quay.scheduler, 24, SECOND));

    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
  }

  @Test
  void aSyncThatWaitsForSlowServersGoesOnUntilItIsUpToDate() {
    long until = quay.scheduler.now() + 20 * SECOND;
    quay.loses =
        (from, frame) -> {
          boolean held =
              frame.hasAnswer() && sends(quay.anna, from.other()) && quay.scheduler.now() < until;
          if (held) {
            quay.scheduler.after(3200 * MILLI, () -> from.transmit(frame));
          }
          return held;
        };

    assertThat(quay.syncPatiently(quay.anna).upToDate()).isTrue();
  }

  @Test
  void aDeviceThatIsItselfTooSlowForItsLeasesGoesOnUntilItIsUpToDate() {
    int[] leasedReads = {0};
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && frame.getRead().getLeaseMs() > 0 && ++leasedReads[0] <= 4) {
            quay.scheduler.after(
                MILLI, () -> from.program().pauseUntil(quay.scheduler.now() + 5 * SECOND));
          }
          return false;
        };

    assertThat(quay.syncPatiently(quay.anna).upToDate()).isTrue();
    assertThat(leasedReads[0]).isEqualTo(5);
  }

  @Test
  void aDeviceThatIsAlwaysTooSlowForItsLeasesEndsAndSaysWhy() {
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && frame.getRead().getLeaseMs() > 0) {
            quay.scheduler.after(
                MILLI, () -> from.program().pauseUntil(quay.scheduler.now() + 5 * SECOND));
          }
          return false;
        };
    List<SyncResult> results = new ArrayList<>();

    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofHours(1)), results::add);

    assertThat(quay.scheduler.await(600 * SECOND, () -> !results.isEmpty())).isTrue();
    assertThat(results.get(0).problems()).containsExactly(ClusterSync.SLOW_ROUNDS);
    assertThat(results.get(0).problems().get(0))
        .contains("disk")
        .doesNotContain("spaces"); // field-7
    assertThat(results.get(0).currentAsOf()).isNotNull();
  }

  @Test
  void pastTheLeaseCapSyncsHoldUpNoWriterAndUseUpNoAllowance() {
    setRoundTrip(4500 * MILLI);
    List<Frame> frames = new ArrayList<>();
    quay.loses = (from, frame) -> !frames.add(frame);

    for (int i = 0; i < 6; i++) {
      assertThat(quay.syncPatiently(quay.anna).problems()).containsExactly(ClusterSync.SLOW_LINK);
    }

    assertThat(frames).noneMatch(frame -> frame.hasRefusal() || frame.getRead().getLeaseMs() > 1);
  }

  // K16, capstan-3
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "0, 1, 0", "0, 1, 1", "0, 40, 1", "1, 1, 1"})
  void aSlowLinkThatLastsForOneQuestionStillEndsCurrentAsOfARound(
      int sent, int received, int stalledLinks) {
    if (received > 0) {
      quay.edit(quay.ben, space, received);
      quay.upToDate(quay.ben);
      quay.scheduler.sleep(5 * SECOND);
    }
    setRoundTrip(4400 * MILLI);
    quay.edit(quay.anna, space, sent);
    quay.loses =
        (from, frame) -> {
          if (frame.hasHello() && sends(quay.anna, from) && ++links > stalledLinks) {
            quay.scheduler.after(
                6 * SECOND, () -> quay.world.network.hangUp(quay.anna.run().program));
          }
          return links <= stalledLinks
              && sends(quay.anna, from)
              && (frame.hasRead() || frame.hasPut());
        };

    // With no timeout, a sync gives up after a minute without progress.
    SyncOptions options = SyncOptions.defaults();
    SyncResult result =
        quay.syncPatiently(
            quay.anna, stalledLinks == 0 ? options : options.withTimeout(Duration.ofMinutes(5)));

    assertThat(result.problems()).containsExactly(ClusterSync.SLOW_LINK);
    assertThat(result.currentAsOf()).isNotNull();
    assertThat(result.changesReceived()).isEqualTo(received);
  }

  @Test
  void aLinkThatIsSlowerThanItsHandshakeDoesNotWaitForALeaseThatIsRefused() {
    quay.loses =
        (from, frame) -> {
          if (frame.getHello().hasDeviceCredential()) {
            setRoundTrip(4500 * MILLI);
          } else if (frame.getRead().getLeaseMs() > 1 && sends(quay.anna, from)) {
            Frame.Builder refusal =
                Wire.busy("no allowance", 30_000).setRequest(frame.getRequest());
            for (int node = 0; node < 3; node++) {
              Frame reply = refusal.setNode(node).build();
              quay.scheduler.after(2250 * MILLI, () -> from.other().transmit(reply));
            }
            return true;
          }
          return false;
        };

    assertThat(quay.sync(quay.anna).problems()).containsExactly(ClusterSync.SLOW_LINK);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 900_000})
  void aMeteredSyncEndsWhileAShipmateKeepsUploadingPhotos(int bytes) {
    core(quay.anna).following().coverage().setMetered(true);
    quay.world.network.place(quay.ben.run().program.host(), MILLI);
    quay.world.staleSync = breach -> {}; // The witness would miss the attachments.
    int[] photos = {0};
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && frame.hasRead()) {
            photos[0]++;
            quay.ben.run().act(run -> uploadPhoto(bytes));
            quay.scheduler.after(600 * MILLI, () -> from.transmit(frame));
            return true;
          }
          return false;
        };

    assertThat(quay.upToDate(quay.anna).changesReceived()).isPositive().isEqualTo(photos[0]);
    assertThat(core(quay.anna).outbox().saved().awaitsCluster(space)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 4400})
  void anySyncEndsWhileAShipmateKeepsUploadingLargePhotos(int roundTripMillis) {
    setRoundTrip(roundTripMillis * MILLI);
    quay.world.network.place(quay.ben.run().program.host(), MILLI);
    int[] photos = {0};
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && frame.hasRead() && photos[0]++ < 15) {
            quay.ben.run().act(run -> uploadPhoto(1_000_000));
            quay.scheduler.after(300 * MILLI, () -> from.transmit(frame));
            return true;
          }
          return false;
        };

    assertThat(quay.syncPatiently(quay.anna).currentAsOf()).isNotNull();
    assertThat(photos[0]).isLessThan(10);
  }

  private void uploadPhoto(int bytes) {
    quay.attach(quay.ben, space, bytes);
    Uplink.sync(quay.ben.run(), SyncOptions.defaults(), result -> {});
  }

  @Test
  void aDeviceThatGivesAShipmateAPhotoOverAThinLinkHearsThatItStillMoves() {
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 32, SECOND), new Line(quay.scheduler, 32, SECOND));
    quay.attach(quay.anna, space, 600_000);

    new Meeting(quay.anna.run()).dial(quay.ben);
    quay.scheduler.sleep(300 * SECOND);

    assertThat(quay.world.counts).containsEntry("peer sync done", 2L);
  }

  @Test
  void aLinkThatGoesDeadIsGivenUpAndNothingIsClaimed() {
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 64, SECOND), new Line(quay.scheduler, 512, SECOND));
    quay.attach(quay.anna, space, 1_000_000);
    long start = quay.scheduler.now();
    quay.scheduler.after(
        30 * SECOND,
        () ->
            quay.world.network.add(
                new Weather(
                    Weather.Effect.STALL,
                    (from, to) -> List.of(from, to).contains(quay.anna.run().program),
                    frame -> true,
                    1,
                    start + 3600 * SECOND)));

    SyncResult result = quay.syncPatiently(quay.anna);

    assertThat(result.currentAsOf()).isNull();
    assertThat(result.problems()).anyMatch(problem -> problem.startsWith("no link"));
    assertThat(result.causes()).map(SyncProblem::kind).contains(SyncProblem.Kind.NO_LINK);
    assertThat(quay.scheduler.now() - start).isLessThan(125 * SECOND);
  }

  private void setRoundTrip(long micros) {
    quay.world.network.place(quay.anna.run().program.host(), micros / 2);
  }
}
