package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.FORGETFUL;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator who has freed or unfollowed a space lets no late edit in by revoking. */
class RevokerWithoutDocumentsStoriesTest {
  private final Quay quay = new Quay(FORGETFUL, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet thief = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet other = quay.world.tablets.get(4);
  private final Hash space = quay.found(thief, mate, chief, other);

  RevokerWithoutDocumentsStoriesTest() {
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN));
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    quay.world.tablets.forEach(quay::upToDate);
  }

  @Test
  void anEditThatTakesAFreedPlaceInTheLogIsStillLate() {
    quay.edit(other, space, 5);
    List.of(other, admin).forEach(quay::upToDate);
    revoke();
    core(admin).run(core(admin).workspace().eviction(space)::run);
    follow(true);
    Hash late = editAtSea();
    quay.meet(admin, mate);

    List.of(admin, mate, admin, other, mate).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(other))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @EnumSource(names = {"DEMOTE", "SUSPEND"})
  void whatAnEarlierDecisionHoldsStaysHeld(Decision earlier) {
    quay.edit(thief, space, 1);
    quay.upToDate(thief);
    earlier.makeUnsettled(quay, thief, chief, space);
    follow(false);
    quay.upToDate(admin);
    Hash late = editAtSea();
    quay.upToDate(mate);

    revoke();

    assertThatTheRemovalHoldsOnly(late);
  }

  @Test
  void workThatTheDemoterHadSeenOrThatFollowsANewGrantStays() {
    quay.edit(thief, space, 1);
    quay.meet(thief, admin);
    Decision.DEMOTE.makeUnsettled(quay, thief, chief, space);
    follow(false);
    Hash late = editAtSea();
    core(admin).grant(space, Map.of(thief.name, Role.WRITER));
    List.of(admin, thief).forEach(quay::upToDate);
    quay.edit(thief, space, 1);
    quay.upToDate(thief);

    revoke();

    assertThatTheRemovalHoldsOnly(late);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThiefDoesNotUndoItsDemotionByRemovingTheDemoter(boolean follows) {
    core(admin).grant(space, Map.of(thief.name, Role.ADMIN));
    quay.world.tablets.forEach(quay::upToDate);
    Decision.DEMOTE.makeUnsettled(quay, thief, chief, space);
    follow(follows);
    Hash late = editAtSea();
    quay.upToDate(mate);
    Decision.REVOKE.makeUnsettled(quay, thief, chief, space);
    core(thief).remove(space, admin.name);
    quay.meet(thief, other);
    quay.upToDate(other);
    assertThat(held(other)).containsExactly(late);

    assertThatTheRemovalHoldsOnly(late);
    assertThat(Quay.isMember(admin, space)).isTrue();
  }

  private void assertThatTheRemovalHoldsOnly(Hash late) {
    List.of(admin, mate).forEach(quay::upToDate);
    assertThat(core(mate).verifiedStore().access(space).isMember(thief.id)).isFalse();
    assertThat(held(mate)).containsExactly(late);
  }

  /** Only the mate gets it. */
  private Hash editAtSea() {
    quay.edit(thief, space, 1);
    Hash bundle = Quay.inOrder(thief, space).stream().reduce((a, b) -> b).orElseThrow().id();
    quay.meet(thief, mate);
    return bundle;
  }

  private void revoke() {
    core(admin).with(parts -> parts.revoker().revoke(thief.name, Erase.NO));
  }

  private void follow(boolean follows) {
    core(admin).run(() -> core(admin).keyring().setFollowed(space, follows));
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }
}
