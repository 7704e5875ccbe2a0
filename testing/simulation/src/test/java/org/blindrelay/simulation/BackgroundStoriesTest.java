package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.background.Background;
import org.blindrelay.sync.background.Background.State;
import org.blindrelay.sync.state.Following;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Anna syncs in the background, and never asks for a sync. All times are simulated. */
class BackgroundStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 20 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private BackgroundRun anna;
  private int framesSent;

  @BeforeEach
  void start() {
    quay.world.tablets.forEach(quay::upToDate);
    anna = BackgroundRun.start(quay.anna.run(), Duration.ofMinutes(2), Duration.ofMinutes(5));
    quay.loses = (from, frame) -> sends(quay.anna, from) && ++framesSent < 0;
    await(SECOND, State.UP_TO_DATE);
  }

  @Test
  void editsTravelBothWaysWithinASecond() {
    quay.edit(quay.anna, space, 1);
    quay.scheduler.sleep(SECOND);
    assertThat(anna.hasUnsent()).isFalse();

    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(SECOND);
    assertThat(items(quay.anna)).isEqualTo(items(quay.ben));
    assertThat(anna.status().state()).isEqualTo(State.UP_TO_DATE);
  }

  @Test
  void anEditMadeDuringASyncGoesWithTheNextAtOnce() {
    quay.edit(quay.anna, space, 1);
    assertThat(quay.scheduler.await(SECOND, () -> quay.anna.run().syncing)).isTrue();
    quay.anna.run().act(run -> quay.edit(quay.anna, space, 1));
    quay.scheduler.sleep(SECOND);
    assertThat(anna.hasUnsent()).isFalse();
  }

  @Test
  void aPushIsConfirmedAsSavedWithinASecondOrTwo() {
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(2 * SECOND);
    assertThat(report(quay.anna).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(anna.status().state()).isEqualTo(State.UP_TO_DATE);
  }

  // logbook-2
  @Test
  void aPushToASpaceThatIsJoiningIsConfirmedToo() {
    Hash old = quay.found(quay.ben);
    quay.edit(quay.admin, old, 8);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.ben);
    Following following = core(quay.anna).following();
    core(quay.anna).run(() -> following.setLongHistory(JoinClaims.LONG_HISTORY_ITEMS));
    core(quay.anna).run(() -> following.coverage().setMetered(true));
    quay.grant(old, quay.anna);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(5 * SECOND);
    assertThat(following.coverage().isJoining(old)).isTrue();

    Writer.editOnce(quay.ben.run(), new Edits.Place(old, "fresh"));
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(5 * SECOND);

    assertThat(Quay.statusOf(quay.anna, old, "fresh")).isEqualTo(DocumentStatus.SAVED);
    assertThat(anna.status().state()).isEqualTo(State.UP_TO_DATE);
  }

  @Test
  void anEditIsSavedWithNoReadAndLeavesTheTimeOfTheLastWholeSync() {
    Background.Status before = anna.status();
    List<Read> reads = annasReads();
    quay.edit(quay.anna, space, 1);
    quay.scheduler.sleep(2 * SECOND);

    assertThat(report(quay.anna).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(reads).isEmpty();
    assertThat(anna.status()).isEqualTo(before);
  }

  @Test
  void aPushIsConfirmedByOneReadOfItsSpaceWithNoLease() {
    List<Read> reads = annasReads();
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(5 * SECOND);

    assertThat(report(quay.anna).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(reads)
        .singleElement()
        .matches(read -> read.getLeaseMs() == 0 && read.getAsksCount() == 1);
  }

  @Test
  void aBundleTooLargeToPushIsFetchedByOneReadOfItsSpace() {
    List<Read> reads = annasReads();
    byte[] noise = new byte[30_000];
    new Random(1).nextBytes(noise);
    report(quay.ben).put("{\"scan\": \"" + Base64.getEncoder().encodeToString(noise) + "\"}");
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(300 * MILLI);

    assertThat(items(quay.anna)).isEqualTo(items(quay.ben));
    assertThat(reads)
        .singleElement()
        .matches(read -> read.getLeaseMs() == 0 && read.getAsksCount() == 1);
  }

  @Test
  void steadyEditsDoNotPutOffTheWholeSync() {
    List<Read> reads = annasReads();
    for (int second = 0; second < 60; second++) {
      quay.edit(quay.anna, space, 1);
      quay.scheduler.sleep(SECOND);
    }
    assertThat(reads).hasSize(2).allMatch(Read::getWatch); // Only a whole sync's read watches.
  }

  @Test
  void aRenewalTakesNoLeaseAndSoIsOnlyCurrent() {
    Background.Status before = anna.status();
    List<Read> reads = annasReads();
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(30 * SECOND);
    assertThat(reads).anyMatch(Read::getWatch).allMatch(read -> read.getLeaseMs() == 0);
    assertThat(anna.status().asOf()).isEqualTo(before.asOf());
    assertThat(anna.status().currentAsOf()).isAfter(before.currentAsOf());
    assertThat(anna.status().problems()).isEmpty();
  }

  @Test
  void aRenewalThatTakesLongerThanALeaseEndsTheClaimUntilItIsProvedAgain() {
    quay.loses = (from, frame) -> sends(quay.anna, from) && frame.hasRead();
    await(30 * SECOND, State.RENEWING);
    await(5 * SECOND, State.SYNCING);

    List<Read> reads = annasReads();
    await(60 * SECOND, State.UP_TO_DATE);
    assertThat(reads).anyMatch(read -> read.getLeaseMs() > 0);
  }

  /** From now on. The standby's have no nonce, and are left out. */
  private List<Read> annasReads() {
    List<Read> reads = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            sends(quay.anna, from)
                && !frame.getRead().getNonce().isEmpty()
                && !reads.add(frame.getRead());
    return reads;
  }

  /** The other two never get the upload, nor hear of it from the first. */
  @Test
  void aPushThatOneReplicaAloneHasIsNotSavedAndStartsASync() {
    Server only = serverThatPushesToAnna();
    quay.loses =
        (from, frame) ->
            ((frame.hasPut() && !frame.getPut().getQuery()) || frame.hasObjects())
                && quay.world.tabletOf(from.other().program()) == null
                && quay.world.tabletOf(from.program()) == null
                && !from.other().program().equals(only.program());
    quay.edit(quay.ben, space, 1);
    Uplink.sync(
        quay.ben.run(), SyncOptions.defaults().withTimeout(Duration.ofMillis(300)), r -> {});
    assertThat(quay.scheduler.await(SECOND / 2, () -> items(quay.anna) == items(quay.ben)))
        .isTrue();
    assertThat(core(quay.anna).status().unackedChanges()).isPositive();
    await(SECOND, State.RENEWING);
  }

  private Server serverThatPushesToAnna() {
    List<Integer> nodes = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            frame.hasPush() && Quay.sends(quay.anna, from.other()) && !nodes.add(frame.getNode());
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(10 * SECOND);
    assertThat(anna.status().state()).isEqualTo(State.UP_TO_DATE);
    assertThat(core(quay.anna).status().unackedChanges()).isZero();
    return quay.world.servers.get(nodes.get(0));
  }

  private Document report(Tablet tablet) {
    return Reader.open(tablet.run(), new Edits.Place(space, "report"));
  }

  @Test
  void offlineItSendsNothing() {
    anna.setOnline(false);
    await(SECOND, State.OFFLINE);
    framesSent = 0;
    quay.edit(quay.anna, space, 1);
    quay.scheduler.sleep(100 * SECOND);
    assertThat(framesSent).isZero();

    anna.setOnline(true);
    await(SECOND, State.UP_TO_DATE);
    assertThat(anna.hasUnsent()).isFalse();
  }

  @Test
  void afterAFailureItDialsNobodyUntilItsWaitIsOverOrAnEditIsMade() {
    long backAt = quay.scheduler.now() + 40 * SECOND;
    quay.world.servers.forEach(server -> server.kill(backAt));
    await(100 * SECOND, State.WAITING);
    assertThat(anna.status().problems()).isNotEmpty();
    framesSent = 0;
    quay.scheduler.sleep(55 * SECOND);
    assertThat(framesSent).isZero();

    quay.edit(quay.anna, space, 1);
    await(SECOND, State.UP_TO_DATE);
    assertThat(anna.hasUnsent()).isFalse();
    assertThat(anna.status().problems()).isEmpty();
  }

  private void await(long patience, State state) {
    quay.scheduler.await(patience, () -> anna.status().state() == state);
    assertThat(anna.status().state()).isEqualTo(state);
  }

  private long items(Tablet tablet) {
    return core(tablet).verifiedStore().store().space(space).end().position();
  }
}
