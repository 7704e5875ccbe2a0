package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import org.blindrelay.client.internal.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Test;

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

  private static void rewindCursors(Core device, Hash space) {
    SpaceStore stored = device.holdings().store().space(space);
    device.run(
        () -> device.map().nodes().forEach(node -> stored.saveCursor(node.key(), Cursor.START)));
  }
}
