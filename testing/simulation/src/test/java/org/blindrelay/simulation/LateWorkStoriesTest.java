package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationEntry.Reinstate;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.Role;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Member;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device does after it was revoked, removed or demoted, and before that is settled. */
class LateWorkStoriesTest {
  private static final int SIGNATURE_BYTES = 64;

  private final Quay quay = new Quay(HONEST, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet thief = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet other = quay.world.tablets.get(4);
  private final Hash space = quay.found(thief, mate, chief, other);

  LateWorkStoriesTest() {
    give(chief, Role.ADMIN);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    syncAll();
  }

  @Test
  void aRevokedAdminsLateRecordsDoNotHideSavedWork() {
    give(thief, Role.ADMIN);
    quay.edit(other, space, 2);
    quay.upToDate(other);
    revokeWithoutRemoving(thief);
    core(thief).remove(space, other.name);
    quay.edit(thief, space, 1);
    quay.meet(thief, mate);

    quay.upToDate(mate);
    assertThat(held(mate)).containsExactly(thief.name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevokerThatALateRecordReachesFirstStillRemovesItsAuthor(boolean demotes) {
    give(thief, Role.ADMIN);
    revokeWithoutRemoving(thief);
    if (demotes) {
      core(thief).grant(space, Map.of(admin.name, Role.READER));
    } else {
      core(thief).remove(space, admin.name);
    }
    quay.meet(thief, mate);
    quay.upToDate(mate);

    quay.upToDate(admin);
    quay.upToDate(mate);
    assertThat(roleOf(mate, admin)).isEqualTo(Role.ADMIN);
    assertThat(roleOf(mate, thief)).isNull();
    assertThat(held(mate)).isEmpty();
  }

  @Test
  void aRevokerThatTwoRevokedAdminsRemoveStillRemovesBoth() {
    give(thief, Role.ADMIN);
    revoke(chief);
    revokeWithoutRemoving(thief);
    core(thief).remove(space, admin.name);
    core(chief).remove(space, admin.name);
    quay.meet(thief, mate);
    quay.meet(chief, mate);
    quay.upToDate(mate);

    quay.upToDate(admin);
    quay.upToDate(mate);
    assertThat(roleOf(mate, admin)).isEqualTo(Role.ADMIN);
    assertThat(roleOf(mate, thief)).isNull();
    assertThat(roleOf(mate, chief)).isNull();
    assertThat(held(mate)).isEmpty();
  }

  @Test
  void aRevokerThatWasRemovedInTimeStaysOut() {
    give(thief, Role.ADMIN);
    core(thief).remove(space, admin.name);
    quay.upToDate(thief);
    revoke(thief);

    quay.upToDate(admin);
    quay.upToDate(mate);
    assertThat(roleOf(mate, admin)).isNull();
  }

  @Test
  void aStolenAdminDoesNotUndoItsRemovalByRemovingItsRevokedRemover() {
    give(thief, Role.ADMIN);
    core(chief).remove(space, thief.name);
    quay.meet(chief, mate);
    revokeWithoutRemoving(chief);
    quay.upToDate(thief);

    quay.upToDate(mate);
    assertThat(roleOf(mate, thief)).isNull();
  }

  @Test
  void aSuspendedDevicesLaterEditIsHeldAtOnceAndItsSavedWorkIsNot() {
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    core(chief).remove(space, thief.name);
    core(admin).remove(space, chief.name);
    quay.upToDate(admin);
    quay.sync(chief);
    quay.upToDate(other);
    assertThat(held(other)).as("the remover had not seen it").isEmpty();

    quay.edit(thief, space, 1);
    quay.meet(thief, mate);
    quay.meet(mate, other);
    assertThat(held(other)).as("at sea").containsExactly(thief.name);
    List.of(mate, other, admin).forEach(quay::upToDate);
    assertThat(List.of(held(mate), held(other), held(admin))).containsOnly(List.of(thief.name));

    core(admin).remove(space, thief.name);
    assertThat(held(admin)).as("once confirmed").containsExactly(thief.name);
  }

  @Test
  void whatReachesTheClusterAfterADemotionHasNoEffectBeforeOrAfterItIsClosed() {
    give(thief, Role.ADMIN);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    core(admin).grant(space, Map.of(thief.name, Role.READER));
    quay.meet(admin, mate);
    quay.upToDate(mate);
    core(thief).grant(space, Map.of(other.name, Role.ADMIN));
    quay.edit(thief, space, 1);
    quay.sync(thief);

    quay.upToDate(mate);
    assertThat(held(mate)).containsExactly(thief.name);
    List.of(admin, mate).forEach(quay::upToDate);
    assertThat(held(mate)).containsExactly(thief.name);
    assertThat(roleOf(mate, other)).isEqualTo(Role.WRITER);
  }

  @Test
  void aMemberThatCannotYetDateADemotedDevicesEditSaysSo() {
    quay.upToDate(other);
    core(admin).grant(space, Map.of(thief.name, Role.READER));
    quay.meet(admin, mate);
    quay.upToDate(mate);
    quay.edit(thief, space, 1);
    quay.meet(thief, other);
    quay.meet(other, mate);
    quay.upToDate(mate);
    Edits.Place report = new Edits.Place(space, "report");

    assertThat(held(mate)).containsExactly(thief.name);
    assertThat(Reader.open(other.run(), report).warnings()).anyMatch(w -> w.contains("demotion"));
    quay.upToDate(other);
    assertThat(held(other)).containsExactly(thief.name);
    assertThat(Reader.open(other.run(), report).warnings()).noneMatch(w -> w.contains("demotion"));
  }

  @Test
  void workThatAReinstatementFreesIsSavedOnlyWithThat() {
    Reader.open(thief.run(), new Edits.Place(space, "early")).put("{}");
    quay.upToDate(thief);
    revokeWithoutRemoving(thief);
    Reader.open(thief.run(), new Edits.Place(space, "late")).put("{}");
    quay.meet(thief, mate);
    quay.upToDate(mate);
    assertThat(held(mate)).containsExactly(thief.name);

    quay.reinstate(thief);
    quay.meet(admin, mate);
    assertThat(Quay.statusOf(mate, space, "early")).isEqualTo(DocumentStatus.SAVED);
    assertThat(Quay.statusOf(mate, space, "late")).isEqualTo(DocumentStatus.ON_DEVICE);

    quay.upToDate(mate);
    assertThat(Quay.statusOf(mate, space, "late")).isEqualTo(DocumentStatus.SAVED);
  }

  /** A flipped bit can make a bundle malformed, or another's, or of another past. */
  @Test
  void aReplicaDatesNothingByRottenCopies() {
    quay.world.scrubs = false;
    revokeWithoutRemoving(thief);
    quay.edit(thief, space, 30);
    quay.meet(thief, mate);
    quay.upToDate(mate);
    quay.meet(mate, admin);
    List<Disk> disks = quay.world.servers.stream().limit(2).map(Server::disk).toList();
    ByteString rotten =
        Quay.inOrder(mate, space).stream()
            .filter(Item::isContent)
            .skip(1)
            .map(bundle -> Wire.bytes(bundle.encoded()))
            .filter(body -> Disk.flippedByte(body) < body.size() - SIGNATURE_BYTES)
            .findFirst()
            .orElseThrow();
    quay.world.durability.rotted(rotten);
    disks.forEach(disk -> disk.rot(rotten, Disk.Rot.FLIPS_A_BIT));

    quay.syncPatiently(admin);
    quay.upToDate(mate);

    assertThat(roleOf(mate, thief)).isNull();
    assertThat(held(mate)).hasSize(30);
    assertThat(disks).as("one has noticed, and is mended").anyMatch(disk -> !disk.hasRot());
  }

  @Test
  void anotherMembersWordTakesNothingOutOfARemoval() {
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    quay.meet(thief, admin);
    core(admin).with(parts -> parts.revoker().revoke(thief.name, Erase.NO));
    quay.meet(admin, mate);
    quay.meet(mate, admin);

    assertThatThrownBy(() -> core(admin).remove(space, thief.name))
        .hasMessageContaining("the next sync removes it");
    List.of(admin, mate).forEach(quay::upToDate);

    assertThat(roleOf(mate, thief)).isNull();
    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of());
  }

  @Test
  void norOutOfOneThatConfirmsASuspensionAtSea() {
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    quay.upToDate(admin);
    core(chief).remove(space, thief.name);
    core(admin).remove(space, chief.name);
    quay.meet(chief, mate);
    Quay.inOrder(admin, space).stream()
        .filter(
            item ->
                !item.isContent()
                    && !core(mate).verifiedStore().store().space(space).knows(item.id()))
        .forEach(item -> core(mate).run(() -> core(mate).outbox().publish(item, new Batch())));
    core(mate).run(() -> core(mate).removals().bearWitness());
    quay.meet(mate, admin);
    assertThat(core(admin).verifiedStore().access(space).testimonyOn(thief.id))
        .anyMatch(record -> record.author().equals(mate.id));

    core(admin).remove(space, thief.name);
    List.of(admin, mate).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of());
  }

  // logbook-1
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWordThatComesInACrewsSyncNeverHoldsWorkThatTheDeviceKnowsIsSaved(boolean chiefCarries) {
    quay.edit(thief, space, 1);
    quay.meet(thief, mate);
    List.of(thief, chief).forEach(quay::upToDate);
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now() + 3_600_000 * MILLI));
    revoke(thief);
    quay.meet(other, admin);
    Quay.handOverWithoutReceipts(mate, other, space);
    assertThat(held(other)).containsExactly(thief.name);

