package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.sync.revocation.RevocationStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What members do about a revocation that no administrator has yet carried out. */
class RevokedKeysTest {
  private final Office office = new Office(5);
  private final Core admin = office.admin;

  /** With 70, the wraps lie in sheets, of which a member has only its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void informedWritersKeepEveryNewKeyFromItEvenIfItGetsAllTheBytes(int crowd) {
    Map<String, Role> readers = new HashMap<>();
    for (int i = 0; i < crowd; i++) {
      readers.put(office.enrol("reader-" + i).identity().name(), Role.READER);
    }
    admin.grant(office.space, readers);
    Core lost = office.member("lost", Role.WRITER);
    Core anna = office.member("anna", Role.WRITER);
    Core ben = office.member("ben", Role.WRITER);
    office.settle(admin, lost, anna, ben);
    admin.with(parts -> parts.revoker().revoke("lost", Erase.NO));
    inform(anna);
    inform(ben);

    for (int round = 0; round < 3; round++) {
      for (Core writer : List.of(anna, ben)) {
        office.write(writer, writer.identity().name() + round);
        office.carry(writer, lost);
        office.carry(lost, writer);
        office.carry(writer, lost);
        assertThat(office.hasKey(lost, office.context(writer).epoch())).isFalse();
        office.settle(anna, ben);
      }
    }
    assertThat(office.fields(ben)).hasSize(6);
    assertThat(ben.verifiedStore().access(office.space).epochs()).hasSize(2);
  }

  @Test
  void aGrantBringsEveryKeyOfManyThatWereStartedAtOnce() {
    List<Core> crew = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      crew.add(office.member("writer-" + i, Role.WRITER));
    }
    office.enrol("gone");
    Office.revoke(office.admin, "gone");
    List<Hash> epochs = new ArrayList<>();
    for (Core writer : crew) {
      Office.inform(office.admin, writer);
      epochs.add(office.context(writer).epoch());
    }
    crew.forEach(writer -> office.carry(writer, office.admin));
    Core newcomer = office.enrol("newcomer");
    office.admin.grant(office.space, Map.of("newcomer", Role.READER));
    office.admin.afterDownload();

    office.carry(office.admin, newcomer);

    assertThat(epochs).allMatch(epoch -> office.hasKey(newcomer, epoch));
  }

  @Test
  void theyAreAllThereOnceTheGranterHasSealedItsWorkForAFileOrAShipmate() {
    List<Core> crew = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      crew.add(office.member("writer-" + i, Role.WRITER));
    }
    office.enrol("gone");
    Office.revoke(office.admin, "gone");
    crew.forEach(writer -> Office.inform(office.admin, writer));
    List<Hash> epochs = crew.stream().map(writer -> office.context(writer).epoch()).toList();
    crew.forEach(writer -> office.carry(writer, office.admin));
    Core newcomer = office.enrol("newcomer");
    office.admin.grant(office.space, Map.of("newcomer", Role.READER));

    office.admin.seal();
    office.carry(office.admin, newcomer);

    assertThat(epochs).allMatch(epoch -> office.hasKey(newcomer, epoch));
  }

  @Test
  void anAdministratorInDoubtGetsNoKeyOfANewSpace() {
    Core doubted = office.administrator("doubted");
    Core revoked = office.administrator("revoked");
    Office.revoke(revoked, "doubted");
    Office.revoke(office.admin, "revoked");
    RevocationEntry entry = revoked.with(parts -> parts.revocations.list().entries().get(0));
    RevocationStore store = office.admin.revocations();
    office.admin.run(() -> store.queue(List.of(store.list().judged(entry))));

    Hash fresh = office.admin.createSpace("bid");
    Office.deliver(office.admin, Office.items(office.admin, fresh), doubted);

    assertThat(doubted.<Boolean>with(parts -> parts.keys.key(fresh, fresh) != null)).isFalse();
  }

  @Test
  void aKeyIsStillHandedOnAfterAnEntryOfItsAuthorsListProvesNotToBeLate() {
    Core revoked = office.administrator("revoked");
    office.enrol("gone");
    office.carryDirectory(office.admin, revoked);
    Office.revoke(revoked, "gone");
    Office.revoke(office.admin, "revoked");
    RevocationEntry entry = revoked.with(parts -> parts.revocations.list().entries().get(0));
    office.admin.run(
        () -> {
          RevocationStore store = office.admin.revocations();
          store.queue(List.of(store.list().judged(entry)));
        });
    Hash epoch = office.context(office.admin).epoch();
    Office.inform(revoked, office.admin);

    assertThat(office.hasKey(office.member("newcomer", Role.READER), epoch)).isTrue();
  }

  @Test
  void aGrantOnASheetThatTheWriterLacksCountsAsDelivered() {
    List<Core> batch = new ArrayList<>();
    Map<String, Role> roles = new HashMap<>();
    for (int i = 0; i < 70; i++) {
      batch.add(office.enrol("tablet-" + i));
      roles.put("tablet-" + i, Role.WRITER);
    }
    batch.sort(Comparator.comparing(device -> device.identity().id()));
    Core mate = batch.get(0);
    Core lost = batch.get(69);
    admin.grant(office.space, roles);
    office.carry(admin, mate);
    office.carry(admin, lost);
    Office.revoke(admin, lost.identity().name());
    inform(mate);

    assertWritesOutOfReach(mate, lost);
  }

  @Test
  void aWriterThatNeverSawTheGrantStartsANewKeyToo() {
    Core mate = office.member("mate", Role.WRITER);
    Core lost = office.member("lost", Role.WRITER);
    Office.revoke(admin, "lost");
    inform(mate);

    assertWritesOutOfReach(mate, lost);
  }

  @Test
  void aThiefsOwnDeviceGetsNoKeyAndIsNamedAndCanBeRevoked() {
    Core thief = office.administrator("thief");
    Core mate = office.member("mate", Role.WRITER);
    Office.revoke(admin, "thief");
    Core spy = office.enrol(thief, "spy");
    thief.grant(office.space, Map.of("spy", Role.WRITER));
    thief.grant(office.space, Map.of("spy", Role.READER));
    office.settle(thief, spy, mate, admin);
    inform(mate);
    assertWritesOutOfReach(mate, spy);

    Office.finishSync(admin);
    admin.caughtUp(office.space);
    assertWritesOutOfReach(admin, spy);
    assertThat(admin.status().notices()).singleElement().asString().contains("spy", "org revoke");
    Office.revoke(admin, "spy");
    Office.finishSync(admin);
    assertThat(office.memberNames(admin)).containsExactly("admin", "mate");
    assertThat(admin.status().notices()).isEmpty();
  }

  @Test
  void aCutDeviceThatAnHonestAdministratorAddedGetsNoKeyUntilItIsEnrolledAgain() {
    Core deputy = office.administrator("deputy");
    Core third = office.administrator("third");
    Core tablet = office.enrol(deputy, "tablet");
    office.carryDirectory(deputy, third);
    third.grant(office.space, Map.of("tablet", Role.WRITER));
    office.settle(third, tablet, admin);
    Office.revoke(admin, "deputy");
    office.carryDirectory(third, admin);
    Office.finishSync(admin);
    assertWritesOutOfReach(admin, tablet);
    assertThat(admin.status().notices()).singleElement().asString().contains("tablet", "enrol");

    admin.enroll(tablet.enrolmentRequest());
    Office.finishSync(admin);
    office.settle(admin, tablet);
    assertThat(office.fields(tablet)).isEqualTo(office.fields(admin)).isNotEmpty();
    assertThat(admin.status().notices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEnrolledDeviceThatTheRevokedAdministratorAddedKeepsItsKeys(boolean revokerKnewTheGrant) {
    Core tablet = office.enrol("tablet");
    Core deputy = office.administrator("deputy");
    deputy.grant(office.space, Map.of("tablet", Role.WRITER));
    if (revokerKnewTheGrant) {
      office.carry(deputy, admin);
    }
    Office.revoke(admin, "deputy");
    if (!revokerKnewTheGrant) {
      office.carry(deputy, admin);
      Office.finishSync(admin);
    }
    office.write(admin, "later");
    office.carry(admin, tablet);

    assertThat(office.fields(tablet)).containsExactly("later");
  }

  @Test
  void aSpacesAdminLetsAStrangerInByAddingIt() {
    Core chief = office.member("chief", Role.ADMIN);
    Core deputy = office.administrator("deputy");
    Office.revoke(admin, "deputy");
    Core tablet = office.enrol(deputy, "tablet");
    deputy.grant(office.space, Map.of("tablet", Role.WRITER));
    office.settle(deputy, tablet, chief);
    inform(chief);
    assertWritesOutOfReach(chief, tablet);
    assertThat(chief.status().notices()).anyMatch(notice -> notice.contains("'space add'"));

    chief.grant(office.space, Map.of("tablet", Role.WRITER));
    office.carry(chief, tablet);
    assertThat(office.fields(tablet)).isNotEmpty();
  }

  /** The other device gets every record, and has every chance to ask for the key. */
  @Test
  void oneSyncStartsOneKeyForAllThatItRemoves() {
    List<Core> lost =
        List.of("a", "b", "c").stream().map(name -> office.member(name, Role.WRITER)).toList();
    lost.forEach(device -> Office.revoke(admin, device.identity().name()));

    Office.finishSync(admin);

    assertThat(epochs(admin)).isEqualTo(2);
    lost.forEach(device -> assertWritesOutOfReach(admin, device));
    assertThat(epochs(admin)).isEqualTo(2);
  }

