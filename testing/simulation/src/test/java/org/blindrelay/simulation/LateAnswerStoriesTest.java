package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

/** A complete sync waits a little for the third replica, to move its cursor there. */
class LateAnswerStoriesTest {
  private final Quay quay = new Quay(HONEST);
  private final Hash space = quay.found(quay.anna, quay.ben);

  @Test
  void anAnswerThatComesAfterCompletionAddsNothingToTheStore() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben); // An upload lasts long enough to leave a cursor at all three.
    quay.upToDate(quay.anna);
    Deque<Runnable> annasUpload = new ArrayDeque<>();
    quay.loses =
        (from, frame) ->
            frame.getPut().getItemsCount() > 0
                && sends(quay.anna, from)
                && annasUpload.add(() -> from.transmit(frame));
    quay.edit(quay.anna, space, 1);
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    assertThat(quay.scheduler.await(2 * SECOND, () -> !annasUpload.isEmpty())).isTrue();

    // One replica gets Ben's last read only after Anna's edit, which the other two did not list.
    quay.loses =
        (from, frame) -> {
          if (annasUpload.isEmpty() || frame.getRead().getLeaseMs() == 0 || sends(quay.ben, from)) {
            return false;
          }
          annasUpload.remove().run();
          quay.scheduler.after(150 * MILLI, () -> from.transmit(frame));
          return true;
        };
    quay.edit(quay.ben, space, 66);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isZero();

    assertThat(annasUpload).isEmpty();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }
}
