package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Changes;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Query;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** A tablet that joins a space with a long history works on its newest documents at once. */
class JoinStoriesTest extends LongHistory {
  @Test
  void theNewestCanBeEditedAndSavedWhileTheLogHasNoneOfThem() {
    ben.run(() -> ben.following().coverage().setMetered(true));
    quay.upToDate(quay.ben);
    assertThat(Quay.inOrder(quay.ben, space)).noneMatch(Item::isContent);
    assertThat(leftOut()).singleElement().asString().contains("only its newest documents");
    assertThat(quay.ben.run().queries().names(space)).hasSize(48).contains(TODAY);
    assertThat(document(quay.ben, TODAY).warnings()).isEmpty();

    write(quay.ben, TODAY, "third");
    write(quay.anna, TODAY, "fourth");
    List.of(quay.ben, quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(4);
    assertThat(document(quay.ben, TODAY).json()).isEqualTo(document(quay.anna, TODAY).json());
    assertThat(Quay.statusOf(quay.ben, space, TODAY)).isEqualTo(DocumentStatus.SAVED);

    ben.run(() -> ben.following().coverage().setMetered(false));
    quay.upToDate(quay.ben);
    assertThat(leftOut()).isEmpty();
    assertThat(quay.ben.run().queries().names(space)).hasSize(REPORTS);
  }

  @Test
  void anOldNameIsRefusedUntilItsDocumentHasComeAndANewOneIsNot() {
    takeNewest();
    document(quay.ben, "brand new").put("{}");
    assertThatThrownBy(() -> document(quay.ben, "report-0").put("{}"))
        .hasMessageContaining("older documents");

    takeNewest();
    write(quay.ben, "report-0", "third");
    write(quay.ben, "brand new", "first");
    assertThat(document(quay.ben, "report-0").read().keySet()).hasSize(3);
  }

  @Test
  void whatWasIndexedAsItCameIsNotReadAgainWhenTheHistoryProvesSaved() {
    takeNewest();
    for (Item item : Quay.inOrder(quay.anna, space)) { // As from one replica.
      ben.run(
          () ->
              ben.verifiedStore().admit(ben.verifiedStore().verifier().verify(item), new Batch()));
    }
    Queries queries = quay.ben.run().queries();
    String token = queries.changes(space, null, Changes.MAX_LIMIT).token();
    assertThat(queries.query(space, Query.all()).rows())
        .hasSize(REPORTS)
        .anyMatch(row -> row.status() == DocumentStatus.ON_DEVICE);

    quay.upToDate(quay.ben);
    long decrypted = ben.documents().changesDecrypted();
    assertThat(queries.changes(space, token, Changes.MAX_LIMIT).documents())
        .hasSize(REPORTS - 48)
        .allMatch(change -> change.exists() && change.status() == DocumentStatus.SAVED);
    assertThat(ben.documents().changesDecrypted() - decrypted).isLessThanOrEqualTo(2 * 48);
    assertThat(queries.query(space, Query.all()).rows())
        .allMatch(row -> row.status() == DocumentStatus.SAVED);
  }

  @Test
  void aShortHistoryIsAskedForNothingButItsLog() {
    ben.run(() -> ben.following().setLongHistory(3 * REPORTS));
    List<Frame> sent = new ArrayList<>();
    quay.loses = (from, frame) -> Quay.sends(quay.ben, from) && !sent.add(frame);
    takeNewest();
    assertThat(leftOut()).isEmpty();
    assertThat(sent).noneMatch(Frame::hasLocate);
    assertThat(sent.stream().flatMap(frame -> frame.getRead().getAsksList().stream()))
        .allMatch(ask -> ask.getTopic().isEmpty());
  }

  @Test
  void aBundleThatOnlyOneReplicaHasIsNotBuiltOn() {
    takeNewest();
    quay.loses =
        (from, frame) ->
            frame.hasReplica()
                || (frame.getPut().getItemsCount() > 0 && !Quay.sends(quay.anna, from));
    write(quay.anna, TODAY, "third");
    List<Item> items = Quay.inOrder(quay.anna, space);
    ByteString third = Wire.bytes(items.get(items.size() - 1).encoded());
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    Predicate<Server> hasIt = server -> server.everFsynced(third);
    assertThat(quay.scheduler.await(SECOND, () -> quay.world.servers.stream().anyMatch(hasIt)))
        .isTrue();
    quay.anna.crash(quay.scheduler.now());
    List<Server> others = quay.world.servers.stream().filter(hasIt.negate()).toList();
    assertThat(others).hasSize(2);
    others.get(0).kill(quay.scheduler.now() + 60 * SECOND);

    takeNewest();
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(2);

    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.anna);
    takeNewest();
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(3);
  }