  @Test
  void inALargeSpaceAnAdminsSyncStartsTheKeySoThatNoEditHasTo() {
    for (int i = 0; i < 70; i++) {
      admin.grant(office.space, Map.of(office.enrol("r" + i).identity().name(), Role.READER));
    }
    Core anna = office.member("anna", Role.WRITER);
    office.enrol("outsider");
    Office.revoke(admin, "outsider");

    for (int sync = 0; sync < 2; sync++) {
      admin.run(() -> admin.removals().renewKeys(Set.of(office.space)));
    }
    assertThat(epochs(admin)).isEqualTo(2);
    inform(anna);
    office.settle(admin, anna);
    office.write(anna, "note");

    assertThat(epochs(anna)).isEqualTo(2);
  }

  @Test
  void vouchingBarsNobodyAndSoStartsNoKey() {
    Core thief = office.administrator("thief");
    Hash doubted = thief.createSpace("doubted");
    Office.revoke(admin, "thief");
    Office.finishSync(admin);
    office.write(admin, "before");
    int before = epochs(admin);

    admin.run(() -> admin.workspace().revoker().vouchForSpace(doubted));
    office.write(admin, "after");

    assertThat(epochs(admin)).isEqualTo(before);
  }

  @Test
  void evenTheOnlyAdminCannotTellThatADeviceIsInNoSpace() {
    Core outsider = office.enrol("outsider");
    Core root = recoveryDevice();
    root.grant(office.space, Map.of("outsider", Role.READER));
    office.carry(root, outsider);
    Office.revoke(admin, "outsider");

    assertWritesOutOfReach(admin, outsider);
  }

