package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.Test;

/** With one replica dead, a second votes after a restart only if it can prove its disk. */
class RestartStoriesTest {
  private static final long NEVER = 100_000 * SECOND;

  private final Quay quay = new Quay(HONEST, 3, 10 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Server restarted = quay.world.servers.get(0);
  private final Server dead = quay.world.servers.get(1);
  private final Server third = quay.world.servers.get(2);

  RestartStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(10 * SECOND);
  }

  @Test
  void aKilledProcessWhoseLeasesAreOverVotesAtOnce() {
    dead.kill(NEVER);
    for (int restart = 0; restart < 3; restart++) {
      save();
      restarted.kill(quay.scheduler.now() + SECOND);

      assertThat(millisToVote()).isLessThan(1200);
    }
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(3);
  }

  @Test
  void aLongLeaseIsWaitedOutThroughShorterOnesAndTwoRestarts() {
    dead.kill(NEVER);
    AtomicInteger lease = new AtomicInteger(ReceiptDigests.LEASE_CAP_MILLIS);
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getRead().getLeaseMs() == 0 || !Quay.sends(quay.ben, from)) {
            return List.of(frame);
          }
          Read.Builder read = frame.getRead().toBuilder();
          read.setLeaseMs(Math.max(read.getLeaseMs(), lease.getAndSet(0)));
          return List.of(frame.toBuilder().setRead(read).build());
        });
    long start = quay.scheduler.now();
    quay.upToDate(quay.ben);
    quay.upToDate(quay.anna);
    restarted.kill(0);
    quay.scheduler.sleep(SECOND);
    restarted.kill(0);

    millisToVote();

    assertThat((quay.scheduler.now() - start) / MILLI)
        .isBetween(ReceiptDigests.LEASE_CAP_MILLIS * 9L / 10, 5000L);
  }

  @Test
  void bothSurvivorsMayRestartAtOnce() {
    dead.kill(NEVER);
    restarted.kill(0);
    third.kill(0);

    assertThat(millisToVote()).isLessThan(1000);
    save();
  }

  @Test
  void itVotesBeforeItHasWhatWasSavedWithoutItAndReadersStillGetThat() {
    missASaveAndFailToFetchIt();
    dead.kill(NEVER);

    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
    assertThat(restarted.isCaughtUp()).isFalse();

    quay.loses = (from, frame) -> false;

    assertThat(quay.scheduler.await(10 * SECOND, restarted::isCaughtUp)).isTrue();
    quay.scheduler.sleep(100 * MILLI);
    assertThat(restarted.disk().bodies()).containsAll(third.disk().bodies());
  }

  @Test
  void aNodeThatWasFrozenIsNoGatewayUntilItHasWhatItMissed() {
    restarted.program().pauseUntil(quay.scheduler.now() + 10 * SECOND);
    quay.scheduler.sleep(8 * SECOND);
    quay.loses =
        (from, frame) ->
            from.other().program().equals(restarted.program())
                && (frame.hasPut() || frame.hasObjects());
    save();
    quay.scheduler.sleep(5 * SECOND);

    assertThat(restarted.isCaughtUp()).isFalse();
    assertThat(syncsThroughRestarted()).isZero();

    quay.loses = (from, frame) -> false;

    assertThat(quay.scheduler.await(10 * SECOND, restarted::isCaughtUp)).isTrue();
    assertThat(syncsThroughRestarted()).isPositive();
    assertThat(restarted.disk().bodies()).containsAll(third.disk().bodies());
  }

  @Test
  void aQuietNodeWithOneDeadPeerStaysCaughtUp() {
    dead.kill(NEVER);

    assertThat(quay.scheduler.await(60 * SECOND, () -> !third.isCaughtUp())).isFalse();
  }

  @Test
  void aNodeThatGetsEveryUploadIsNotBehindBecauseAnnouncementsAreLate() {
    Set<Program> gateways = new HashSet<>();
    quay.loses =
        (from, frame) -> {
          if (frame.hasPut() && Quay.sends(quay.anna, from)) {
            gateways.add(from.other().program());
          }
          return frame.hasNews() || frame.hasReplica();
        };
    for (int second = 0; second < 8; second++) {
      save();
      quay.scheduler.sleep(SECOND);
    }
    save();
    List<Server> others = new ArrayList<>(quay.world.servers);
    others.removeIf(server -> gateways.contains(server.program()));
    quay.loses = (from, frame) -> frame.hasFeed();
    quay.scheduler.sleep(4 * SECOND);

    assertThat(others).isNotEmpty().allMatch(Server::isCaughtUp);
  }

  private int syncsThroughRestarted() {
    Set<Program> served = new HashSet<>();
    var lost = quay.loses;
    quay.loses =
        (from, frame) -> {
          if (frame.hasAnswer() && from.program().equals(restarted.program())) {
            served.add(from.other().program());
          }
          return lost.test(from, frame);
        };
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.servers.forEach(server -> served.remove(server.program()));
    return served.size();
  }

  @Test
  void whatAnUploadNeedsIsFetchedAheadOfTheRestAndOnlyOnce() {
    restarted.kill(quay.scheduler.now() + 5 * SECOND);
    save();
    quay.loses = (from, frame) -> frame.getReplica().getBackground() && frame.hasGet();
    millisToVote();
    quay.scheduler.sleep(100 * MILLI);
    List<Frame> bodies = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.hasReplica() && frame.hasObjects()) {
            bodies.add(frame);
          }
          return List.of(frame);
        });

    save();
    quay.scheduler.sleep(SECOND / 2);

    assertThat(restarted.disk().bodies()).containsAll(third.disk().bodies());
    assertThat(bodies.stream().flatMap(frame -> frame.getObjects().getBodiesList().stream()))
        .map(Objects.Body::getEncoded)
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void whileItIsBehindTheOthersAnswerInItsPlace() {
    missASaveAndFailToFetchIt();
    save();
    List<Integer> answerers = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.hasAnswer() && Quay.sends(quay.anna, from.other())) {
            answerers.add(frame.getNode());
          }
          return List.of(frame);
        });

    save();

    assertThat(answerers).containsExactlyInAnyOrder(dead.node(), third.node());
  }

  private void missASaveAndFailToFetchIt() {
    restarted.kill(quay.scheduler.now() + 5 * SECOND);
    save();
    quay.loses = (from, frame) -> frame.hasReplica() && NetworkFaults.carriesItems(frame);
    assertThat(millisToVote()).isLessThan(5200);
  }

  @Test
  void afterARebootItWaitsForBothPeers() {
    dead.kill(NEVER);
    restarted.kill(0);
    restarted.loseMark();

    assertNoVote();
  }

  @Test
  void aDiskFromEarlierInTheSameRunIsNotBelieved() {
    Disk old = restarted.disk().backUp();
    save();
    dead.kill(NEVER);
    restarted.swapDisk(old, 0);

    assertNoVote();
  }

  @Test
  void aDiskFromAnEarlierAndLongerRunIsNotBelieved() {
    for (int edit = 0; edit < 20; edit++) {
      save();
    }
    Disk old = restarted.disk().backUp();
    restarted.kill(0);
    millisToVote();
    save();
    dead.kill(NEVER);
    restarted.swapDisk(old, 0);

    assertNoVote();
  }

  @Test
  void anOldDiskIsNotBelievedAtItsSecondStartEither() {
    Disk old = restarted.disk().backUp();
    save();
    dead.kill(NEVER);
    restarted.swapDisk(old, 0);
    quay.scheduler.sleep(SECOND);
    restarted.kill(0);

    assertNoVote();
  }

  @Test
  void aProcessThatStartsAfterItsReplacementTakesTheNodeBackUnderANewNumber() {
    restarted.restartNow();
    var original = restarted.program();
    original.pauseUntil(quay.scheduler.now() + 2 * SECOND);
    restarted.replaceLeavingGhost(quay.world.newDisk(), NEVER);
    var replacement = restarted.program();

    assertThat(quay.scheduler.await(3 * SECOND, () -> !replacement.isAlive())).isTrue();
    assertThat(original.isAlive()).isTrue();
  }

  private void save() {
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
  }

  private void assertNoVote() {
    assertThat(quay.scheduler.await(60 * SECOND, restarted::isVoting)).isFalse();
  }

  private long millisToVote() {
    long start = quay.scheduler.now();
    assertThat(quay.scheduler.await(60 * SECOND, restarted::isVoting)).isTrue();
    return (quay.scheduler.now() - start) / MILLI;
  }
}
