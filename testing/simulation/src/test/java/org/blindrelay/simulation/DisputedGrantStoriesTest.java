package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants that are made while a demotion or a revocation is unsettled, and the work under them. */
class DisputedGrantStoriesTest {
  private final Quay quay = new Quay(HONEST, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet thief = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet other = quay.world.tablets.get(4);
  private final Hash space = quay.found(thief, mate, chief, other);

  DisputedGrantStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    quay.world.tablets.forEach(quay::upToDate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"closes", "demotes", "removes", "revokes"})
  void givingARoleBackLetsNoHeldEditInAndHoldsNoLaterOne(String then) {
    core(admin).grant(space, Map.of(thief.name, Role.READER));
    quay.meet(admin, mate);
    quay.upToDate(mate);
    quay.edit(thief, space, 1);
    List.of(thief, mate).forEach(quay::upToDate);
    List<Hash> late = held(mate);
    assertThat(late).hasSize(1);

    core(admin).grant(space, Map.of(thief.name, Role.WRITER));
    quay.meet(admin, thief);
    quay.edit(thief, space, 1);
    List.of(thief, mate).forEach(quay::upToDate);
    quay.meet(mate, admin);
    assertThat(List.of(held(mate), held(admin))).containsOnly(late);

    switch (then) {
      case "demotes" -> core(admin).grant(space, Map.of(thief.name, Role.READER));
      case "removes" -> core(admin).remove(space, thief.name);
      case "revokes" -> revoke(thief);
      default -> {}
    }
    List.of(admin, mate).forEach(quay::upToDate);
    assertThat(List.of(held(mate), held(admin))).containsOnly(late);
    assertThat(roleOf(mate, thief))
        .isEqualTo(Map.of("closes", Role.WRITER, "demotes", Role.READER).get(then));
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMIN", "READER"})
  void aDemotedAdminsLateGrantStaysVoidWhateverRoleItGetsNext(Role next) {
    give(thief, Role.ADMIN);
    core(admin).grant(space, Map.of(thief.name, Role.WRITER));
    quay.meet(admin, mate);
    quay.upToDate(mate);
    core(thief).grant(space, Map.of(other.name, Role.ADMIN));
    quay.loses = (from, frame) -> frame.hasLocate();
    quay.sync(thief);
    quay.loses = (from, frame) -> false;

    core(admin).grant(space, Map.of(thief.name, next));
    if (next == Role.ADMIN) {
      quay.meet(admin, thief);
      core(thief).grant(space, Map.of(mate.name, Role.ADMIN));
      quay.upToDate(thief);
    }
    List.of(admin, mate).forEach(quay::upToDate);

    assertThat(roleOf(mate, other)).isEqualTo(Role.WRITER);
    assertThat(roleOf(mate, thief)).isEqualTo(next);
    assertThat(roleOf(mate, mate)).isEqualTo(next == Role.ADMIN ? Role.ADMIN : Role.WRITER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevokedAdminsLateGrantGivesNoEditEffectAtSea(boolean throughAnother) {
    give(thief, Role.ADMIN);
    give(other, Role.READER);
    Decision.REVOKE.makeUnsettled(quay, thief, chief, space);
    quay.upToDate(mate);
    if (throughAnother) {
      core(thief).grant(space, Map.of(chief.name, Role.ADMIN));
      quay.meet(thief, chief);
    }
    Tablet granter = throughAnother ? chief : thief;
    core(granter).grant(space, Map.of(other.name, Role.WRITER));
    quay.meet(granter, other);
    quay.edit(other, space, 1);
    List<Hash> forged = List.of(newest(other));

    quay.meet(other, mate);

    assertThat(List.of(held(mate), held(other))).containsOnly(forged);
    quay.upToDate(mate);
    assertThat(held(mate)).isEqualTo(forged);
  }

  @Test
  void workUnderItsSavedGrantShowsAtSeaOnceAMemberWhoKnowsHasSpoken() {
    saveWorkUnderAGrantOfTheThiefs();
    Decision.REVOKE.makeUnsettled(quay, thief, chief, space);
    quay.upToDate(other);

    quay.meet(other, mate);
    quay.meet(mate, other);

    assertThat(List.of(held(mate), held(other))).containsOnly(List.of());
  }

  @Test
  void itAlsoShowsToMembersWhoHadTheGrantOnlyFromAShipmate() {
    saveWorkUnderAGrantOfTheThiefs();
    quay.meet(other, mate);
    quay.edit(thief, space, 1);
    List<Hash> unsaved = List.of(newest(thief));
    quay.meet(thief, admin);
    revoke(thief);

    quay.meet(admin, mate);

    assertThat(List.of(held(mate), held(admin))).containsOnly(unsaved);
  }

  @Test
  void aNewcomerAtSeaHoldsNoWorkUnderTheGrantsBeforeItsOwn() {
    core(admin).remove(space, mate.name);
    saveWorkUnderAGrantOfTheThiefs();
    Hash saved = newest(other);
    quay.upToDate(admin);
    core(admin).grant(space, Map.of(mate.name, Role.READER));
    Decision.REVOKE.makeUnsettled(quay, thief, chief, space);
    quay.upToDate(other);
    core(mate).run(() -> core(mate).revocations().take(core(other).revocations().list().entries()));

    Quay.handOverWithoutReceipts(other, mate, space);

    assertThat(core(mate).verifiedStore().access(space).testimonyOn(thief.id)).isNotEmpty();
    assertThat(held(mate)).doesNotContain(saved);
    assertThat(Reader.open(mate.run(), new Edits.Place(space, "report")).warnings())
        .anyMatch(warning -> warning.contains("shows edits by") && warning.contains(other.name));
  }

  private void saveWorkUnderAGrantOfTheThiefs() {
    core(admin).grant(space, Map.of(thief.name, Role.ADMIN, other.name, Role.READER));
    List.of(admin, thief).forEach(quay::upToDate);
    core(thief).grant(space, Map.of(other.name, Role.WRITER));
    List.of(thief, other).forEach(quay::upToDate);
    quay.edit(other, space, 1);
    quay.upToDate(other);
  }

  private Hash newest(Tablet tablet) {
    return Quay.inOrder(tablet, space).stream()
        .filter(item -> item instanceof Bundle)
        .reduce((first, second) -> second)
        .orElseThrow()
        .id();
  }

  private void give(Tablet tablet, Role role) {
    core(admin).grant(space, Map.of(tablet.name, role));
    quay.world.tablets.forEach(quay::upToDate);
  }

  private void revoke(Tablet tablet) {
    core(admin).with(parts -> parts.revoker().revoke(tablet.name, Erase.NO));
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }

  private Role roleOf(Tablet judge, Tablet tablet) {
    return core(judge).verifiedStore().access(space).rights().role(tablet.id);
  }
}
