package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapEdit;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Of a space's three replicas, the third is down while the other two ack one of Anna's edits. */
class DoubleLossStoriesTest {
  private Quay quay;
  private Hash space = Hash.ZERO;
  private List<Server> replicas = List.of();
  private List<Disk> backups = List.of();

  private void sail(int nodes) {
    quay =
        new Quay(
            1, new Scenario(Scenario.Host.FORGETFUL, nodes, nodes, 1, 3, 0, 0, 0), Quay.ROUND_TRIP);
    space = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
    replicas = quay.world.replicasOf(space);
    backups = replicas.stream().map(one -> one.disk().backUp()).toList();
    replicas.get(2).kill(Long.MAX_VALUE / 2);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
  }

  @ParameterizedTest
  @CsvSource({"3,0", "3,1", "3,2", "5,0", "5,1", "5,2", "12,0", "12,1", "12,2"})
  void neitherOfTwoRestoredOrEmptyReplicasVotesUntilTheOperatorConfirms(int nodes, int restored) {
    sail(nodes);
    lose(0, restored > 0);
    lose(1, restored > 1);
    replicas.get(2).restartNow();

    assertWaiting(0, 1);
    replicas.forEach(one -> one.cutPower(quay.scheduler.now()));
    assertWaiting(0, 1);

    replicas.forEach(Server::confirm);
    quay.awaitVoting();
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "12,true", "12,false"})
  void oneComesBackByItselfThoughItsPeersRebootMeanwhile(int nodes, boolean restored) {
    sail(nodes);
    lose(0, restored);
    replicas.forEach(Server::loseMark);
    replicas.forEach(Server::restartNow);

    quay.awaitVoting();
    quay.upToDate(quay.admin);

    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aStoreThatIsKnownToBeOldCountsAsRestored(boolean bothAre) {
    sail(3);
    replicas.get(0).goBack(backups.get(0));
    if (bothAre) {
      replicas.get(1).goBack(backups.get(1));
    } else {
      lose(1, true);
    }
    replicas.get(2).restartNow();
    assertWaiting(0, 1);

    replicas.forEach(Server::confirm);
    quay.awaitVoting();
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @Test
  void aStoreThatIsKnownToBeOldAsksForNoVouchAndCatchesUpByItself() {
    sail(3);
    replicas.get(1).kill(Long.MAX_VALUE / 2);
    replicas.get(0).goBack(backups.get(0));
    replicas.get(2).restartNow();
    quay.scheduler.sleep(20 * SECOND);
    assertThat(phaseOf(0)).isEqualTo(Phase.ANNOUNCING);

    replicas.get(1).restartNow();
    quay.awaitVoting();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @Test
  void oneThatIsStillCopyingWaitsIfItsSourceIsRestored() {
    sail(5);
    quay.loses = (from, frame) -> frame.hasReplica() && NetworkFaults.carriesItems(frame);
    lose(0, false);
    replicas.get(2).restartNow();
    quay.scheduler.sleep(20 * SECOND);
    assertThat(phaseOf(0)).isEqualTo(Phase.COPYING);

    lose(1, true);
    quay.loses = (from, frame) -> false;

    assertWaiting(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"3", "12"})
  void threeEmptyStoresAreNoNewPartition(int nodes) {
    sail(nodes);
    List.of(0, 1, 2).forEach(slot -> lose(slot, false));

    assertWaiting(0, 1, 2);

    replicas.forEach(Server::confirm);
    quay.awaitVoting();
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"3,restored", "12,restored", "12,down", "3,lost", "12,lost", "12,stale"})
  void aRevokedTabletKeepsWhatOnlyTheTwoHadAcked(int nodes, String fate) {
    sail(nodes);
    revokeAnna();
    switch (fate) {
      case "restored" -> List.of(0, 1).forEach(slot -> lose(slot, true));
      case "stale" -> {
        replicas.get(1).kill(Long.MAX_VALUE / 2);
        replicas.get(0).replaceDisk(backups.get(0), quay.scheduler.now());
      }
      default -> replicas.subList(0, 2).forEach(one -> one.kill(Long.MAX_VALUE / 2));
    }
    replicas.get(2).restartNow();
    if (fate.equals("lost")) {
      declareLost(0, 1);
    }
    quay.scheduler.sleep(20 * SECOND);
    quay.sync(quay.admin);

    for (int sync = 0; sync < 2 * nodes; sync++) {
      assertThat(annaObeys()).noneMatch(one -> one.contains("erased it"));
    }
    assertThat(annaObeys()).anyMatch(one -> one.contains("may exist only here"));
  }

  @ParameterizedTest
  @CsvSource({"3", "12"})
  void aRevokedTabletErasesWhileOnlyTheThirdIsDown(int nodes) {
    sail(nodes);
    revokeAnna();

    assertThat(annaObeys()).anyMatch(one -> one.contains("erased it"));
  }

  @ParameterizedTest
  @CsvSource({"true,0", "false,0", "true,1", "false,1", "true,2", "false,2"})
  void twoEmptyOrLostReplicasDoNotRelyOnTheRevocationsOfAThirdThatWasAway(
      boolean rebooted, int lost) {
    sail(3);
    Quay.core(quay.admin).with(parts -> parts.revoker().revoke(quay.ben.name, Erase.NO));
    assertThat(quay.syncPatiently(quay.admin).upToDate()).isTrue();
    List<Integer> two = List.of(0, 1);
    two.subList(lost, 2).forEach(slot -> lose(slot, false));
    replicas.subList(0, lost).forEach(Server::die);
    for (int start = 0; start < 2; start++) {
      replicas.get(2).kill(Long.MAX_VALUE / 2);
      if (rebooted) {
        replicas.get(2).loseMark();
      }
      replicas.get(2).restartNow();
      quay.scheduler.sleep(5 * SECOND);
      if (start == 0) {
        two.subList(0, lost).forEach(this::declareLost);
      }
      quay.scheduler.sleep(20 * SECOND);
    }

    replicas.subList(lost, 3).forEach(Server::confirm);
    quay.scheduler.sleep(20 * SECOND);

    assertThat(replicas.subList(lost, 3)).anyMatch(Server::awaitsAdministrator);
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    quay.syncPatiently(quay.admin);
    quay.scheduler.sleep(20 * SECOND);
    assertThat(replicas.subList(lost, 3)).noneMatch(Server::awaitsAdministrator);
    if (lost < 2) {
      List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    }
    assertThat(quay.sync(quay.ben).problems()).anyMatch(one -> one.contains("revoked"));
  }

  @Test
  void aThirdThatIsSureOfItsListVotesBeforeTheAdministratorHasSynced() {
    sail(3);
    Server third = replicas.get(2);
    backups = replicas.stream().map(one -> one.disk().backUp()).toList();
    quay.loses = (from, frame) -> NetworkFaults.carriesItems(frame);
    third.loseMark();
    third.restartNow();
    assertThat(quay.scheduler.await(5 * SECOND, third::knowsRevocations)).isTrue();
    List.of(0, 1).forEach(slot -> replicas.get(slot).kill(Long.MAX_VALUE / 2));
    quay.scheduler.sleep(20 * SECOND);
    quay.loses = (from, frame) -> false;
    List.of(0, 1).forEach(slot -> lose(slot, true));
    replicas.forEach(Server::confirm);

    assertThat(
            quay.scheduler.await(60 * SECOND, () -> replicas.stream().allMatch(Server::isVoting)))
        .isTrue();
    assertThat(replicas.subList(0, 2)).allMatch(Server::awaitsAdministrator);
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
  }

  private void revokeAnna() {
    Quay.core(quay.admin)
        .with(parts -> parts.revoker().revoke(quay.anna.name, Erase.UNLESS_UNSENT));
    assertThat(quay.syncPatiently(quay.admin).upToDate()).isTrue();
  }

  private List<String> annaObeys() {
    quay.sync(quay.anna);
    return Quay.core(quay.anna).with(parts -> parts.erasure().obeyRevocation());
  }

  private void declareLost(Integer... slots) {
    MapEdit edit = quay.world.map.edit();
    for (int slot : slots) {
      replicas.get(slot).kill(Long.MAX_VALUE / 2);
      edit.setState(replicas.get(slot).node(), ClusterMap.State.LOST);
    }
    quay.world.decided(edit.build());
    quay.world.servers.forEach(one -> one.adopt(quay.world.map));
  }

  @Test
  void twoEmptyStoresBesideABackupAreNoNewPartition() {
    sail(5);
    lose(0, true);
    lose(1, false);
    lose(2, false);

    assertWaiting(0, 1, 2);
  }

  @Test
  void oneThatIsRestoredWhileItsPeersAreUpgradedFromTheFirstReleaseAwaitsNoAdministrator() {
    sail(3);
    for (Server peer : replicas.subList(1, 3)) {
      peer.cutPower(quay.scheduler.now() + SECOND);
      peer.loseMark();
      // 0.1.0 kept no revocations, and so no note of how sure it was of them.
      Engine engine = peer.disk().open(new Program(quay.scheduler, "bench", 1));
      engine.write(new Batch().delete(Engine.Table.PRIVATE, new byte[] {'V', 'd'}));
      engine.sync();
    }
    lose(0, true);

    quay.awaitVoting();

    assertThat(quay.upToDate(quay.ben).changesReceived()).isOne();
  }

  private void lose(int slot, boolean restored) {
    if (restored) {
      replicas.get(slot).restore(backups.get(slot), quay.scheduler.now());
    } else {
      replicas.get(slot).replaceDisk(quay.world.newDisk(), quay.scheduler.now());
    }
  }

  private void assertWaiting(Integer... slots) {
    quay.scheduler.sleep(20 * SECOND);
    quay.sync(quay.admin);
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    assertThat(List.of(slots)).map(this::phaseOf).containsOnly(Phase.UNCONFIRMED);
  }

  private Phase phaseOf(int slot) {
    return requireNonNull(replicas.get(slot).report()).stream()
        .filter(report -> report.partition() == quay.world.map.partitionNumber(space))
        .findAny()
        .orElseThrow()
        .phase();
  }
}
