package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Disk;
import org.junit.jupiter.api.Test;

/** A wiped server copies its partition from its peers. Times are simulated. */
class RebuildStoriesTest {
  @Test
  void copyingGivesWayWhileDevicesAskThoughTheServerCannotYetServeThem() {
    long alone = copyingTime(false);
    assertThat(copyingTime(true)).isBetween(alone * 3 / 2, 5 * alone);
  }

  private static long copyingTime(boolean withDevices) {
    Quay quay = new Quay(HONEST, 3, 10 * MILLI);
    Hash busy = quay.found(quay.anna);
    List<ByteString> history = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      Hash space = quay.found();
      Quay.inOrder(quay.admin, space)
          .forEach(item -> history.add(ByteString.copyFrom(item.encoded())));
    }
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
    if (withDevices) {
      keepEditing(quay, busy);
    }

    Disk empty = new Disk(quay.scheduler, MILLI, quay.world.ledger::originals);
    empty.slowWrites(10 * MILLI);
    long start = quay.scheduler.now();
    quay.world.servers.get(0).replaceDisk(empty, start);
    assertThat(quay.scheduler.await(60 * SECOND, () -> empty.everFsynced().containsAll(history)))
        .isTrue();
    return quay.scheduler.now() - start;
  }

  private static void keepEditing(Quay quay, Hash space) {
    quay.edit(quay.anna, space, 1);
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> keepEditing(quay, space));
  }
}