  @Test
  void aLossThatItCannotHealIsToldUntilAWholeDeviceHasSynced() {
    Runnable restore = quay.backUp();
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    write(quay.ben, TODAY, "fourth");
    takeNewest();

    restore.run();
    assertThat(quay.sync(quay.ben, NEWEST).warnings())
        .anyMatch(each -> each.contains("host lacks"));
    assertThat(Quay.statusOf(quay.ben, space, TODAY)).isEqualTo(DocumentStatus.ON_DEVICE);
    assertThat(document(quay.ben, TODAY).warnings())
        .singleElement()
        .asString()
        .contains("has lost");
    assertThat(ben.status().unackedChanges()).isPositive();
    assertThat(ben.<Long>with(parts -> parts.standing().unsaved().changes()))
        .as("what the background's state counts")
        .isEqualTo(ben.status().unackedChanges());
    ben.run(() -> ben.keyring().setFollowed(space, false));
    quay.upToDate(quay.ben);
    assertThatThrownBy(() -> ben.run(() -> ben.workspace().eviction(space).run()))
        .hasMessageContaining("has lost");
    ben.run(() -> ben.keyring().setFollowed(space, true));

    quay.upToDate(quay.anna);
    takeNewest();
    assertThat(Quay.statusOf(quay.ben, space, TODAY)).isEqualTo(DocumentStatus.SAVED);
    assertThat(document(quay.anna, TODAY).read().keySet()).hasSize(4);
  }

  @Test
  void aLossIsFoundInASpaceThatIsNoLongerFollowed() {
    Runnable restore = quay.backUp();
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    ben.run(() -> ben.keyring().setFollowed(space, false));
    quay.upToDate(quay.ben);

    restore.run();
    assertThat(quay.upToDate(quay.ben).warnings()).anyMatch(each -> each.contains("host lacks"));
    assertThatThrownBy(() -> ben.run(() -> ben.workspace().eviction(space).run()))
        .hasMessageContaining("has lost");

    quay.upToDate(quay.anna);
    assertThat(quay.upToDate(quay.ben).warnings()).noneMatch(each -> each.contains("host lacks"));
    ben.run(() -> ben.workspace().eviction(space).run());
  }

  @Test
  void onceRemovedItErasesNothingThatARestoreMayHaveLost() {
    Runnable backUp = quay.backUp();
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    quay.comeBackFrom(backUp);
    core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.ben);

