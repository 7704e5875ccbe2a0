package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.simulation.machine.Disk;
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
  void aKilledProcessVotesAgainOnceItsLeasesAreOver() {
    dead.kill(NEVER);
    for (int restart = 0; restart < 3; restart++) {
      save();
      restarted.kill(0);

      assertThat(millisToVote()).isBetween(Vouching.LEASE_CAP_MILLIS * 9L / 10, 5000L);
    }
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(3);
  }

  @Test
  void bothSurvivorsMayRestartAtOnce() {
    dead.kill(NEVER);
    restarted.kill(0);
    third.kill(0);

    assertThat(millisToVote()).isLessThan(5000);
    save();
  }

  @Test
  void itFirstFetchesWhatWasSavedWithoutIt() {
    restarted.kill(quay.scheduler.now() + 5 * SECOND);
    save();
    dead.kill(NEVER);
    quay.loses = (from, frame) -> NetworkFaults.carriesItems(frame);
    assertNoVote();

    quay.loses = (from, frame) -> false;

    assertThat(millisToVote()).isLessThan(10_000);
    assertThat(restarted.disk().bodies()).containsAll(third.disk().bodies());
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

    quay.scheduler.sleep(2 * SECOND + 100 * MILLI);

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
