package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.SyncObserver;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a subscriber makes what is pushed to it durable, and says so. */
class PushStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 2 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Long> toldAt = new ArrayList<>();

  @BeforeEach
  void subscribe() {
    quay.world.tablets.forEach(quay::upToDate);
    SyncObserver observer =
        new SyncObserver() {
          @Override
          public void stored(Item item) {
            toldAt.add(quay.scheduler.now());
          }
        };
    Uplink.subscribe(quay.ben.run(), observer, () -> {});
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(2 * SECOND);
  }

  private void send(int changes) {
    for (int i = 0; i < changes; i++) {
      Writer.editOnce(quay.anna.run(), new Edits.Place(space, "report"));
    }
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(20 * MILLI);
  }

  @Test
  void backlogsShareACommitWithinHalfASecond() {
    send(2);
    send(2);
    assertThat(toldAt).isEmpty();
    quay.scheduler.sleep(500 * MILLI);
    assertThat(toldAt).hasSize(2).containsOnly(toldAt.get(0));
  }

  @Test
  void aSingleChangeWaitsForNothingAndTakesABacklogAlong() {
    send(2);
    send(1);
    assertThat(toldAt).hasSize(2);
  }
}
