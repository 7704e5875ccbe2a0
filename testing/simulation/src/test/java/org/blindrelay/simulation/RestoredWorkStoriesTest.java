package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore loses saved work, which goes up again after a decision about its author. */
@Tag("slow")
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
  @EnumSource(names = {"REVOKE", "DEMOTE"})
  void andIfThatShipmateNoLongerFollowsTheSpace(Decision decision) {
    loseSavedWork();
    core(mate).run(() -> core(mate).following().coverage().setFollowed(space, false));
    decision.makeUnsettled(quay, author, chief, space);

    List.of(admin, mate, admin).forEach(quay::upToDate);

    assertThat(Quay.inOrder(admin, space)).anyMatch(item -> item instanceof Bundle);
    assertThat(held(admin)).isEmpty();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatItsRevokerHadFromTheClusterStaysWithoutReceipts(boolean isBackFirst) {
    Runnable restore = backUp(Map.of());
    quay.edit(author, space, 2);
    quay.meet(author, carrier);
    List.of(author, admin).forEach(quay::upToDate);
    quay.edit(author, space, 1);
    List<Item> items = Quay.inOrder(author, space);
    quay.meet(author, carrier);
    core(admin).with(parts -> parts.revoker().revoke(author.name, Erase.NO));
    quay.comeBackFrom(restore);
    core(mate).run(() -> core(mate).revocations().take(core(admin).revocations().list().entries()));
    quay.upToDate(mate);
    List.of(admin, carrier).forEach(this::dropReceipts);

    List.of(isBackFirst ? admin : carrier, carrier, admin, carrier, admin).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(carrier)))
        .containsOnly(List.of(items.get(items.size() - 1).id()));
  }

  private void dropReceipts(Tablet tablet) {
    Engine engine = core(tablet).verifiedStore().store().engine();
    Batch batch = new Batch();
    engine.scan(
        Engine.Table.PRIVATE,
        PrivateRow.KEPT_RECEIPTS.key(space),
        (key, value) -> {
          batch.delete(Engine.Table.PRIVATE, key);
          return true;
        });
    core(tablet).run(() -> engine.write(batch));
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
    quay.comeBackFrom(restore);
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);

    List.of(admin, mate, admin, mate).forEach(quay::upToDate);

    assertThat(late).hasSize(1);
    assertThat(List.of(held(admin), held(mate))).containsOnly(late);
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,false", "REVOKE,true", "DEMOTE,false", "DEMOTE,true"})
  void itStaysThoughItsGrantWasLostTooAndLooksLate(Decision decision, boolean isSettledFirst) {
    loseSavedWork(true);
    core(chief).grant(space, Map.of(carrier.name, Role.ADMIN));
    quay.meet(chief, mate);
    decision.makeUnsettled(quay, chief, carrier, space);
    if (isSettledFirst) {
      quay.upToDate(admin);
    }

    List.of(author, mate).forEach(quay::upToDate);
    if (!isSettledFirst) {
      assertThat(held(mate)).isEmpty();
    }
    List.of(admin, mate, carrier).forEach(quay::upToDate);

    for (Tablet tablet : List.of(admin, mate, carrier)) {
      assertThat(held(tablet)).isEmpty();
      assertThat(roleOf(tablet, author)).as("its grant was saved").isEqualTo(Role.WRITER);
      assertThat(roleOf(tablet, carrier)).as("its promotion was not").isEqualTo(Role.WRITER);
    }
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

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aNewcomerKeepsItsOwnGrantAndWorkOnlyIfTheGrantWasSaved(
      boolean wasSaved, boolean isSettledFirst) {
    core(admin).remove(space, author.name);
    core(admin).with(parts -> parts.administration().promote(chief.name));
    Runnable restore = backUp(Map.of());
    core(chief).grant(space, Map.of(author.name, Role.WRITER));
    quay.meet(chief, author);
    quay.edit(author, space, 1);
    if (wasSaved) {
      quay.upToDate(author);
    }
    quay.comeBackFrom(restore);
    Decision.REVOKE.makeUnsettled(quay, chief, carrier, space);

    List.of(isSettledFirst ? admin : mate, author, admin, author, admin).forEach(quay::upToDate);

    assertThat(held(admin)).hasSize(wasSaved ? 0 : 1);
    assertThat(roleOf(admin, author)).isEqualTo(wasSaved ? Role.WRITER : null);
    assertThat(roleOf(author, author)).isEqualTo(roleOf(admin, author));
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,false", "REVOKE,true", "DEMOTE,false", "DEMOTE,true", "SUSPEND,false"})
  void itStaysIfOnlyAReaderHasIt(Decision decision, boolean isSettledFirst) {
    core(admin).grant(space, Map.of(mate.name, Role.READER));
    Hash late = loseSavedWork();
    quay.meet(author, mate);
    decision.makeUnsettled(quay, author, chief, space);

    List.of(isSettledFirst ? admin : mate, mate, admin, mate).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @EnumSource
  void itStaysIfTheOnlyCopyCameFromAShipmate(Decision decision) {
    Hash late = loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);

    List.of(admin, carrier, admin, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(carrier))).containsOnly(List.of(late));
  }

  @Test
  void aSavedRemovalStaysThoughItsAuthorIsRevoked() {
    Runnable restore = backUp(Map.of());
    core(chief).remove(space, author.name);
    List.of(chief, mate).forEach(quay::upToDate);
    quay.comeBackFrom(restore);
    Decision.REVOKE.makeUnsettled(quay, chief, carrier, space);

    List.of(admin, mate, admin, mate).forEach(quay::upToDate);

    assertThat(roleOf(mate, author)).isNull();
    assertThat(core(mate).verifiedStore().access(space).rights().suspended()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void receiptsOfAClusterThatHasLostADemotionLetNoLateEditIn(boolean isClosed) {
    quay.comeBackFrom(backUp(Map.of()));
    Runnable restore = backUp(Map.of());
    Decision.DEMOTE.makeUnsettled(quay, author, chief, space);
    quay.edit(author, space, 1);
    quay.meet(author, mate);
    List.of(mate, isClosed ? admin : mate, mate).forEach(quay::upToDate);
    List<Hash> late = held(mate);
    quay.comeBackFrom(restore);

    List.of(author, mate, author, mate).forEach(quay::upToDate);
    assertThat(core(mate).verifiedStore().access(space).testimonyOn(author.id))
        .anyMatch(record -> record.action() instanceof Action.Proof);
    assertThat(held(mate)).hasSize(1).isEqualTo(late);
    List.of(admin, mate).forEach(quay::upToDate);
    assertThat(List.of(held(admin), held(mate))).containsOnly(late);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void aNewFolderOfTheRevokersSpeaksForNoLateWork(boolean isRestored, boolean isSettledFirst) {
    Tablet.Image empty = chief.image().copy();
    core(admin).with(parts -> parts.administration().promote(chief.name));
    quay.world.tablets.forEach(quay::upToDate);
    if (isRestored) {
      quay.comeBackFrom(quay.backUp());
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
    Runnable restore = backUp(andItsGrant ? Map.of(author.name, Role.READER) : Map.of());
    if (andItsGrant) {
      core(chief).grant(space, Map.of(author.name, Role.WRITER));
      List.of(chief, author).forEach(quay::upToDate);
    }
    quay.edit(author, space, 2);
    List.of(author, mate).forEach(quay::upToDate);
    quay.edit(author, space, 1);
    List<Item> items = Quay.inOrder(author, space);
    quay.meet(author, carrier);
    quay.comeBackFrom(restore);
    return items.get(items.size() - 1).id();
  }

  /** Gives these roles, makes the chief an admin, and lets all sync before the backup. */
  private Runnable backUp(Map<String, Role> roles) {
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN));
    core(admin).grant(space, roles);
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.tablets.forEach(quay::upToDate);
    return quay.backUp();
  }

  private Role roleOf(Tablet judge, Tablet tablet) {
    return core(judge).verifiedStore().access(space).rights().role(tablet.id);
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }
}
