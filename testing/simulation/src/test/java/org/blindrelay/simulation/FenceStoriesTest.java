package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.format.Hash;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is dead, and a second reboots. The fourth node holds nothing at first. */
class FenceStoriesTest {
  private static final long NEVER = 100_000 * SECOND;

  private final Quay quay =
      new Quay(1, new Scenario(HONEST, 4, 1, 1, 3, 0, 0, 0, true), 10 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Server rebooted = quay.world.servers.get(0);
  private final Server dead = quay.world.servers.get(1);
  private final Server source = quay.world.servers.get(2);
  private final Authority authority = new Authority(quay.world);

  FenceStoriesTest() {
    quay.world.network.tap(new FenceChecks(quay.world));
    authority.order(Order.newBuilder().setReplaceAfterSeconds(0));
    authority.start();
    quay.world.tablets.forEach(quay::upToDate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"its own", "an old one", "an empty one"})
  void besideAFenceAReplicaComesBackFromAnyDiskWithAllThatWasSaved(String disk) {
    Disk old = rebooted.disk().backUp();
    saveWithoutTheSource();
    dieAndBeFenced();

    switch (disk) {
      case "its own" -> reboot(rebooted);
      case "an old one" -> rebooted.replaceDisk(old, 0);
      default -> rebooted.replaceDisk(quay.world.newDisk(), 0);
    }

    assertThat(within(10, () -> isIn(Phase.VOTING, rebooted))).isTrue();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
    save();
  }

  @Test
  void nodesKeepFencesInTheirFilesAndDevicesAreSentNone() {
    dieAndBeFenced();
    rebooted.replaceDisk(quay.world.newDisk(), 0);
    awaitInSync();
    save();
    assertThat(quay.world.map.fences().registeredIn(0)).hasSize(1);
    assertThat(ClusterMapJson.parse(ClusterMapJson.print(quay.world.map)))
        .isEqualTo(quay.world.map);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(quay.world.map.withoutFences());
  }

  @Test
  void theTwoMayRebootInTurnAndTheSourcesProcessMayRestartMeanwhile() {
    dieAndBeFenced();
    for (Server server : List.of(rebooted, source, rebooted)) {
      reboot(server);
      (server.equals(source) ? rebooted : source).kill(0);
      awaitInSync();
      save();
    }
  }

  @Test
  void theFencedReplicaRejoinsFromOnePeerToo() {
    dieAndBeFenced();
    save();
    rebooted.kill(NEVER);

    reboot(dead);

    assertThat(within(20, () -> isIn(Phase.VOTING, dead))).isTrue();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }

  @Test
  void aProofThatComesLateAdmitsDevicesAsATimelyOneDoes() {
    dieAndBeFenced();
    List.of(rebooted, source).forEach(this::reboot);
    Server fourth = quay.world.servers.get(3);
    fourth.cutPower(quay.scheduler.now() + 12 * SECOND);
    fourth.loseMark();
    quay.scheduler.sleep(SECOND);
    assertThat(within(40, () -> rebooted.admitsDevices() && source.admitsDevices())).isTrue();
    save();
  }

  @Test
  void aProcessThatHasVotedSinceItsProofRestartsBesideAPeerThatRebuildsFromIt() {
    reboot(source);
    quay.scheduler.sleep(15 * SECOND);
    assertThat(quay.world.counts).containsKey("store is proved");
    dieAndBeFenced();
    rebooted.replaceDisk(quay.world.newDisk(), 0);
    source.kill(0);
    quay.scheduler.sleep(SECOND);
    assertThat(within(30, () -> isIn(Phase.VOTING, rebooted))).isTrue();
    save();
  }

  @Test
  void aFencedReplicaOnASlowLinkStartsOnlyOnce() {
    quay.attach(quay.anna, space, 15_000_000);
    quay.upToDate(quay.anna);
    dieAndBeFenced();
    quay.world.network.throttle(
        dead.toString(),
        new Line(quay.scheduler, 8000, 100 * MILLI),
        new Line(quay.scheduler, 8000, 100 * MILLI));
    Set<Long> starts = new HashSet<>();
    quay.loses =
        (from, frame) -> {
          if (from.program().equals(dead.program()) && frame.hasFollow()) {
            starts.add(frame.getReplica().getProcess());
          }
          return false;
        };

    dead.replaceDisk(quay.world.newDisk(), 0);

    assertThat(within(60, () -> isIn(Phase.VOTING, dead))).isTrue();
    assertThat(starts).hasSize(1);
  }

  @Test
  void aRebootDoesNotStopTheDeadNodesReplacement() {
    dieAndBeFenced();
    save();
    authority.edit(edit -> edit.startMove(0, dead.node(), 3));
    quay.scheduler.sleep(SECOND);

    rebooted.replaceDisk(quay.world.newDisk(), 0);

    assertThat(within(30, () -> !dead.isMember() && isIn(Phase.VOTING, rebooted))).isTrue();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void nobodyWaitsForAFencedReplicaToDateALateItem(boolean fencedFirst, boolean sourceRestarts) {
    if (fencedFirst) {
      dieAndBeFenced();
    }
    demoteAnna();
    quay.edit(quay.anna, space, 1);
    quay.sync(quay.anna);
    if (!fencedFirst) {
      dieAndBeFenced();
    }

    if (sourceRestarts) {
      source.kill(0);
    }
    rebooted.replaceDisk(quay.world.newDisk(), 0);

    assertThat(within(20, () -> isIn(Phase.VOTING, rebooted))).isTrue();
    quay.syncPatiently(quay.ben);
    assertThat(Quay.core(quay.ben).status().heldChanges()).isEqualTo(1);
  }

  @Test
  void norForADeadOneOnceTheOperatorHasVouched() {
    demoteAnna();
    quay.loses = (from, frame) -> joins(rebooted, from);
    quay.edit(quay.anna, space, 1);
    quay.syncPatiently(quay.anna);
    dead.kill(NEVER);
    List.of(rebooted, source).forEach(this::reboot);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(SECOND);

    List.of(rebooted, source).forEach(Server::vouch);

    assertThat(within(30, () -> isIn(Phase.VOTING, rebooted))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savedWorkThatTheSourceGotLateIsNotHeldOnceTheOtherIsRebuilt(boolean revoked) {
    saveWithoutTheSource();
    quay.loses =
        (from, frame) ->
            (joins(source, from) && frame.hasObjects())
                || (quay.world.tabletOf(from.program()) != null
                    && (frame.hasLocate() || frame.hasGet() || frame.hasList()))
                || (quay.world.tabletOf(from.other().program()) != null
                    && NetworkFaults.carriesItems(frame));
    if (revoked) {
      Quay.core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
    } else {
      Quay.core(quay.admin).grant(space, Map.of(quay.anna.name, Role.READER));
    }
    quay.sync(quay.admin);
    dieAndBeFenced();

    rebooted.replaceDisk(quay.world.newDisk(), 0);

    assertThat(within(20, () -> isIn(Phase.VOTING, rebooted))).isTrue();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
    assertThat(Quay.core(quay.ben).status().heldChanges()).isZero();
  }

  private void demoteAnna() {
    Quay.core(quay.admin).grant(space, Map.of(quay.anna.name, Role.READER));
    quay.meet(quay.admin, quay.ben);
    quay.upToDate(quay.ben);
  }

  @Test
  void aSourceThatLacksARevocationIsNotInSync() {
    quay.loses =
        (from, frame) ->
            joins(source, from) && (frame.hasRevocations() || Quay.sends(quay.admin, from));
    Quay.core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
    quay.sync(quay.admin);
    dead.kill(NEVER);

    assertThat(within(40, () -> reports(source, PartitionReport::inSync))).isFalse();
    dieAndBeFenced();
  }

  @Test
  void aSourceThatHasYetToCopyIsNone() {
    Disk old = rebooted.disk().backUp();
    saveWithoutTheSource();
    dead.kill(NEVER);
    quay.scheduler.sleep(30 * SECOND);

    rebooted.replaceDisk(old, 0);
    quay.loses = (from, frame) -> false;

    assertThat(quay.world.map.fences().of(0)).isNotNull();
    assertThat(within(30, () -> isIn(Phase.VOTING, rebooted))).isFalse();
  }

  @Test
  void aFeedDoesNotCountIfAWipedSuccessorAnswersItsPulls() {
    saveWithoutTheSource();
    List<Frame> pulls = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            from.program().equals(source.program())
                && (frame.hasGet() || (frame.hasList() && pulls.add(frame)));
    dead.kill(NEVER);
    quay.scheduler.sleep(40 * SECOND);
    pulls.clear();
    assertThat(within(10, () -> !pulls.isEmpty())).isTrue();

    // The pull is late, and reaches the successor, whose own calls do not get through.
    rebooted.replaceDisk(quay.world.newDisk(), NEVER);
    quay.world.network.hangUp(rebooted.program());
    rebooted.restartNow();
    quay.loses = (from, frame) -> from.program().equals(rebooted.program()) && frame.hasFollow();
    quay.world.network.tap(
        (from, frame) ->
            !pulls.isEmpty()
                    && from.program().equals(source.program())
                    && joins(rebooted, from)
                    && frame.hasHello()
                ? List.of(frame, pulls.remove(0))
                : List.of(frame));

    assertThat(within(20, () -> reports(source, PartitionReport::inSync))).isFalse();
    assertThat(pulls).isEmpty();
  }

  @Test
  void aSourceThatMissedTheLiftIsNone() {
    dieAndBeFenced();
    Disk old = rebooted.disk().backUp();
    authority.cutOff(source, NEVER);
    quay.loses = (from, frame) -> joins(source, from);
    dead.kill(0);
    assertThat(within(20, () -> isIn(Phase.VOTING, dead))).isTrue();
    save();
    dead.kill(NEVER);
    authority.downUntil(NEVER);

    rebooted.replaceDisk(old, 0);
    quay.loses = (from, frame) -> frame.hasMapUpdate();

    assertThat(within(30, () -> isIn(Phase.VOTING, rebooted))).isFalse();
    assertThat(reports(source, PartitionReport::inSync)).isTrue();
  }

  @Test
  void aTwinThatHearsOfNoPeerLearnsFromTheMapThatItWasReplaced() {
    dieAndBeFenced();
    Disk old = rebooted.disk().backUp();
    save();
    Program twin = rebooted.program();
    quay.loses = (from, frame) -> from.other().program().equals(twin);

    rebooted.replaceLeavingGhost(old, NEVER);

    assertThat(within(60, () -> !rebooted.hasGhost())).isTrue();
  }

  @Test
  void afterAPowerCutTwoReplicasWaitUntilTheOperatorVouches() {
    saveWithoutTheSource();
    dead.kill(NEVER);
    quay.world.servers.get(3).kill(NEVER);
    List.of(rebooted, source).forEach(this::reboot);
    quay.loses = (from, frame) -> false;
    assertThat(within(60, () -> isIn(Phase.VOTING, rebooted))).isFalse();
    assertThat(List.of(rebooted, source)).allMatch(Server::lacksNotaries);

    List.of(rebooted, source).forEach(Server::vouch);

    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
    reboot(dead);
    assertThat(within(20, () -> isIn(Phase.VOTING, dead))).isTrue();
  }

  @Test
  void anEmptyStoreDoesNotTakeTheOperatorsWord() {
    saveWithoutTheSource();
    dead.kill(NEVER);
    rebooted.replaceDisk(quay.world.newDisk(), 0);
    quay.scheduler.sleep(SECOND);

    rebooted.vouch();

    assertThat(within(60, () -> isIn(Phase.VOTING, rebooted))).isFalse();
  }

  private void dieAndBeFenced() {
    dead.kill(NEVER);
    quay.loses = (from, frame) -> false;
    awaitInSync();
  }

  private void awaitInSync() {
    List<Server> both = List.of(rebooted, source);
    assertThat(
            within(40, () -> both.stream().allMatch(one -> reports(one, PartitionReport::inSync))))
        .isTrue();
  }

  private void reboot(Server server) {
    server.cutPower(0);
    server.loseMark();
  }

  private void save() {
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
  }

  private void saveWithoutTheSource() {
    quay.loses =
        (from, frame) ->
            joins(source, from)
                && (frame.hasPut()
                    || NetworkFaults.carriesItems(frame)
                    || Quay.sends(quay.anna, from));
    save();
  }

  private static boolean joins(Server server, Socket socket) {
    return List.of(socket.program(), socket.other().program()).contains(server.program());
  }

  private boolean within(int seconds, BooleanSupplier condition) {
    return quay.scheduler.await(seconds * SECOND, condition);
  }

  private static boolean isIn(Phase phase, Server server) {
    return reports(server, report -> report.phase() == phase);
  }

  private static boolean reports(Server server, Predicate<PartitionReport> what) {
    List<PartitionReport> reports = server.report();
    return reports != null && reports.stream().anyMatch(what);
  }
}