  private Core recoveryDevice() {
    String kit = admin.with(parts -> parts.administration().exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
    Office.inform(admin, root);
    office.carryDirectory(admin, root);
    office.carry(admin, root);
    return root;
  }

  private int epochs(Core device) {
    return device.verifiedStore().access(office.space).epochs().size();
  }

  private void assertWritesOutOfReach(Core writer, Core other) {
    office.write(writer, writer.identity().name());
    Hash epoch = office.context(writer).epoch();
    office.settle(writer, other);
    assertThat(office.hasKey(other, epoch)).isFalse();
  }

  @Test
  void anUninformedMemberPassesOnNoNewKeyAndOneThatAnOlderBuildPassesOnIsGivenUp() {
    Core lost = office.member("lost", Role.WRITER);
    Core anna = office.member("anna", Role.WRITER);
    Core uninformed = office.member("ben", Role.READER);
    office.settle(admin, lost, anna, uninformed);
    admin.with(parts -> parts.revoker().revoke("lost", Erase.NO));
    inform(anna);
    office.write(anna, "first");
    Hash first = office.context(anna).epoch();
    office.carry(anna, uninformed);
    office.settle(uninformed, lost);
    assertThat(office.hasKey(lost, first)).isFalse();

    Hash grant =
        lost.verifiedStore()
            .access(office.space)
            .rights()
            .allGrants(lost.identity().id())
            .get(0)
            .id();
    uninformed.with(
        parts -> {
          List<ContentKey> keys = parts.keys.keys(office.space, List.of(first));
          Wraps wraps = parts.recorder.wrap(office.space, keys, List.of(lost.identity().keys()));
          Action repair = new Action.Repair(List.of(first), grant);
          return parts.recorder.record(office.space, repair, wraps, new Batch());
        });
    office.carry(uninformed, lost);
    assertThat(office.hasKey(lost, first)).isTrue();

    office.carry(uninformed, anna);
    Hash second = office.context(anna).epoch();
    office.carry(anna, lost);
    assertThat(office.hasKey(lost, second)).isFalse();
  }

  @Test
  void aRevocationThatOnlyTheDirectoryHasIsListedWithoutTheSpacesFoundedSince() {
    Core thief = office.administrator("thief");
    Hash earlier = thief.createSpace("earlier");
    Office.deliver(thief, Office.items(thief, earlier), admin);
    PublicKey id = thief.identity().id();
    for (Hash space : List.of(admin.organization().directory(), office.space, earlier)) {
      admin.remove(space, "thief");
    }
    DirectoryEntry revoked = new DirectoryEntry("thief", thief.identity().keys(), null, true);
    admin.run(
        () ->
            admin.workspace().engine.write(admin.workspace().directory.put(revoked, new Batch())));
    Hash later = thief.createSpace("later");
    Office.deliver(thief, Office.items(thief, later), admin);

    admin.run(() -> admin.removals().matchDirectory());
    admin.run(() -> admin.removals().matchDirectory());
    RevocationList list = admin.with(parts -> parts.revocations.list());
    assertThat(list.entries()).hasSize(1);
    assertThat(list.isRevoked(id)).isTrue();
    assertThat(admin.<Boolean>with(parts -> parts.trust.doubts(earlier))).isFalse();
    assertThat(admin.<Boolean>with(parts -> parts.trust.doubts(later))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHostCannotHaveWorkErasedOnTheWordOfAKnownThief(boolean known) {
    Core tablet = office.member("tablet", Role.WRITER);
    Core thief = office.administrator("thief");
    office.write(admin, "saved");
    office.carry(admin, tablet);
    admin.with(parts -> parts.revoker().revoke("thief", Erase.NO));
    if (known) {
      inform(tablet);
    }
    thief.with(parts -> parts.revoker().revoke("tablet", Erase.UNLESS_UNSENT));
    List<RevocationEntry> thiefs = thief.with(parts -> parts.revocations.list().entries());
    tablet.run(() -> tablet.revocations().take(thiefs));

    tablet.run(() -> tablet.outbox().saved().vouchForAll(office.space));
    tablet.with(parts -> parts.erasure().obeyRemovals());

    assertThat(Office.items(tablet, office.space).isEmpty()).isNotEqualTo(known);
  }

  private void inform(Core device) {
    List<RevocationEntry> entries = admin.with(parts -> parts.revocations.list().entries());
    device.run(() -> device.revocations().queue(entries));
    device.afterDownload();
  }
}
