package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.IdSummary;
import org.blindrelay.access.Role;
import org.blindrelay.client.DeviceStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Hash space = office.space;
  private final Core leaver = office.member("leaver", Role.WRITER);
  private final Core mate = office.member("mate", Role.WRITER);

  @Test
  void whatTheRemoverSawStaysAndTheRestIsHeldUntilAdmitted() {
    office.write(leaver, "first");
    office.write(leaver, "second");
    office.carry(leaver, admin);
    admin.remove(space, "leaver");
    office.write(leaver, "late");
    office.carry(leaver, mate);
    office.write(mate, "built-on-late");
    office.settle(admin, mate, leaver);
    for (Core device : List.of(admin, mate, leaver)) {
      assertThat(office.fields(device))
          .containsExactlyInAnyOrder("first", "second", "built-on-late");
      assertThat(office.held(device)).extracting(HeldEdits::author).containsExactly("leaver");
    }
    assertThat(Stream.of(admin, leaver, mate).map(device -> device.status().heldChanges()))
        .containsExactly(1L, 1L, 1L);
    Hash bundle = office.held(admin).get(0).bundle();
    assertThat(admin.<List<String>>with(parts -> parts.describe(space, bundle)))
        .singleElement()
        .asString()
        .contains("report", "late");

    office.admitAll(admin);
    office.carry(admin, mate);
    assertThat(office.fields(mate)).contains("late").hasSize(4);
    assertThat(office.held(mate)).isEmpty();
  }

  @Test
  void keptBundlesTakeEffectAlsoWhenTheRemovalArrivesFirst() {
    office.write(leaver, "first");
    office.write(leaver, "second");
    office.carry(leaver, admin);
    admin.remove(space, "leaver");
    List<Item> items = Office.items(admin, space);
    items.sort(Comparator.comparing(item -> item instanceof Bundle));
    for (Item item : items) {
      Office.deliver(admin, List.of(item), mate);
      office.fields(mate);
    }
    assertThat(office.fields(mate)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void aDamagedKeptBundleCountsAgainOnceItIsMended() {
    office.write(leaver, "first");
    office.write(leaver, "second");
    office.carry(leaver, admin);
    office.carry(admin, mate);
    List<Item> items = Office.items(mate, space);
    mate.verifiedStore().store().space(space).markDamaged(items.get(items.size() - 1).id());
    admin.remove(space, "leaver");
    Office.deliver(admin, Office.items(admin, space).stream().skip(items.size()).toList(), mate);
    assertThat(office.held(mate)).isEmpty();
    office.carry(admin, mate);
    assertThat(office.fields(mate)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void aDamagedAccessRecordStopsWritesButNotTheSyncThatMendsIt() {
    office.write(leaver, "first");
    office.carry(leaver, admin);
    admin.remove(space, "leaver");
    office.carry(admin, mate);
    office.enrol("unshared");
    Hash directory = admin.organization().directory();
    admin.verifiedStore().store().space(directory).markDamaged(directory);
    admin.verifiedStore().store().space(space).markDamaged(office.context(mate).grant());
    admin.run(admin.workspace()::reload);
    admin.seal();
    admin.afterDownload();
    assertThat(admin.status().notices()).anyMatch(notice -> notice.contains("damaged"));
    assertThatThrownBy(() -> office.write(admin, "x")).hasMessageContaining("damaged");
    office.carry(mate, admin);
    office.write(admin, "second");
    assertThat(office.fields(admin)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void aRemovedDeviceThatGetsEveryItemStillLacksTheNewKey() {
    admin.remove(space, "leaver");
    office.settle(admin, mate, leaver);
    assertThat(office.hasKey(leaver, office.context(mate).epoch())).isFalse();
    assertThat(leaver.status().notices()).anyMatch(notice -> notice.contains("was removed"));
    assertThatThrownBy(() -> office.write(leaver, "x")).hasMessageContaining("no longer a member");
  }

  @Test
  void concurrentRemovalsKeepWhatBothKeepAndNeedAThirdEpoch() {
    Core deputy = office.member("deputy", Role.ADMIN);
    office.write(leaver, "seen-by-both");
    office.carry(leaver, deputy);
    office.write(leaver, "seen-by-one");
    office.carry(leaver, admin);
    admin.remove(space, "leaver");
    deputy.remove(space, "leaver");
    deputy.remove(space, "mate");
    List<Hash> earlier = List.of(office.context(admin).epoch(), office.context(deputy).epoch());
    office.settle(admin, deputy);
    assertThat(office.fields(admin)).containsExactly("seen-by-both");
    Hash epoch = office.context(admin).epoch();
    office.settle(admin, deputy, mate, leaver);
    assertThat(epoch).isNotIn(earlier);
    assertThat(Stream.of(deputy, mate, leaver).map(device -> office.hasKey(device, epoch)))
        .containsExactly(true, false, false);
  }

  @Test
  void aDemotionHoldsOnlyWhatItsAuthorLacksOnceItHasCaughtUp() {
    office.write(leaver, "saved");
    admin.grant(space, Map.of("leaver", Role.READER));
    office.carry(leaver, admin);
    office.write(leaver, "unseen");
    office.carry(admin, leaver);
    assertThatThrownBy(() -> office.write(leaver, "x")).hasMessageContaining("'reader'");
    assertThat(office.fields(leaver)).containsExactlyInAnyOrder("saved", "unseen");

    assertThat(admin.caughtUp(space)).isTrue();
    office.write(admin, "new");
    office.settle(admin, leaver);
    assertThat(admin.caughtUp(space)).isFalse();
    assertThat(office.fields(leaver)).containsExactlyInAnyOrder("saved", "new");
    assertThatThrownBy(() -> office.write(leaver, "x")).hasMessageContaining("'reader'");
  }

  @Test
  void twoAdministratorsWhoDemoteADeviceBothCloseThatAndItStaysAMember() {
    Core deputy = office.member("deputy", Role.ADMIN);
    admin.grant(space, Map.of("leaver", Role.READER));
    deputy.grant(space, Map.of("leaver", Role.READER));
    office.settle(admin, deputy);
    assertThat(Stream.of(admin, deputy).map(device -> device.caughtUp(space))).containsOnly(true);
    office.settle(admin, deputy);
    assertThat(office.memberNames(admin)).contains("leaver");
  }

  @Test
  void anotherAdministratorClosesADemotionWithoutWaitingForItsAuthor() {
    Core deputy = office.member("deputy", Role.ADMIN);
    deputy.grant(space, Map.of("leaver", Role.READER));
    office.carry(deputy, admin);
    assertThat(admin.caughtUp(space)).isTrue();
    office.write(leaver, "under-the-old-role");
    office.carry(leaver, admin);
    assertThat(office.fields(admin)).isEmpty();
  }

  @Test
  void twoAdministratorsWhoCloseOneDemotionLeaveTheDeviceItsLowerRoleAndItsWork() {
    Core deputy = office.member("deputy", Role.ADMIN);
    Core chief = office.member("chief", Role.ADMIN);
    admin.grant(space, Map.of("leaver", Role.ADMIN));
    office.carry(admin, chief);
    chief.grant(space, Map.of("leaver", Role.WRITER));
    office.carry(chief, admin);
    admin.remove(space, "chief");
    office.settle(admin, deputy, leaver);
    assertThat(Stream.of(admin, deputy).map(device -> device.caughtUp(space))).containsOnly(true);
    office.carry(admin, leaver);
    office.write(leaver, "between");
    office.settle(admin, deputy, leaver);

    assertThat(roleOf(leaver)).isEqualTo(Role.WRITER);
    assertThat(office.fields(admin)).containsExactly("between");
  }

  @Test
  void aDemotionWinsOverAConcurrentGrantButNotOverALaterOne() {
    Core deputy = office.administrator("deputy");
    Core tablet = office.enrol("tablet");
    office.carryDirectory(admin, deputy);
    admin.grant(space, Map.of("tablet", Role.WRITER));
    deputy.grant(space, Map.of("tablet", Role.WRITER));
    admin.grant(space, Map.of("tablet", Role.READER, "mate", Role.READER));
    admin.grant(space, Map.of("mate", Role.WRITER));
    office.settle(admin, deputy);
    admin.caughtUp(space);

    assertThat(roleOf(tablet)).isEqualTo(Role.READER);
    assertThat(roleOf(mate)).isEqualTo(Role.WRITER);
    assertThat(admin.caughtUp(space)).isFalse();
  }

  @Test
  void aSpacesAdminLetsASuspendedDeviceBackIn() {
    Core chief = office.member("chief", Role.ADMIN);
    Core deputy = office.member("deputy", Role.ADMIN);
    deputy.remove(space, "leaver");
    admin.remove(space, "deputy");
    office.settle(admin, deputy, chief);
    chief.grant(space, Map.of("leaver", Role.WRITER));

    assertThat(office.memberNames(chief)).contains("leaver");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsErasedOnTheWordOfADeviceThatIsKnownToBeRevoked(boolean known) {
    Core thief = office.member("thief", Role.ADMIN);
    office.write(admin, "saved");
    office.carry(admin, mate);
    Office.revoke(admin, "thief");
    if (known) {
      Office.inform(admin, mate);
    }
    thief.run(() -> thief.workspace().membership(space).remove(List.of("mate"), true));
    office.carry(thief, mate);

    mate.run(() -> mate.outbox().saved().vouchForAll(space));
    mate.with(parts -> parts.erasure().obeyRemovals());
    assertThat(Office.items(mate, space).isEmpty()).isNotEqualTo(known);
  }

  @Test
  void aRevokedAdminsBackdatedRemovalOfItsRemoverChangesNothing() {
    Core thief = office.administrator("thief");
    for (int i = 0; i < 150; i++) {
      office.enrol(thief, "crowd-" + i);
    }
    office.carryDirectory(thief, admin);
    Office.revoke(admin, "thief");
    Office.finishSync(admin);
    thief.remove(space, "admin");
    office.settle(thief, mate, admin);

    assertThat(office.memberNames(mate)).containsExactly("admin", "leaver", "mate");
    assertThat(admin.status().notices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFormerAdminsRemovalsStopCountingOnceItForksOrIsRemovedAgain(boolean forks) {
    Core former = office.member("former", Role.ADMIN);
    Core copy = office.twin(former);
    admin.remove(space, "former");
    former.remove(space, "leaver");
    office.carry(former, admin);
    admin.grant(space, Map.of("leaver", Role.WRITER));

    former.remove(space, "mate");
    office.carry(former, admin);
    assertThat(office.memberNames(admin)).as("this may be honest").doesNotContain("mate");
    admin.grant(space, Map.of("mate", Role.WRITER));

    if (forks) {
      copy.remove(space, "mate");
      office.carry(copy, admin);
    } else {
      admin.remove(space, "former");
      former.run(() -> former.workspace().membership(space).remove(List.of("mate"), true));
      office.carry(former, admin);
    }
    assertThat(office.memberNames(admin)).contains("mate");
    assertThat(admin.status().notices()).singleElement().asString().contains("too late", "mate");
    admin.grant(space, Map.of("mate", Role.WRITER));
    assertThat(admin.status().notices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovalAtSeaSuspendsItsTargetWhoeverRemovedItsAuthorAndHowOften(boolean twice) {
    Core deputy = office.member("deputy", Role.ADMIN);
    deputy.remove(space, "leaver");
    if (twice) {
      admin.remove(space, "deputy");
      admin.remove(space, "deputy");
    } else {
      String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
      Core root = Core.recover(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, kit);
      office.carry(admin, root);
      root.remove(space, "deputy");
      office.carry(root, admin);
    }
    office.carry(deputy, admin);

    assertThat(roleOf(leaver)).isNull();
  }

  @Test
  void anAdminThatIsRemovedAsHostileSuspendsNobodyFromTheStart() {
    Core former = office.member("former", Role.ADMIN);
    admin.run(() -> admin.workspace().membership(space).remove(List.of("former"), false, true));
    former.remove(space, "mate");
    office.carry(former, admin);

    assertThat(office.memberNames(admin)).contains("mate").doesNotContain("former");
    assertThat(admin.status().notices()).singleElement().asString().contains("too late", "mate");
  }

  @Test
  void closingADemotionSparesAGrantThatHadAlreadyReversedIt() {
    Core deputy = office.member("deputy", Role.ADMIN);
    admin.grant(space, Map.of("leaver", Role.READER));
    office.carry(admin, deputy);
    admin.grant(space, Map.of("leaver", Role.WRITER));
    office.carry(admin, leaver);
    office.write(leaver, "work");
    assertThat(deputy.caughtUp(space)).isTrue();
    office.settle(admin, deputy, leaver);

    assertThat(roleOf(leaver)).isEqualTo(Role.WRITER);
    assertThat(office.fields(deputy)).containsExactly("work");
  }

  /** Such a release gave the role back with a grant alone. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReversedDemotionIsClosedUnlessAnEarlierReleaseReversedIt(boolean earlier) {
    admin.grant(space, Map.of("leaver", Role.READER));
    if (earlier) {
      Action again =
          admin
              .verifiedStore()
              .access(space)
              .rights()
              .allGrants(leaver.identity().id())
              .get(0)
              .action();
      admin.with(parts -> parts.recorder.record(space, again, Wrapping.NONE, new Batch()));
    } else {
      admin.grant(space, Map.of("leaver", Role.WRITER));
    }

    assertThat(admin.caughtUp(space)).isEqualTo(!earlier);
    office.write(leaver, "under-the-old-grant");
    office.carry(leaver, admin);

    assertThat(office.fields(admin)).hasSize(earlier ? 1 : 0);
    assertThat(roleOf(leaver)).isEqualTo(Role.WRITER);
    assertThat(admin.caughtUp(space)).isFalse();
  }

  @Test
  void aRevokedAdminsDemotionIsNotClosedBeforeItsAuthorIsRemoved() {
    Core thief = office.member("thief", Role.ADMIN);
    Office.revoke(admin, "thief");
    thief.grant(space, Map.of("mate", Role.READER));
    office.carry(thief, admin);

    assertThat(admin.caughtUp(space)).isFalse();
  }

  /** Such a release stores nothing that needs a record of an unknown kind. */
  @Test
  void earlierReleasesCanStoreAClosingAndTheRemovalOfARevokedWriter() {
    admin.grant(space, Map.of("mate", Role.READER));
    admin.caughtUp(space);
    Office.revoke(admin, "leaver");
    Office.finishSync(admin);

    assertThat(Office.items(admin, space))
        .filteredOn(item -> new AccessRecord((Statement) item).action() instanceof Action.Remove)
        .extracting(item -> (int) ((Statement) item).payload()[0])
        .containsExactly(3, 3);
  }

  private Role roleOf(Core device) {
    return admin.verifiedStore().access(space).rights().role(device.identity().id());
  }

  @Test
  void aForkIsHeldEvenWhileTheBundlesThatTheRemovalKeepsAreMissing() {
    Core twin = office.twin(leaver);
    office.write(leaver, "kept");
    office.carry(leaver, admin);
    admin.remove(space, "leaver");
    office.write(twin, "forked");
    office.carry(twin, mate);
    List<Item> records = Office.items(admin, space);
    records.removeIf(item -> item instanceof Bundle);
    Office.deliver(admin, records, mate);
    assertThat(office.fields(mate)).isEmpty();
    office.carry(admin, mate);
    assertThat(office.fields(mate)).containsExactly("kept");
  }

  @Test
  void aRemovalKeepsABundleThatIsDamagedOnTheRemover() {
    office.write(leaver, "first");
    office.carry(leaver, admin);
    office.carry(leaver, mate);
    List<Item> items = Office.items(admin, space);
    admin.verifiedStore().store().space(space).markDamaged(items.get(items.size() - 1).id());
    admin.remove(space, "leaver");
    office.carry(admin, mate);
    assertThat(office.fields(mate)).containsExactly("first");
  }

  @Test
  void theRecoveryKeyUndoesWhatAThiefDidInADispute() {
    Core thief = office.member("thief", Role.ADMIN);
    Core late = office.member("late", Role.WRITER);
    office.write(late, "work");
    admin.remove(space, "thief");
    thief.remove(space, "admin");
    office.settle(admin, thief, late);
    assertThat(office.memberNames(admin)).containsExactly("leaver", "mate");
    assertThat(admin.status().notices()).anyMatch(notice -> notice.contains("removed each other"));

    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, kit);
    office.settle(root, admin, mate);
    root.remove(space, "thief");
    assertThat(root.status().notices()).anyMatch(notice -> notice.contains("thief removed admin"));
    Grantee founder = new Grantee("admin", admin.identity().keys(), Role.ADMIN);
    root.run(() -> root.workspace().membership(space).grant(List.of(founder)));
    office.settle(root, admin, late, mate, thief);
    assertThat(office.memberNames(mate)).containsExactly("admin", "late", "leaver", "mate");
    assertThat(office.fields(mate)).containsExactly("work");
    assertThat(office.hasKey(thief, office.context(late).epoch())).isFalse();
  }

  /**
   * An earlier version starts such an epoch, and answers the device's request for any that it can
   * store.
   */
  @Test
  void anEpochThatWasWrappedToASuspendedDeviceIsNotWrittenUnder() {
    Core deputy = office.member("deputy", Role.ADMIN);
    deputy.remove(space, "leaver");
    admin.remove(space, "deputy");
    office.settle(admin, deputy, mate);
    ContentKey key = ContentKey.generate(office.random);
    List<DeviceKeys> all =
        Stream.of(admin, mate, leaver).map(each -> each.identity().keys()).toList();
    Action rotate = new Action.Rotate(key.commitment(), List.of(space), new byte[0]);
    mate.with(
        parts ->
            parts.recorder.record(
                space, rotate, parts.recorder.wrap(space, List.of(key), all), new Batch()));
    office.settle(mate, admin, leaver);

    Hash epoch = office.context(admin).epoch();
    office.settle(admin, mate, leaver);
    assertThat(office.hasKey(leaver, epoch)).isFalse();
    assertThat(office.context(mate).epoch()).isEqualTo(epoch);
  }

  @Test
  void aSuspendedDeviceThatTookItselfForAMemberLearnsBetterOnceItIsUpgraded() {
    Core deputy = office.member("deputy", Role.ADMIN);
    deputy.remove(space, "leaver");
    admin.remove(space, "deputy");
    office.settle(admin, deputy, leaver);
    long end = leaver.verifiedStore().store().space(space).end().position();
    byte[] state =
        new SpaceState(
                space, end, "aurora", Role.WRITER, false, true, false, false, IdSummary.EMPTY)
            .encode();
    Batch asStoredBefore =
        new Batch()
            .put(
                Table.PRIVATE,
                PrivateRow.SPACE_STATE.key(space),
                Arrays.copyOf(state, state.length - 2))
            .delete(Table.PRIVATE, Spaces.REVOCATIONS_SEEN);
    leaver.run(() -> leaver.workspace().engine.write(asStoredBefore));

    assertThat(leaver.<Boolean>with(parts -> parts.spaces.isKnownMember(space))).isFalse();
    assertThat(leaver.status().notices()).anyMatch(notice -> notice.contains("was removed"));
  }

  @Test
  void erasingRefusesToLoseUnsavedWorkUnlessForcedAndANewGrantBringsTheSpaceBack() {
    office.write(admin, "old");
    office.carry(admin, leaver);
    office.write(leaver, "unsaved");
    assertThatThrownBy(() -> erase(true)).hasMessageContaining("has not been removed");
    admin.run(() -> admin.workspace().membership(space).remove(List.of("leaver"), true));
    office.carry(admin, leaver);
    assertThat(leaver.<List<String>>with(parts -> parts.erasure().obeyRemovals())).isEmpty();
    assertThatThrownBy(() -> erase(false)).hasMessageContaining("--force");

    erase(true);
    assertThat(Office.items(leaver, space)).isEmpty();
    assertThat(office.hasKey(leaver, space)).isFalse();
    for (Item item : Office.items(admin, space)) {
      Office.deliver(admin, List.of(item), leaver);
      assertThat(leaver.status())
          .isEqualTo(new DeviceStatus(0, leaver.status().unackedItems(), 0, 0, false, List.of()));
    }
    admin.grant(space, Map.of("leaver", Role.READER));
    office.carry(admin, leaver);
    assertThat(leaver.spaceId("aurora")).isEqualTo(space);
    assertThat(office.fields(leaver)).containsExactly("old");
  }

  @Test
  void aRefusedRemovalOrGrantWritesNothing() {
    int before = Office.items(admin, space).size();
    assertThatThrownBy(() -> admin.remove(space, "admin")).hasMessageContaining("itself");
    assertThatThrownBy(() -> admin.remove(space, "recovery key")).hasMessageContaining("cannot");
    assertThatThrownBy(() -> admin.remove(space, "nobody")).hasMessageContaining("not a member");
    assertThatThrownBy(() -> mate.remove(space, "leaver")).hasMessageContaining("'admin'");
    assertThatThrownBy(() -> admin.grant(space, Map.of("mate", Role.ADMIN, "nobody", Role.READER)))
        .hasMessageContaining("No device called nobody");
    assertThat(Office.items(admin, space)).hasSize(before);
  }

  private void erase(boolean force) {
    leaver.run(() -> leaver.workspace().erasure().erase(space, force));
  }
}
