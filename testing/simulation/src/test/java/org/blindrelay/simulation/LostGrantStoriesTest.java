package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first download breaks off before the device's own grant, and the host then loses that. */
class LostGrantStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 20 * MILLI);
  private final Core anna = core(quay.anna);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneFoundingRecordIsSavedByTheSync(boolean hostKeepsIt) {
    Hash space = leaveAnnaWithTheFirst(1, hostKeepsIt);

    quay.upToDate(quay.anna);

    assertThat(anna.status().unackedItems()).isZero();
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(Quay.isMember(quay.anna, space)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workThatItMayNotUploadKeepsItFromBeingUpToDateUntilTheGrantIsBack(
      boolean hostKeepsFounding) {
    leaveAnnaWithTheFirst(2, hostKeepsFounding);

    SyncResult refused = quay.sync(quay.anna);

    assertThat(refused.currentAsOf()).isNull();
    assertThat(refused.problems()).singleElement().asString().contains("not a member");
    assertThat(anna.status().unackedChanges()).isOne();
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(anna.status().unackedItems()).isZero();
  }

  /** The space's items are its founding record, an edit and Anna's grant. */
  private Hash leaveAnnaWithTheFirst(int items, boolean hostKeepsFounding) {
    Runnable beforeFounding = quay.backUp();
    Hash space = quay.found();
    saveEverywhere();
    Runnable restore = hostKeepsFounding ? quay.backUp() : beforeFounding;
    quay.edit(quay.admin, space, 1);
    saveEverywhere();
    quay.grant(space, quay.anna);
    saveEverywhere();
    quay.loses =
        (from, frame) ->
            frame.getRead().getAsksList().stream()
                .anyMatch(ask -> ask.getSpace().equals(Wire.bytes(space)));
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    quay.loses = (from, frame) -> false;
    for (int position = 1; position <= items; position++) {
      Verified streamed =
          anna.verifiedStore()
              .verifier()
              .verify(core(quay.admin).verifiedStore().item(space, position));
      anna.run(() -> anna.verifiedStore().add(streamed, new Batch()));
    }
    restore.run();
    return space;
  }

  private void saveEverywhere() {
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
  }
}
