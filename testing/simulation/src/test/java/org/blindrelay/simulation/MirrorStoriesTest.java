package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.blindrelay.access.Credential;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a mirror may and may not do, and what a host cannot do to it. Times are simulated. */
@Tag("slow")
class MirrorStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 10 * MILLI);
  private final World world = quay.world;
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final MirrorHost mirror = new MirrorHost(world);

  MirrorStoriesTest() {
    quay.stopScrubbing();
    world.tablets.forEach(quay::upToDate);
  }

  @Test
  void itKeepsWhatTheHostRollsBackAndFollowsTheRestoredCluster() {
    Runnable backup = quay.backUp();
    quay.attach(quay.anna, space, 200_000);
    quay.upToDate(quay.anna);
    awaitCurrent();
    Set<ByteString> before = Set.copyOf(mirror.disk.bodies());

    quay.comeBackFrom(backup);
    quay.edit(quay.ben, space, 2);
    quay.syncPatiently(quay.ben);
    awaitCurrent();

    assertThat(world.servers.get(0).disk().bodies().containsAll(before)).isFalse();
    assertThat(mirror.disk.bodies())
        .containsAll(before)
        .containsAll(world.servers.get(0).disk().bodies());
  }

  @Test
  void whatARestoreHidFromAnErasureIsHandedBackAndGoesWithTheFollowUp() {
    quay.edit(quay.anna, space, 1);
    quay.attach(quay.anna, space, 100);
    List.of(quay.anna, quay.admin).forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
    Runnable backup = quay.backUp();
    Set<ByteString> hidden = new HashSet<>();
    quay.attach(quay.anna, space, 200_000);
    quay.upToDate(quay.anna);
    world.ledger.entries().forEach(entry -> hidden.addAll(entry.parts()));
    hidden.removeIf(part -> part.size() < 30_000);
    awaitCurrent();
    quay.comeBackFrom(backup);
    quay.syncPatiently(quay.admin);
    awaitCurrent();
    assertThat(hidden).isNotEmpty().noneMatch(world.servers.get(0).disk().bodies()::contains);

    for (int erasure = 0; erasure < 2; erasure++) {
      assertThat(hidden).allMatch(valuesOnMirror()::contains);
      Erasures.erase(quay.admin.run(), space, List.of(quay.anna.name));
      quay.syncPatiently(quay.admin);
      quay.scheduler.sleep(30 * SECOND);
      quay.syncPatiently(quay.admin);
    }

    assertThat(hidden.stream().filter(valuesOnMirror()::contains).count()).isZero();
  }

  private Set<ByteString> valuesOnMirror() {
    Set<ByteString> values = new HashSet<>();
    mirror.disk.forEachValue(values::add);
    return values;
  }

  @Test
  void aWithdrawnMirrorGetsNothingMoreAndSaysWhy() {
    awaitCurrent();
    Quay.core(quay.admin)
        .run(
            () ->
                Quay.core(quay.admin).workspace().revoker().withdrawMirror(mirror.key.publicKey()));
    quay.upToDate(quay.admin);
    Set<ByteString> before = Set.copyOf(mirror.disk.bodies());

    quay.edit(quay.anna, space, 1);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();

    assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isFalse();
    assertThat(mirror.disk.bodies()).isEqualTo(before);
    assertThat(mirror.status().problems()).hasSize(3).allMatch(one -> one.contains("withdrawn"));
  }

  @Test
  void itGoesWithTheAdministratorWhoAdmittedItUntilAnotherAdmitsIt() {
    Core admin = Quay.core(quay.admin);
    Core anna = Quay.core(quay.anna);
    admin.run(() -> admin.workspace().administration().promote(quay.anna.name));
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    anna.run(() -> anna.workspace().revoker().revoke(quay.admin.name, RevocationEntry.Erase.NO));
    quay.upToDate(quay.anna);

    assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isFalse();

    mirror.restartWith(
        MirrorAdmission.fromJson(
            anna.with(all -> all.revoker().admitMirror(mirror.key.publicKey()))));
    awaitCurrent();
  }

  @Test
  void aDevicesCredentialAdmitsNoMirror() {
    Core anna = Quay.core(quay.anna);
    mirror.restartWith(
        new MirrorAdmission(
            anna.organization(),
            Credential.decode(anna.credential()),
            ClusterMapJson.print(world.map)));

    assertThat(quay.scheduler.await(30 * SECOND, mirror.isCurrentFromNow())).isFalse();
    assertThat(mirror.status().problems()).hasSize(3).allMatch(one -> one.contains("admitted"));
  }

  @Test
  void itIsNotCurrentOnOneReplicasWord() {
    awaitCurrent();
    Program first = world.servers.get(0).program();
    quay.loses = (from, frame) -> MirrorHost.sends(from) && !from.other().program().equals(first);

    assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isFalse();
  }

  @Test
  void aMadeUpAccessRecordLeavesNoMark() {
    awaitCurrent();
    Hash madeUp = Hash.fromBytes(quay.scheduler.bytes(Hash.BYTES));
    world.network.tap(
        (from, frame) -> {
          Frame.Builder lie = frame.toBuilder();
          if (MirrorHost.sends(from.other()) && frame.hasListing()) {
            lie.setListing(Listing.newBuilder().setIds(Wire.bytes(madeUp)).addWeights(100));
          } else if (MirrorHost.sends(from.other()) && frame.hasObjects()) {
            Objects.Body.Builder body = Objects.Body.newBuilder().setDamaged(true).setAccess(true);
            lie.setObjects(Objects.newBuilder().addBodies(body));
          }
          return List.of(lie.build());
        });
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);

    assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isFalse();
    assertThat(mirror.status().problems()).anyMatch(one -> one.contains(space.toString()));
    Engine copy = mirror.disk.backUp().open(new Program(quay.scheduler, "bench", 1));
    assertThat(new Store(copy, 0).space(space).knows(madeUp)).isFalse();
  }

  /** The mirror copies both after it has heard of the revocation, and no removal divides them. */
  @Test
  void onItsCopyARevokedDevicesLateEditIsHeldAndItsSavedWorkStays() {
    copyTwoEarlyEditsAndALateOne();

    assertThat(heldOnceFounded()).isEqualTo(1);
  }

  @Test
  void whatHasLostItsDateIsHeldIfNoHostGivesItAgain() {
    copyTwoEarlyEditsAndALateOne();
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    mirror.loseIndex(true);
    quay.scheduler.sleep(5 * SECOND);

    assertThat(heldOnceFounded()).isEqualTo(3);
  }

  @Test
  void aRebuiltMirrorGetsItsDatesAgain() {
    copyTwoEarlyEditsAndALateOne();
    mirror.loseIndex(true);
    awaitCurrent();

    assertThat(heldOnceFounded()).isEqualTo(1);
  }

  @Test
  void oneThatHasLostItsListTooGetsBothAgain() {
    copyTwoEarlyEditsAndALateOne();
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    mirror.loseIndex(false);
    quay.scheduler.sleep(5 * SECOND);
    assertThat(lacksRevocations()).isTrue();
    quay.loses = (from, frame) -> false;
    awaitCurrent();

    assertThat(lacksRevocations()).isFalse();
    assertThat(heldOnceFounded()).isEqualTo(1);
  }

  private boolean lacksRevocations() {
    Engine copy = mirror.disk.backUp().open(new Program(quay.scheduler, "bench", 1));
    return BlindMirror.lacksRevocations(copy, mirror.organization());
  }

  private void copyTwoEarlyEditsAndALateOne() {
    BiPredicate<Socket, Frame> cutOff = (from, frame) -> MirrorHost.sends(from);
    quay.loses = cutOff;
    quay.edit(quay.anna, space, 2);
    quay.upToDate(quay.anna);
    Core admin = Quay.core(quay.admin);
    admin.run(() -> admin.workspace().revoker().revoke(quay.anna.name, RevocationEntry.Erase.NO));
    quay.loses = cutOff.or((from, frame) -> frame.hasLocate());
    quay.sync(quay.admin);
    quay.edit(quay.anna, space, 1);
    quay.meet(quay.anna, quay.ben);
    quay.sync(quay.ben);
    quay.loses = (from, frame) -> false;
    awaitCurrent();
  }

  private long heldOnceFounded() {
    quay.comeBackFrom(
        () ->
            world.servers.forEach(one -> one.restore(mirror.disk.backUp(), quay.scheduler.now())));
    world.servers.forEach(Server::confirm);
    quay.awaitVoting();
    quay.syncPatiently(quay.admin);
    quay.syncPatiently(quay.admin);
    return Quay.core(quay.admin).status().heldChanges();
  }

  @Test
  void itIsNotCurrentByAClusterThatTheFleetHasLeft() {
    awaitCurrent();
    Relocation relocation = new Relocation(world);
    relocation.foundCluster();
    relocation.sign(Quay.core(quay.admin), world.map);
    relocation.tellFormerCluster();
    quay.scheduler.sleep(10 * SECOND);

    assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isFalse();
    assertThat(mirror.status().problems()).anyMatch(one -> one.contains("has left this cluster"));

    mirror.follow(world.map);
    assertThat(mirror.status().currentAsOf()).isZero();
    awaitCurrent();
  }

  @Test
  void garbledFramesCrashNeitherSideAndLeaveNoGap() {
    boolean[] garbles = {true};
    world.network.tap(
        (from, frame) ->
            garbles[0]
                    && (MirrorHost.sends(from) || MirrorHost.sends(from.other()))
                    && quay.scheduler.chance(0.25)
                ? List.of(FrameMutations.of(frame, quay.scheduler))
                : List.of(frame));
    for (int round = 0; round < 60; round++) {
      quay.edit(quay.anna, space, 1);
      quay.attach(quay.ben, space, 100);
      List.of(quay.anna, quay.ben).forEach(quay::upToDate);
      quay.scheduler.sleep(20 * SECOND);
    }
    garbles[0] = false;
    mirror.cutPower();

    awaitCurrent();
    assertThat(mirror.disk.bodies()).containsAll(world.servers.get(0).disk().bodies());
  }

  @Test
  void whatRotsOnItsOwnDiskIsFetchedAgain() {
    quay.attach(quay.anna, space, 100_000);
    quay.upToDate(quay.anna);
    awaitCurrent();
    List<ByteString> all = List.copyOf(mirror.disk.bodies());

    all.forEach(body -> mirror.disk.rot(body, Disk.Rot.FLIPS_A_BIT));
    mirror.cutPower();

    assertThat(
            quay.scheduler.await(
                120 * SECOND, () -> all.stream().allMatch(mirror.disk::holdsIntact)))
        .isTrue();
    awaitCurrent();
  }

  private void awaitCurrent() {
    assertThat(quay.scheduler.await(90 * SECOND, mirror.isCurrentFromNow()))
        .as(() -> mirror.status().toString())
        .isTrue();
  }
}
