package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is known of saved work outlasts a restore, and the role of the one who knew it. */
class WordForLostWorkStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet author = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet carrier = quay.world.tablets.get(4);
  private Hash space = quay.found(author, mate, chief, carrier);
  private Runnable backup = backUpAndEdit();

  enum Leaving {
    DEMOTED,
    REMOVED,
    REVOKED
  }

  private void startAgainUnder(FormatVersion rules) {
    space = core(admin).with(parts -> publishFounding(parts, rules));
    quay.world.spaces.add(space);
    List.of(author, mate, chief, carrier).forEach(tablet -> quay.grant(space, tablet));
    backup = backUpAndEdit();
  }

  static Hash publishFounding(AuthContext auth, FormatVersion rules) {
    Hash directory = auth.organization.directory();
    Action.Found first =
        (Action.Found) auth.verifiedStore.access(directory).record(directory).action();
    Founding founding =
        Founding.of(
            rules.name(),
            auth.identity,
            Credential.decode(first.credential()),
            auth.organization.recovery(),
            List.of(),
            device -> false,
            auth.random);
    Action.Found now = (Action.Found) new AccessRecord(founding.record()).action();
    Action.Found then =
        new Action.Found(
            now.credential(),
            now.commitment(),
            now.sealedName(),
            now.grants(),
            now.sealedNames(),
            rules);
    return auth.recorder.publish(
        AccessRecord.found(auth.identity.signer(), then, founding.wraps()),
        founding.wraps(),
        new Batch());
  }

  private Runnable backUpAndEdit() {
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN));
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.tablets.forEach(quay::upToDate);
    Runnable before = quay.backUp();
    quay.edit(author, space, 2);
    quay.upToDate(author);
    return before;
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,true", "REVOKE,false", "DEMOTE,true", "DEMOTE,false", "SUSPEND,true"})
  void workThatCameWithTheDecisionStays(Decision decision, boolean mateIsBackFirst) {
    Hash late = editUnsaved();
    decision.makeUnsettled(quay, author, chief, space);
    quay.upToDate(mate);
    restore();

    List.of(mateIsBackFirst ? mate : admin, carrier, mate, admin, mate, carrier)
        .forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @Test
  void aMemberThatHadAllTheWorkBeforeRecordsNoDating() {
    quay.upToDate(mate);
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);

    quay.upToDate(mate);

    assertThat(core(mate).verifiedStore().access(space).testimonyOn(author.id)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void receiptsOutlastTheRoleOfWhoeverShowedThem(Leaving leaving) {
    quay.upToDate(mate);
    Hash late = editUnsaved();
    restore();
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);
    List.of(mate, carrier).forEach(quay::upToDate);
    assertThat(held(carrier)).containsExactly(late);

    putOut(leaving);
    List.of(admin, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @EnumSource
  void theWordOfAFormerWriterKeepsNothing(Leaving leaving) {
    startAgainUnder(FormatVersion.V0_3);
    quay.upToDate(chief);
    Hash late = editUnsaved();
    restore();
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);
    quay.upToDate(mate);
    putOut(leaving);
    quay.loses = (from, frame) -> frame.hasLocate();
    quay.sync(admin);
    quay.loses = (from, frame) -> false;

    Item word = wordOfMateFor(late);
    core(carrier).run(() -> core(carrier).outbox().publish(word, new Batch()));
    List.of(carrier, chief, admin, carrier, chief).forEach(quay::upToDate);

    assertThat(core(admin).verifiedStore().access(space).has(word.id())).isTrue();
    assertThat(List.of(held(admin), held(chief), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWordThatAnEarlierReleaseStoredStillKeepsWorkThatHasNoReceipts(boolean isSettledFirst) {
    startAgainUnder(FormatVersion.V0_3);
    Hash spokenFor = editUnsaved();
    Hash late = editUnsaved();
    restore();
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);
    quay.upToDate(isSettledFirst ? admin : mate);

    Item word = wordOfMateFor(spokenFor);
    core(carrier).run(() -> core(carrier).outbox().publish(word, new Batch()));
    List.of(carrier, admin, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suchAWordKeepsNothingInASpaceThatItsReleaseCouldNotOpen(boolean isSettledFirst) {
    startAgainUnder(FormatVersion.V0_4);
    Hash late = editUnsaved();
    restore();
    Decision.REVOKE.makeUnsettled(quay, author, chief, space);
    quay.upToDate(isSettledFirst ? admin : mate);

    Item word = wordOfMateFor(late);
    core(carrier).run(() -> core(carrier).outbox().publish(word, new Batch()));
    List.of(carrier, admin, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(carrier))).containsOnly(List.of(late));
  }

  // bollard-2
  @Test
  void aReinstatedTabletsReceiptsKeepWhatWasSavedBeforeItsRemovalAndNothingElse() {
    Hash late = editUnsaved();
    restore();
    core(admin).with(parts -> parts.revoker().revoke(author.name, Erase.NO));
    List.of(admin, admin).forEach(quay::upToDate);
    quay.reinstate(author);
    quay.upToDate(admin);
    quay.grant(space, author);
    List.of(admin, author, author, admin, mate).forEach(quay::upToDate);
    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of(late));

    backup = quay.backUp();
    restore();
    List.of(admin, author, author, admin, mate).forEach(quay::upToDate);
    assertThat(List.of(held(admin), held(mate))).containsOnly(List.of(late));
  }

  private Item wordOfMateFor(Hash bundle) {
    Hash term = core(admin).revocations().list().term(author.id);
    Hash grant = core(mate).verifiedStore().access(space).rights().allGrants(mate.id).get(0).id();
    Action word = new Action.Witness(author.id, term, List.of(bundle), List.of(), true);
    return AccessRecord.sign(
        space, core(mate).signer(), grant, List.of(), word, Wraps.of(Map.of()));
  }

  private void putOut(Leaving leaving) {
    switch (leaving) {
      case DEMOTED -> core(admin).grant(space, Map.of(mate.name, Role.READER));
      case REMOVED -> core(admin).remove(space, mate.name);
      case REVOKED -> core(admin).with(parts -> parts.revoker().revoke(mate.name, Erase.NO));
    }
  }

  /** Only the carrier gets it. */
  private Hash editUnsaved() {
    quay.edit(author, space, 1);
    List<Item> items = Quay.inOrder(author, space);
    quay.meet(author, carrier);
    return items.get(items.size() - 1).id();
  }

  /**
   * The nodes are running by the time that the operator confirms it, and restart under new keys.
   */
  private void restore() {
    backup.run();
    quay.beginGeneration();
    for (Server server : quay.world.servers) {
      server.configure();
      server.restartNow();
    }
    quay.scheduler.sleep(30 * SECOND);
    quay.awaitVoting();
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }
}
