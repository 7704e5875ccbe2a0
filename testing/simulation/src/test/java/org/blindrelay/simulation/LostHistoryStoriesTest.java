package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncProblem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostHistoryStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL);

  /** Each refusal names only the bundle just before those sent, so a round would find but one. */
  @Test
  void aLongLossThatNoCursorShowsIsMendedInOneSyncThatHasNewWork() {
    Hash space = quay.found(quay.anna, quay.ben);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
    Runnable restore = quay.backUp();
    quay.upToDate(quay.anna);
    quay.edit(quay.anna, space, 100);
    quay.upToDate(quay.anna);
    restore.run();
    rewindCursors(Quay.core(quay.anna), space);
    quay.edit(quay.anna, space, 1);

    assertThat(quay.upToDate(quay.anna).losses()).hasSize(100);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isGreaterThanOrEqualTo(101);
  }

  /** Once the items are back on the replicas, nothing shows that they were ever gone. */
  @Test
  void aLossIsReportedThoughTheLinkDropsAsTheItemsGoUpAgain() {
    Hash space = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, space, 3);
    quay.loses = (from, frame) -> frame.hasRead() && Quay.sends(quay.anna, from);
    assertThat(quay.sync(quay.anna).changesSent()).isEqualTo(3);
    restore.run();
    boolean[] dropped = {false};
    quay.loses =
        (from, frame) -> {
          if (dropped[0] || !frame.hasReceipt() || !Quay.sends(quay.anna, from.other())) {
            return false;
          }
          dropped[0] = true;
          from.abort();
          return true;
        };

    SyncResult result = quay.upToDate(quay.anna);

    assertThat(dropped[0]).isTrue();
    assertThat(result.losses()).hasSize(3);
    assertThat(result.warnings()).isNotEmpty();
  }

  @Test
  void anAccessOnlySyncPutsBackARemovalThatTheHostLost() {
    Hash space = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.ben).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    Runnable restore = quay.backUp();
    Quay.core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);
    SyncOptions accessOnly = SyncOptions.defaults().withAccessOnly(true);
    assertThat(quay.sync(quay.admin, accessOnly).problems()).isEmpty();
    restore.run();

    assertThat(quay.sync(quay.admin, accessOnly).losses()).isNotEmpty();
    quay.upToDate(quay.ben);
    assertThat(Quay.isMember(quay.ben, space)).isFalse();
  }

  /** She hands her work in before she hears of her removal, or in the sync that tells her. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedDevicePutsBackItsWorkThatTheHostLost(boolean savedBeforeRemoval) {
    Hash space = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, space, 3);
    if (savedBeforeRemoval) {
      quay.upToDate(quay.anna);
    }
    Quay.core(quay.admin).remove(space, quay.anna.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    restore.run();

    SyncResult result = quay.upToDate(quay.anna);
    assertThat(result.warnings()).isNotEmpty();
    assertThat(result.losses()).hasSize(3);
    assertThat(result.changesSent()).isEqualTo(3);
  }

  /** As when the partitions of a grant and of its notice are restored to different ages. */
  @Test
  void aGranterSendsItsNoticesAgainAtItsFirstSyncAfterARestore() {
    Hash space = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
    quay.eraseFromHost(Notice.inboxOf(quay.anna.id));
    Runnable restore = quay.backUp();
    quay.edit(quay.admin, space, 1);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
    restore.run();

    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(Quay.isMember(quay.anna, space)).isTrue();
  }

  @Test
  void aRestoredClusterMakesLostNoticesAgainBeforeItAnswers() {
    Hash space = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
    quay.eraseFromHost(Notice.inboxOf(quay.anna.id));
    Runnable restore = quay.backUp();
    ClusterMap old = quay.world.map;
    long next = old.version() + 1;
    List<ClusterMap.Partition> placed = List.of(new ClusterMap.Partition(next, List.of(0, 1, 2)));
    List<ClusterMap.Node> nodes =
        old.nodes().stream().map(one -> one.stamped(one.state(), next)).toList();
    quay.world.decided(new ClusterMap(old.cluster(), next, nodes, placed, old.seeds(), next));
    quay.world.servers.forEach(Server::configure);
    restore.run();

    quay.upToDate(quay.anna);

    assertThat(Quay.isMember(quay.anna, space)).isTrue();
  }

  @Test
  void aHostThatAcksWhatItWillNotListIsReported() {
    Hash space = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.edit(quay.anna, space, 1);
    Liar liar = new Liar(quay.world, true);
    quay.loses =
        (from, frame) -> {
          boolean dropped = frame.hasPut() && Quay.sends(quay.anna, from);
          if (dropped) {
            liar.pretendToStore(from.other(), frame);
          }
          return dropped;
        };

    SyncResult result = quay.sync(quay.anna);

    assertThat(result.problems()).singleElement().asString().contains("withholds");
    assertThat(result.causes()).map(SyncProblem::kind).contains(SyncProblem.Kind.WITHHELD);
  }

  /** Format 1 kept no record of what a cursor had passed. */
  @Test
  void bareCursorsCostOneComparisonAndNoUpload() {
    Hash space = quay.found(quay.anna);
    quay.edit(quay.admin, space, 200);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    quay.upToDate(quay.anna);
    Core anna = Quay.core(quay.anna);
    SpaceStore stored = anna.verifiedStore().store().space(space);
    anna.run(
        () ->
            anna.map().nodes().stream()
                .filter(node -> stored.cursor(node.key()) != null)
                .forEach(node -> stored.saveCursor(node.key(), stored.cursor(node.key()))));

    SyncResult result = quay.upToDate(quay.anna);

    assertThat(result.warnings()).isEmpty();
    assertThat(result.bytesSent() + result.bytesReceived()).isLessThan(6000);
  }

  private static void rewindCursors(Core device, Hash space) {
    SpaceStore stored = device.verifiedStore().store().space(space);
    device.run(
        () -> device.map().nodes().forEach(node -> stored.saveCursor(node.key(), Cursor.START)));
  }
}