    assertThatThrownBy(() -> ben.run(() -> ben.workspace().erasure().erase(space, false)))
        .hasMessageContaining("may exist only on this device");
  }

  @Test
  void aSpaceThatIsFollowedAgainStillKnowsItsOldNames() {
    takeNewest();
    ben.run(() -> ben.keyring().setFollowed(space, false));
    ben.run(() -> ben.keyring().setFollowed(space, true));
    assertThatThrownBy(() -> document(quay.ben, "report-0").put("{}"))
        .hasMessageContaining("older documents");
  }

  private void loseLatestBundle() {
    List<Item> items = Quay.inOrder(quay.anna, space);
    items.removeIf(item -> !item.isContent());
    byte[] row = PrivateRow.AHEAD_BUNDLE.key(space, items.get(items.size() - 1).id());
    ben.run(() -> ben.verifiedStore().store().engine().write(new Batch().delete(PRIVATE, row)));
    ben.run(() -> ben.workspace().reload());
  }

  @Test
  void aSyncMendsWhatCameAheadThoughNobodyHasReadIt() {
    takeNewest();
    loseLatestBundle();
    takeNewest();
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(2);
  }

  @Test
  void anEditThatIsLostOnBothSidesLeavesItsReportReadable() {
    Runnable restore = quay.backUp();
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    loseLatestBundle();
    assertThat(quay.ben.run().queries().warnings(space)).anyMatch(one -> one.contains("damaged"));

    restore.run();
    assertThat(quay.sync(quay.ben, NEWEST).warnings()).anyMatch(one -> one.contains("host lacks"));
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(2);
  }

  @Test
  void anErasureThatMissedABundleLeavesItToTheOtherReportInIt() {
    document(quay.anna, "report-58").edit(edit -> edit.set("/third", "a name"));
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    Erasures.erase(quay.admin.run(), space, List.of("report-58"));
    quay.meet(quay.ben, quay.admin);

    assertThat(document(quay.ben, "report-58").isErased()).isTrue();
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(3);
  }

  @Test
  void aShipmateWhoLacksTheReportAltogetherSaysThatAnEditWaits() {
    write(quay.anna, "brand new", "first");
    quay.upToDate(quay.anna);
    takeNewest();
    write(quay.ben, "brand new", "second");
    Quay.handOverWithoutReceipts(quay.ben, quay.admin, space);
    Queries queries = quay.admin.run().queries();
    assertThat(queries.warnings(space)).singleElement().asString().contains("not arrived");

    quay.upToDate(quay.admin);
    assertThat(queries.warnings(space)).isEmpty();
  }

  @Test
  void withTheWholeLogItHealsTheLossOfWhatCameAhead() {
    Runnable restore = quay.backUp();
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();

    restore.run();
    quay.upToDate(quay.ben);
    quay.upToDate(quay.admin);
    assertThat(document(quay.admin, TODAY).read().keySet()).hasSize(3);
    assertThat(document(quay.ben, TODAY).warnings()).isEmpty();
  }

  @Test
  void aShipmateBringsTheRestAndTakesItsEdits() {
    takeNewest();
    write(quay.ben, TODAY, "third");
    quay.meet(quay.ben, quay.anna);
    assertThat(leftOut()).isEmpty();
    assertThat(document(quay.ben, "report-0").read().keySet()).hasSize(2);
    assertThat(document(quay.anna, TODAY).read().keySet()).hasSize(3);
  }

  @Test
  void aShipmateWithAnOlderCopyIsToldOfWhatWaitsAndThenGetsIt() {
    quay.upToDate(quay.admin);
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    write(quay.ben, TODAY, "fourth");
    Quay.handOverWithoutReceipts(quay.ben, quay.admin, space);
    assertThat(document(quay.admin, TODAY).warnings())
        .singleElement()
        .asString()
        .contains("not arrived");

    quay.meet(quay.ben, quay.admin);
    quay.meet(quay.ben, quay.admin);
    assertThat(document(quay.admin, TODAY).read().keySet()).hasSize(4);
    assertThat(document(quay.admin, TODAY).warnings()).isEmpty();
  }

  @Test
  void itRemovesNobodyUntilItHasTheWholeHistory() {
    core(quay.admin).grant(space, Map.of(quay.ben.name, Role.ADMIN));
    quay.upToDate(quay.admin);
    takeNewest();
    assertThatThrownBy(() -> ben.remove(space, quay.anna.name))
        .hasMessageContaining("whole history");
  }

  @Test
  void aRevokedAuthorsDocumentIsNotShownUntilItsRemovalSaysWhatStands() {
    takeNewest();
    Core admin = core(quay.admin);
    admin.with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
    ben.run(() -> ben.revocations().queue(admin.revocations().list().entries()));
    assertThatThrownBy(() -> write(quay.ben, TODAY, "third")).hasMessageContaining("former member");
    assertThatThrownBy(document(quay.ben, TODAY)::read).hasMessageContaining("former member");
    assertThat(quay.ben.run().queries().warnings(space)).anyMatch(each -> each.contains(TODAY));

    quay.upToDate(quay.admin);
    takeNewest();
    write(quay.ben, TODAY, "third");
    assertThat(document(quay.ben, TODAY).warnings()).isEmpty();
  }
}
