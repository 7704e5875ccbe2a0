package org.blindrelay.membership.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Maps;
import org.blindrelay.membership.consensus.ModelChamber.Image;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterTest {
  private static final int SEEDS = Integer.getInteger("seeds", 400);
  private static final List<ClusterConfig> CLUSTERS =
      List.of(Maps.ring(3, 1), Maps.ring(4, 1), Maps.ring(6, 1));
  private static final long RECOVERY_MILLIS = 90_000;

  @Test
  void noVersionIsDecidedTwiceWhateverHappensToOneDiskAtATime() {
    LongStream.range(0, SEEDS)
        .forEach(
            seed ->
                assertThatCode(() -> storm(seed, false))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void norIfVotersResumeAndTwoMayBeAll() {
    LongStream.range(0, SEEDS)
        .forEach(
            seed ->
                assertThatCode(() -> storm(seed, true))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void aVoterWhoseDiskIsProvedResumesBesideADeadOne() {
    Parliament house = new Parliament(1, CLUSTERS.get(0));
    house.loop.run(5000);
    house.kill(0);
    house.interrupt(1).run();
    assertThat(decidesAgain(house)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewVoterStandsInAtOnceForOneThatDiesUnlessItHasRestartedSince(boolean restarted) {
    Parliament house = new Parliament(1, CLUSTERS.get(1));
    house.loop.run(5 * RECOVERY_MILLIS);
    house.voterChanges = 1;
    while (!house.decided.lastEntry().getValue().voters().contains(3)) {
      house.loop.run(1);
    }
    house.voterChanges = 0;
    ClusterConfig named = house.decided.lastEntry().getValue();
    house.members.values().forEach(member -> member.configStore.learn(named));
    house.kill(Collections.min(named.voters()));
    if (restarted) {
      house.kill(3);
      house.start(3, house.disk(3));
    }

    assertThat(decidesAgain(house)).isEqualTo(!restarted);
  }

  @Test
  void twoVotersGoOnThoughTheThirdIsDeadWhenTheySeatIt() {
    Parliament house = ofTwo();
    house.kill(2);
    house.voterChanges = 1;
    assertThat(decidesAgain(house)).isTrue();
    assertThat(decidesAgain(house)).isTrue();
  }

  @Test
  void whatOneOfTwoDecidedWhileTheOtherWasStoppedOutlivesItsDisk() {
    Parliament house = ofTwo();
    Runnable resume = house.interrupt(1);
    Image old = house.disk(0);
    decideAloneAndDie(house);

    house.start(0, old);
    resume.run();
    assertThat(decidesAgain(house)).isFalse();
    assertThat(house.members.get(0).voter().isSure()).isFalse();

    house.start(2, house.disk(2));
    assertThat(decidesAgain(house)).isTrue();
  }

  @Test
  void whatOneOfTwoDecidedAloneOutlivesItsDiskWhicheverReleasesTheyThenRun() {
    for (int seed = 0; seed < SEEDS / 4; seed++) {
      Parliament house = ofTwo();
      Random random = new Random(seed * 0x9e3779b97f4a7c15L);
      house.business = random.nextBoolean();
      house.loop.run(3000);
      house.business = true;
      Runnable resume = house.interrupt(1);
      Image old = house.disk(0);
      decideAloneAndDie(house);
      house.start(0, old);
      resume.run();
      for (int step = 0; step < 8; step++) {
        house.loop.run(random.nextInt(random.nextBoolean() ? 500 : 8000));
        assertThat(house.members.get(0).voter().isSure()).as("seed %d", seed).isFalse();
        int node = random.nextInt(2);
        house.notUpgraded.remove(node);
        if (house.notUpgraded.isEmpty() && random.nextBoolean()) {
          house.notUpgraded.add(node);
        }
        house.interrupt(node).run();
      }
      assertThat(decidesAgain(house)).as("seed %d", seed).isFalse();
    }
  }

  /** Node 0 decides without node 1. Node 2 hears of it, and both die. */
  private static void decideAloneAndDie(Parliament house) {
    house.excused.add(1);
    assertThat(decidesAgain(house)).isTrue();
    house.loop.run(RECOVERY_MILLIS);
    house.excused.clear();
    house.kill(0);
    house.members.get(2).configStore.learn(house.decided.lastEntry().getValue());
    house.kill(2);
  }

  @Test
  void aVoterOfAReleaseThatIsTooOldNeitherGetsAPledgeNorGivesOne() {
    for (int restarted : List.of(0, 1)) {
      Parliament house = ofTwo();
      house.notUpgraded.add(0);
      house.kill(restarted);
      house.start(restarted, house.disk(restarted));
      assertThat(decidesAgain(house)).isFalse();
      assertThat(house.members.get(restarted).voter().isSure()).isFalse();

      house.notUpgraded.clear();
      assertThat(decidesAgain(house)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVouchBringsOneOfTwoBackBesideAnUnmetOtherOnlyIfItKeptItsPledge(boolean kept) {
    Parliament house = ofTwo();
    List.of(2, 0).forEach(house::kill);
    house.interrupt(1).run();
    house.start(0, kept ? house.disk(0) : house.emptyDisk());
    assertThat(decidesAgain(house)).isFalse();

    house.members.get(0).voter().trustPledge();

    assertThat(decidesAgain(house)).isEqualTo(kept);
  }

  @Test
  void oneOfTwoReturnsEmptyFromTheOtherThoughThatHasRestartedEarlier() {
    Parliament house = ofTwo();
    house.business = false;
    house.kill(2);
    house.interrupt(1).run();
    house.loop.run(1000);
    house.kill(0);
    house.start(0, house.emptyDisk());
    house.business = true;
    assertThat(decidesAgain(house)).isTrue();
  }

  @Test
  void oneOfTwoReturnsEmptyThoughItDiedTheMomentThatTheyWereNamed() {
    Parliament house = new Parliament(1, CLUSTERS.get(0));
    house.loop.run(5000);
    house.seats = 2;
    house.voterChanges = 1;
    while (house.decided.lastEntry().getValue().voters().size() > 2) {
      house.loop.run(1);
    }
    house.voterChanges = 0;
    ClusterConfig named = house.decided.lastEntry().getValue();
    int stays = named.voters().get(0);
    house.members.get(stays).configStore.learn(named);
    List.of(0, 1, 2).stream().filter(node -> node != stays).forEach(house::kill);

    house.start(named.voters().get(1), house.emptyDisk());

    assertThat(decidesAgain(house)).isTrue();
  }

  private static Parliament ofTwo() {
    Parliament house =
        new Parliament(1, new ClusterConfig(CLUSTERS.get(0).map(), List.of(0, 1), 1, 0, List.of()));
    house.loop.run(5000);
    return house;
  }

  @Test
  void votersThatGaveOneTurnToTwoProcessesStillSit() {
    storm(21791, false);
  }

  @Test
  void twoVotersDecideWithoutTheThirdUntilOneOfThemRestarts() {
    Parliament house = new Parliament(1, CLUSTERS.get(0));
    house.loop.run(5000);
    house.kill(0);
    assertThat(decidesAgain(house)).isTrue();

    house.kill(1);
    house.start(1, house.disk(1));
    assertThat(decidesAgain(house)).isFalse();

    house.excused.add(0);
    assertThat(decidesAgain(house)).isTrue();
  }

  @Test
  void fourOfFiveVotersComeBackFromAPowerCut() {
    Parliament house = new Parliament(1, CLUSTERS.get(2));
    house.loop.run(5000);
    List.of(0, 1, 2, 3, 4, 5).forEach(house::kill);
    house.start(1, house.emptyDisk());
    List.of(2, 3).forEach(node -> house.start(node, house.disk(node)));
    assertThat(decidesAgain(house)).isFalse();

    house.start(4, house.disk(4));
    assertThat(decidesAgain(house)).isTrue();
  }

  private static boolean decidesAgain(Parliament house) {
    house.loop.run(3000);
    long before = house.version();
    for (long waited = 0; waited < RECOVERY_MILLIS && house.version() == before; waited += 1000) {
      house.loop.run(1000);
    }
    return house.version() > before;
  }

  private static void storm(long seed, boolean resumes) {
    ClusterConfig founding = CLUSTERS.get((int) (seed % CLUSTERS.size()));
    int nodes = founding.map().nodes().size();
    Parliament house = new Parliament(seed * 0x9e3779b97f4a7c15L, founding);
    Random random = house.random;
    house.loss = random.nextDouble() * 0.1;
    house.voterChanges = random.nextInt(3) * 0.05;
    Map<Integer, Image> backups = new HashMap<>();
    List<Parliament.Member> zombies = new ArrayList<>();
    int damaged = -1;
    ClusterConfig damagedAt = founding;
    for (int step = 0; step < 60; step++) {
      house.loop.run(random.nextInt(random.nextBoolean() ? 300 : 6000));
      Parliament.Member healing = house.members.get(damaged);
      // A zombie can still vote, and then the disk of its successor lacks that vote.
      boolean whole = zombies.isEmpty() && healing != null && healing.hasRecovered(damagedAt);
      damaged = whole ? -1 : damaged;
      int node = random.nextInt(nodes);
      if (resumes) {
        house.seats = 2 + random.nextInt(2);
        int other = random.nextInt(nodes);
        if (house.members.containsKey(other) && random.nextBoolean()) {
          house.interrupt(other).run();
        }
      }
      switch (random.nextInt(9)) {
        case 0 -> house.kill(node);
        case 1 -> backups.put(node, house.disk(node));
        case 2 -> house.cuts.add(List.of(node, random.nextInt(nodes)));
        case 3 -> house.cuts.clear();
        case 4 -> {
          List.copyOf(house.members.keySet()).forEach(house::kill);
          startAll(house, nodes);
        }
        case 5, 6 -> {
          damaged = damaged < 0 ? node : damaged;
          damagedAt = house.decided.lastEntry().getValue();
          if (random.nextBoolean() && house.members.containsKey(damaged)) {
            zombies.add(house.members.get(damaged));
          } else {
            house.kill(damaged);
          }
          house.start(damaged, backups.getOrDefault(damaged, house.emptyDisk()));
        }
        case 7 -> {
          if (!zombies.isEmpty()) {
            zombies.forEach(zombie -> zombie.alive = false);
            zombies.clear();
            house.kill(damaged);
            damagedAt = house.decided.lastEntry().getValue();
          }
          startAll(house, nodes);
        }
        default -> startAll(house, nodes);
      }
    }
    zombies.forEach(zombie -> zombie.alive = false);
    house.cuts.clear();
    house.loss = 0;
    startAll(house, nodes);
    assertThat(decidesAgain(house)).as("progress").isTrue();
  }

  private static void startAll(Parliament house, int nodes) {
    for (int node = 0; node < nodes; node++) {
      if (!house.members.containsKey(node)) {
        house.start(node, house.disk(node));
      }
    }
  }
}
