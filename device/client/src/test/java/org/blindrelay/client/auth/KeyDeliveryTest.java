package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.access.Action;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDeliveryTest {
  private final Office office = new Office(2);
  private final Core admin = office.admin;
  private final Hash space = office.space;

  @Test
  void aSpaceIsListedOnlyOnceItsDownloadHasReachedTheGrant() {
    office.write(admin, "report");
    Core guest = office.enrol("guest");
    List<Item> beforeTheGrant = Office.items(admin, space);
    admin.grant(space, Map.of("guest", Role.READER));

    Office.deliver(admin, beforeTheGrant, guest);
    assertThat(guest.<List<SpaceState>>with(parts -> parts.spaces().all())).hasSize(1);
    assertThat(joined(guest)).isEmpty();
    assertThat(outOfReach(guest)).singleElement().asString().contains(space.brief(), "broke off");

    office.carry(admin, guest);
    assertThat(joined(guest)).hasSize(1);
    assertThat(outOfReach(guest)).singleElement().asString().contains("does not administer");
    assertThat(outOfReach(admin)).isEmpty();
    admin.remove(space, "guest");
    office.carry(admin, guest);
    assertThat(joined(guest)).hasSize(1);
  }

  @Test
  void aNewMemberReadsEveryEarlierEpoch() {
    for (String name : List.of("one", "two", "three")) {
      office.write(admin, name);
      office.member(name, Role.READER);
      admin.remove(space, name);
    }
    assertThat(office.fields(office.member("late", Role.READER))).hasSize(3);
  }

  @Test
  void aGrantThatRacesARotationIsMendedByAnyHolder() {
    office.member("leaver", Role.WRITER);
    Core reader = office.member("reader", Role.READER);
    Core deputy = office.administrator("deputy");
    deputy.remove(space, "leaver");
    office.write(deputy, "under-new-key");
    office.carry(deputy, reader);
    Core newcomer = office.member("newcomer", Role.WRITER);
    office.carry(deputy, newcomer);
    assertThat(newcomer.missingKeys(space)).singleElement().asString().contains("aurora", "deputy");

    office.carry(admin, reader); // Without the newcomer's request.
    office.carry(reader, newcomer);
    assertThat(newcomer.missingKeys(space)).isEmpty();
    assertThat(office.fields(newcomer)).containsExactly("under-new-key");
  }

  @Test
  void aDeviceWithABadWrapAsksAndGetsAGoodOne() {
    office.write(admin, "report");
    Core victim = office.enrol("victim");
    DeviceKeys wrong =
        new DeviceKeys(victim.identity().id(), admin.identity().keys().encryptionKey());
    List<Grantee> grantee = List.of(new Grantee("victim", wrong, Role.READER));
    admin.run(() -> admin.workspace().membership(space).grant(grantee));
    office.carry(admin, victim);
    assertThat(victim.missingKeys(space)).isNotEmpty();
    office.settle(victim, admin);
    assertThat(victim.missingKeys(space)).isEmpty();
    assertThat(victim.spaceId("aurora")).isEqualTo(space);
    assertThat(office.fields(victim)).containsExactly("report");
  }

  @Test
  void anEpochThatNobodyCanOpenBlocksNoWriterAndStopsMatteringWithItsAuthor() {
    Core vandal = office.member("vandal", Role.WRITER);
    Action junk = new Action.Rotate(Hash.ZERO, List.of(space), new byte[0]);
    vandal.with(parts -> parts.recorder.record(space, junk, Wrapping.NONE, new Batch()));
    office.carry(vandal, admin);
    office.write(admin, "still-writing");
    assertThat(admin.missingKeys(space)).singleElement().asString().contains("vandal");
    admin.remove(space, "vandal");
    assertThat(admin.missingKeys(space)).isEmpty();
    assertThat(office.fields(office.member("late", Role.READER))).containsExactly("still-writing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdministratorWhoseGrantRacedAKeyKeepsTheWorkUnderIt(boolean revokes) {
    Core tablet = office.member("tablet", Role.WRITER);
    Core mate = office.member("mate", Role.WRITER);
    office.carry(admin, tablet);
    tablet.with(parts -> parts.recorder.rotate(space));
    office.write(tablet, "saved");
    office.carry(tablet, mate);
    Core deputy = office.administrator("deputy");
    office.carry(tablet, deputy);
    assertThat(deputy.missingKeys(space)).hasSize(1);

    if (revokes) {
      Office.revoke(deputy, "tablet");
      Office.finishSync(deputy);
    } else {
      deputy.remove(space, "tablet");
    }
    office.settle(deputy, mate);
    assertThat(office.memberNames(mate)).doesNotContain("tablet");
    assertThat(office.fields(deputy)).containsExactly("saved");
  }

  @Test
  void removingARevokedDeviceAgainGivesUpItsWorkUnderAKeyThatNobodyHas() {
    Core vandal = office.member("vandal", Role.WRITER);
    ContentKey key = ContentKey.generate(office.random);
    vandal.with(
        parts -> {
          Wraps own = parts.recorder.wrap(space, List.of(key), List.of(vandal.identity().keys()));
          Action selfish = new Action.Rotate(key.commitment(), List.of(space), new byte[0]);
          return parts.recorder.record(space, selfish, own, new Batch());
        });
    office.write(vandal, "unreadable");
    office.carry(vandal, admin);
    Office.revoke(admin, "vandal");
    Office.finishSync(admin);
    assertThat(admin.missingKeys(space)).singleElement().asString().contains("space remove");

    admin.remove(space, "vandal");
    assertThat(admin.missingKeys(space)).isEmpty();
    assertThat(office.held(admin)).hasSize(1);
  }

  @Test
  void theKeyOfAHeldEditIsNeededOnceAnEditInEffectBuildsOnIt() {
    Core leaver = office.member("leaver", Role.WRITER);
    Core mate = office.member("mate", Role.WRITER);
    office.write(admin, "first");
    office.carry(admin, leaver);
    leaver.with(parts -> parts.recorder.rotate(space));
    office.write(leaver, "held");
    office.carry(leaver, mate);
    Core newcomer = office.member("newcomer", Role.READER);
    admin.remove(space, "leaver");
    office.carry(admin, newcomer);
    office.carry(leaver, newcomer);
    assertThat(newcomer.missingKeys(space)).isEmpty();

    List<Hash> seen = office.report(mate).heads();
    office.carry(admin, mate);
    office.report(mate).editAt(seen, edit -> edit.set("/built-on-held", "yes"));
    List<Item> bundles = Office.items(mate, space);
    bundles.removeIf(item -> !(item instanceof Bundle));
    Office.deliver(mate, bundles, newcomer);
    assertThat(newcomer.missingKeys(space)).hasSize(1);
    office.settle(newcomer, mate);
    assertThat(office.fields(newcomer)).containsExactly("built-on-held", "first");
  }

  @Test
  void inALargeSpaceAMemberOpensTheNewKeyFromItsOwnSheetOrFromAShipmate() {
    Map<String, Role> roles = new TreeMap<>();
    List<Core> crowd = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      crowd.add(office.enrol("tablet-" + i));
      roles.put("tablet-" + i, Role.WRITER);
    }
    admin.grant(space, roles);
    crowd.forEach(device -> office.carry(admin, device));
    admin.remove(space, "tablet-149");
    Hash epoch = office.context(admin).epoch();
    Core first = crowd.get(0);
    office.carry(admin, first);
    List<Core> others = crowd.subList(1, 20);
    others.forEach(device -> office.carry(first, device));
    assertThat(others).anyMatch(device -> !office.hasKey(device, epoch));
    others.forEach(device -> office.settle(device, first));
    assertThat(others).allMatch(device -> office.hasKey(device, epoch));
  }

  /** Also checks that the status counts the same spaces. */
  private static List<SpaceState> joined(Core device) {
    List<SpaceState> listed = device.with(parts -> parts.spaces().list());
    assertThat(listed).hasSize(device.with(parts -> parts.standing().status().spaces()));
    return listed;
  }

  private static List<String> outOfReach(Core device) {
    return device.with(parts -> parts.administration().spacesOutOfReach());
  }
}
