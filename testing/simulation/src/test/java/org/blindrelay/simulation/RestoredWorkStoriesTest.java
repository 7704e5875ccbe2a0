package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore loses saved work, which goes up again after a decision about its author. */
class RestoredWorkStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet author = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet carrier = quay.world.tablets.get(4);
  private final Hash space = quay.found(author, mate, chief, carrier);

  @ParameterizedTest
  @EnumSource
  void itStaysIfTheShipmateIsBackBeforeTheDecisionIsSettled(Decision decision) {
    Hash late = loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);

    List.of(carrier, mate, carrier, admin, mate).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,false", "REVOKE,true", "DEMOTE,false", "DEMOTE,true", "SUSPEND,false"})
  void itStaysIfTheShipmateItselfUploadsIt(Decision decision, boolean hasBuiltOnIt) {
    loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);
    quay.edit(mate, space, hasBuiltOnIt ? 1 : 0);

    for (Tablet tablet : List.of(mate, admin, mate)) {
      quay.upToDate(tablet);
      assertThat(held(tablet)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKE", "DEMOTE"})
  void itComesBackIfTheShipmateIsBackOnlyAfterwards(Decision decision) {
    Hash late = loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);

    List.of(admin, carrier, mate, admin, mate, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @EnumSource(names = {"DEMOTE", "SUSPEND"})
  void itComesBackIfItsAuthorIsRevokedOnTopOfAnotherDecision(Decision first) {
    Hash late = loseSavedWork();
    first.makeUnsettled(quay, author, chief, space);
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);

    List.of(admin, carrier, mate, admin, mate, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @Test
  void whatWasLateForADemotionStaysHeldThoughItWasSavedBeforeTheRevocation() {
    quay.world.tablets.forEach(quay::upToDate);
    Decision.DEMOTE.makeUnsettled(quay, author, chief, space);
    quay.upToDate(mate);
    Runnable restore = quay.backUp();
    quay.edit(author, space, 1);
    List.of(author, mate, mate).forEach(quay::upToDate);
    List<Hash> late = held(mate);
    comeBackFrom(restore);
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);

    List.of(admin, mate, admin, mate).forEach(quay::upToDate);

    assertThat(late).hasSize(1);
    assertThat(List.of(held(admin), held(mate))).containsOnly(late);
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,false", "REVOKE,true", "DEMOTE,false", "DEMOTE,true"})
  void itStaysThoughItsGrantWasLostTooAndLooksLate(Decision decision, boolean isSettledFirst) {
    Hash late = loseSavedWork(true);
    decision.makeUnsettled(quay, chief, carrier, space);
    if (isSettledFirst) {
      quay.upToDate(admin);
    }

    List.of(author, carrier, mate).forEach(quay::upToDate);
    if (!isSettledFirst) {
      assertThat(held(mate)).containsExactly(late);
    }
    List.of(admin, mate, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @Test
  void soItDoesIfTheShipmateAsksTheReplicasBeforeItUploadsTheGrant() {
    loseSavedWork(true);
    Decision.REVOKE.makeUnsettled(quay, chief, carrier, space);

    for (Tablet tablet : List.of(mate, admin, mate)) {
      quay.upToDate(tablet);
      assertThat(held(tablet)).isEmpty();
    }
  }

  @Test
  void itsAuthorCannotSpeakForWorkUnderSuchAGrant() {
    Hash late = loseSavedWork(true);
    Decision.REVOKE.makeUnsettled(quay, chief, carrier, space);

    List.of(author, carrier, admin, author, admin).forEach(quay::upToDate);

    assertThat(held(admin)).contains(late).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void aNewFolderOfTheRevokersSpeaksForNoLateWork(boolean isRestored, boolean isSettledFirst) {
    Tablet.Image empty = chief.image().copy();
    core(admin).with(parts -> parts.administration().promote(chief.name));
    quay.world.tablets.forEach(quay::upToDate);
    if (isRestored) {
      comeBackFrom(quay.backUp());
    }
    quay.world.tablets.forEach(quay::upToDate);
    core(chief).with(parts -> parts.revoker().revoke(author.name, Erase.NO));
    quay.loses = (from, frame) -> !isSettledFirst && frame.hasLocate();
    quay.sync(chief);
    quay.loses = (from, frame) -> false;
    quay.edit(author, space, 1);
    quay.meet(author, carrier);
    quay.upToDate(carrier);
    List<Hash> late = held(carrier);
    Tablet anew = new Tablet(quay.world, empty, 5 * MILLI, false);

    List.of(anew, anew, admin).forEach(quay::upToDate);

    assertThat(late).hasSize(1);
    assertThat(List.of(held(anew), held(admin))).containsOnly(late);
  }

  private Hash loseSavedWork() {
    return loseSavedWork(false);
  }

  /** Returns a later bundle, which was never saved. */
  private Hash loseSavedWork(boolean andItsGrant) {
    Role role = andItsGrant ? Role.READER : Role.WRITER;
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN, author.name, role));
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.tablets.forEach(quay::upToDate);
    Runnable restore = quay.backUp();
    if (andItsGrant) {
      core(chief).grant(space, Map.of(author.name, Role.WRITER));
      List.of(chief, author).forEach(quay::upToDate);
    }
    quay.edit(author, space, 2);
    List.of(author, mate).forEach(quay::upToDate);
    quay.edit(author, space, 1);
    List<Item> items = Quay.inOrder(author, space);
    quay.meet(author, carrier);
    comeBackFrom(restore);
    return items.get(items.size() - 1).id();
  }

  private void comeBackFrom(Runnable restore) {
    ClusterMap old = quay.world.map;
    long next = old.version() + 1;
    List<ClusterMap.Partition> placed = List.of(new ClusterMap.Partition(next, List.of(0, 1, 2)));
    quay.world.decided(new ClusterMap(old.cluster(), next, old.nodes(), placed, old.seeds(), next));
    quay.world.servers.forEach(Server::configure);
    restore.run();
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }
}