    List<Tablet> crew = chiefCarries ? List.of(chief, other) : List.of(other, chief);
    crew.forEach(Tablet::joinCrew);
    quay.scheduler.sleep(6_000 * MILLI);
    for (Tablet tablet : crew) {
      Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> {});
      quay.scheduler.sleep(100 * MILLI);
    }

    assertThat(quay.scheduler.await(5_000 * MILLI, () -> !held(chief).isEmpty())).isFalse();
    assertThat(core(chief).verifiedStore().access(space).testimonyOn(thief.id))
        .anyMatch(record -> record.author().equals(other.id));
  }

  @Test
  void aWordOnAVoidRevocationHidesNothingUnderARealOne() {
    core(admin).with(parts -> parts.administration().promote(thief.name));
    syncAll();
    revoke(thief);
    quay.upToDate(admin);
    quay.edit(other, space, 1);
    quay.meet(other, thief);
    core(thief).with(parts -> parts.revoker().revoke(other.name, Erase.NO));
    quay.meet(thief, mate);
    assertThat(held(mate)).as("while it is believed").containsExactly(other.name);
    quay.upToDate(mate);
    quay.edit(other, space, 1);
    List.of(other, admin, mate).forEach(quay::upToDate);

    revoke(other);
    assertThat(held(admin)).isEmpty();
    quay.meet(admin, mate);
    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of());

    quay.edit(other, space, 1);
    quay.meet(other, chief);
    quay.meet(chief, mate);
    assertThat(List.of(held(chief), held(mate))).containsOnly(List.of(other.name));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWordThatAShortSyncBringsHidesNoSavedWork(boolean camePastAShipmate) {
    core(admin).grant(space, Map.of(chief.name, Role.WRITER));
    syncAll();
    syncAll();
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    if (camePastAShipmate) {
      quay.meet(thief, mate);
    } else {
      quay.upToDate(mate);
    }
    quay.meet(thief, chief);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    revokeWithoutRemoving(thief);
    SyncOptions accessOnly = SyncOptions.defaults().withAccessOnly(true);
    quay.sync(other, accessOnly);
    Quay.handOverWithoutReceipts(chief, other, space);
    assertThat(held(other)).as("at sea").containsExactly(thief.name);
    quay.upToDate(other);

    assertThat(quay.sync(mate, accessOnly).problems()).isEmpty();

    assertThat(held(mate)).isEmpty();
    assertThat(core(mate).transact(() -> core(mate).outbox().saved().unsaved().items())).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevokedAdminsRemovalHidesNoWorkThatCameFromItsTarget(boolean isRemoved) {
    give(thief, Role.ADMIN);
    core(admin).grant(space, Map.of(chief.name, Role.WRITER));
    syncAll();
    syncAll();
    revokeWithoutRemoving(thief);
    if (isRemoved) {
      quay.upToDate(admin);
    }
    quay.upToDate(mate);
    quay.edit(other, space, 1);
    quay.upToDate(other);
    quay.meet(other, mate);
    core(thief).remove(space, other.name);
    Quay.handOverWithoutReceipts(thief, mate, space);
    assertThat(held(mate)).isEmpty();
    quay.edit(other, space, 1);
    List<Item> ofTarget = Quay.inOrder(other, space);
    Item next = ofTarget.get(ofTarget.size() - 1);

    quay.meet(other, chief);
    quay.meet(chief, mate);

    assertThat(Quay.inOrder(mate, space)).extracting(Item::id).contains(next.id());
    List<HeldEdits> held = core(mate).with(parts -> parts.membership(space).held());
    assertThat(held)
        .extracting(HeldEdits::bundle)
        .as("only a suspension that the records show holds the next edit")
        .isEqualTo(isRemoved ? List.of(next.id()) : List.of());
  }

  @ParameterizedTest
  @EnumSource
  void aShipmateAtSeaHoldsWhatTheReplicasHaveCalledLate(Decision decision) {
    decision.makeUnsettled(quay, thief, chief, space);
    quay.edit(thief, space, 1);
    quay.meet(thief, other);
    quay.meet(other, mate);
    quay.upToDate(mate);

    quay.meet(mate, other);

    assertThat(List.of(held(mate), held(other))).containsOnly(List.of(thief.name));
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKE", "SUSPEND"})
  void soDoesOneThatBringsItToAMemberWhoHasHeard(Decision decision) {
    decision.makeUnsettled(quay, thief, chief, space);
    quay.upToDate(mate);
    quay.edit(thief, space, 1);
    quay.meet(thief, other);

    quay.meet(other, mate);

    assertThat(List.of(held(mate), held(other))).containsOnly(List.of(thief.name));
  }

  @ParameterizedTest
  @EnumSource(names = {"DEMOTE", "SUSPEND"})
  void aReplicaThatIsRebuiltFromALaggingOneCallsNoSavedWorkLate(Decision decision) {
    Server sound = quay.world.servers.get(0);
    Server rebuilt = quay.world.servers.get(1);
    Server lagging = quay.world.servers.get(2);
    BiPredicate<Socket, Frame> unfetched =
        (from, frame) -> frame.hasObjects() && isBetween(from, null, lagging);
    quay.loses = unfetched.or((from, frame) -> frame.hasPut() && isBetween(from, null, lagging));
    quay.edit(thief, space, 1);
    quay.syncPatiently(thief);
    quay.loses = unfetched;
    decision.makeUnsettled(quay, thief, chief, space);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(60 * SECOND);

    quay.loses = (from, frame) -> frame.hasObjects() && isBetween(from, sound, rebuilt);
    rebuilt.replaceDisk(quay.world.newDisk(), quay.scheduler.now());
    quay.scheduler.sleep(30 * SECOND);
    quay.loses = (from, frame) -> false;
    quay.awaitVoting();
    quay.loses = (from, frame) -> isBetween(from, sound, null);
    assertThat(quay.syncPatiently(mate).problems()).isEmpty();

    assertThat(held(mate)).isEmpty();
  }

  /** Null stands for anyone. */
  private static boolean isBetween(Socket socket, @Nullable Server from, @Nullable Server to) {
    return (from == null || socket.program().equals(from.program()))
        && (to == null || socket.other().program().equals(to.program()));
  }

  @Test
  void aDemotionKeepsUnsavedWorkThatItsAuthorHadSeen() {
    quay.edit(thief, space, 3);
    quay.meet(thief, admin);
    core(admin).grant(space, Map.of(thief.name, Role.READER));
    quay.meet(admin, mate);

    for (Tablet tablet : List.of(mate, other, chief, admin)) {
      quay.upToDate(tablet);
      assertThat(held(tablet)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savedWorkThatTheHostHasLostStaysThroughADemotionOrARevocation(boolean demotes) {
    Quay forgetful = new Quay(Scenario.Host.FORGETFUL);
    Hash ship = forgetful.found(forgetful.anna, forgetful.ben);
    forgetful.world.tablets.forEach(forgetful::upToDate);
    Runnable restore = forgetful.backUp();
    forgetful.edit(forgetful.anna, ship, 1);
    List.of(forgetful.anna, forgetful.ben, forgetful.admin, forgetful.admin)
        .forEach(forgetful::upToDate);
    restore.run();
    Core office = core(forgetful.admin);
    if (demotes) {
      office.grant(ship, Map.of(forgetful.anna.name, Role.READER));
    } else {
      office.with(parts -> parts.revoker().revoke(forgetful.anna.name, Erase.NO));
    }
    forgetful.loses = (from, frame) -> frame.hasLocate();
    forgetful.sync(forgetful.admin);
    forgetful.loses = (from, frame) -> false;
    forgetful.upToDate(forgetful.ben);

    forgetful.upToDate(forgetful.admin);

    assertThat(office.status().heldChanges()).isZero();
  }

  @Test
  void aClosingKeepsWhatTheDemoterHadSeenThoughTheCloserLacksIt() {
    quay.edit(thief, space, 2);
    quay.meet(thief, admin);
    core(admin).grant(space, Map.of(thief.name, Role.READER));
    for (Item item : Quay.inOrder(admin, space)) {
      if (item instanceof Statement) {
        core(chief).run(() -> core(chief).outbox().publish(item, new Batch()));
      }
    }
    quay.upToDate(chief);

    quay.upToDate(admin);

    assertThat(held(admin)).isEmpty();
  }

  @Test
  void revokingASuspendedDeviceKeepsItsSavedWorkThatAShipmateBrought() {
    core(chief).remove(space, thief.name);
    core(admin).remove(space, chief.name);
    quay.upToDate(admin);
    quay.edit(thief, space, 1);
    quay.meet(thief, mate);
    quay.upToDate(thief);
    quay.sync(chief);
    quay.sync(admin, SyncOptions.defaults().withAccessOnly(true));
    quay.meet(mate, admin);
    revoke(thief);

    quay.upToDate(admin);

    assertThat(held(admin)).isEmpty();
  }

  @Test
  void aRevokedAdminsRemovalHidesNoSavedWorkAtSeaEither() {
    give(thief, Role.ADMIN);
    quay.edit(other, space, 2);
    quay.upToDate(other);
    revokeWithoutRemoving(thief);
    quay.upToDate(other);
    core(thief).remove(space, other.name);
    quay.meet(thief, mate);

    quay.meet(mate, other);

    assertThat(held(other)).isEmpty();
  }

  @Test
  void aThiefsRevocationThatTheHostPassesOffAsTimelyIsLateWhereTheTheftWasKnown() {
    core(admin).with(parts -> parts.administration().promote(thief.name));
    syncAll();
    revoke(thief);
    quay.upToDate(admin);
    core(thief).with(parts -> parts.revoker().revoke(mate.name, Erase.NO));
    List<RevocationEntry> forged = core(thief).transact(() -> core(thief).revocations().unacked());
    for (Server server : quay.world.servers) {
      server.kill(quay.scheduler.now() + SECOND);
      Engine engine = server.disk().open(new Program(quay.scheduler, "bench", 1));
      engine.write(RevocationRows.put(new Batch(), forged));
      engine.sync();
    }
    quay.scheduler.sleep(2 * SECOND);
    quay.awaitVoting();

    quay.upToDate(admin);
    assertThat(core(admin).<List<Member>>with(parts -> parts.membership(space).members()))
        .extracting(Member::name)
        .contains(mate.name);
    assertThat(core(admin).status().notices()).anyMatch(each -> each.contains("came too late"));
  }

  @Test
  void whatAReinstatedAdministratorDidBeforeItsNextRevocationIsNotLate() {
    String kit = core(admin).with(parts -> parts.administration().exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), new Random(1), 1, kit);
    core(admin).with(parts -> parts.administration().promote(thief.name));
    syncAll();
    revoke(thief);
    List.of(admin, mate).forEach(quay::upToDate);
    List<RevocationEntry> first =
        core(mate).transact(() -> core(mate).revocations().list().entries());
    List<RevocationEntry> later =
        List.of(
            signed(
                root, 1, new Reinstate(thief.id, first.stream().map(RevocationEntry::id).toList())),
            signed(core(thief), 2, Revoke.brief(other.id)),
            signed(root, 3, Revoke.brief(thief.id)));

    core(mate).run(() -> core(mate).revocations().take(later));

    assertThat(core(mate).revocations().list().isRevoked(other.id)).isTrue();
  }

  @Test
  void norIsWhatOneDidBeforeAnEarlierReleaseRevokedItAtSea() {
    core(admin).with(parts -> parts.administration().promote(chief.name));
    syncAll();
    core(chief).with(parts -> parts.revoker().revoke(thief.name, Erase.NO));
    quay.upToDate(chief);
    revoke(chief);
    core(admin)
        .run(
            () -> {
              Engine engine = core(admin).verifiedStore().store().engine();
              Batch unnoted = new Batch();
              unnoted.deleteAll(engine, Engine.Table.PRIVATE, new byte[] {'V', 'n'});
              engine.write(unnoted);
              core(admin).revocations().reload();
            });

    quay.upToDate(admin);

    assertThat(core(admin).revocations().list().isRevoked(thief.id)).isTrue();
  }

  private static RevocationEntry signed(Core by, int sequence, RevocationEntry.Content content) {
    return RevocationEntry.sign(
        by.organization(), by.signer(), Credential.decode(by.credential()), sequence, content);
  }

  @Test
  void aRevokedDeviceErasesAShipmatesUnsentWorkOnlyForTheRecoveryKey() {
    quay.edit(mate, space, 1);
    quay.meet(mate, other);
    core(admin).with(parts -> parts.revoker().revoke(other.name, Erase.UNLESS_UNSENT));
    quay.upToDate(admin);
    quay.sync(other);

    assertThat(core(other).<List<String>>with(parts -> parts.erasure().obeyRemovals())).isEmpty();
    quay.forceToErase(other, quay.recoveryDevice());
    assertThat(core(other).<List<String>>with(parts -> parts.erasure().obeyRemovals())).hasSize(1);
  }

  private void give(Tablet tablet, Role role) {
    core(admin).grant(space, Map.of(tablet.name, role));
    syncAll();
  }

  private void syncAll() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  private void revoke(Tablet tablet) {
    core(admin).with(parts -> parts.revoker().revoke(tablet.name, Erase.NO));
  }

  private void revokeWithoutRemoving(Tablet tablet) {
    revoke(tablet);
    quay.loses = (from, frame) -> frame.hasLocate();
    quay.sync(admin);
    quay.loses = (from, frame) -> false;
  }

  private List<String> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::author).toList();
  }

  private Role roleOf(Tablet judge, Tablet tablet) {
    return core(judge).verifiedStore().access(space).rights().role(core(tablet).identity().id());
  }
}
