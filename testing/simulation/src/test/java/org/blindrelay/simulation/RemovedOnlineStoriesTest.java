package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.SyncObserver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Anna is removed while she is online (rudder-5). */
class RemovedOnlineStoriesTest {
  /** Whether she took herself for a member, at each ack of her work. */
  private final List<Boolean> acks = new ArrayList<>();

  private Quay quay;
  private Hash space;

  private void goOnline(long seed) {
    quay = new Quay(seed, new Scenario(Scenario.Host.HONEST, 3, 8, 1, 3, 0, 0, 0), 40 * MILLI);
    space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    SyncObserver observer =
        new SyncObserver() {
          @Override
          public void acked(Item item) {
            acks.add(core(quay.anna).following().isMember(space));
          }
        };
    Uplink.subscribe(quay.anna.run(), observer, () -> {});
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(2 * SECOND);
    acks.clear();
  }

  private void remove() {
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
  }

  @Test
  void sheHearsOfItAtOnce() {
    goOnline(1);
    remove();
    quay.scheduler.sleep(SECOND);
    assertThat(Quay.isMember(quay.anna, space)).isFalse();
  }

  /** A replica may be down, and her edit goes up by itself or in a whole sync. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void withEveryPushLostNoEditOfHersIsAckedBeforeSheKnows(long seed) {
    goOnline(seed);
    quay.loses = (from, frame) -> frame.hasPush();
    remove();
    if (seed % 3 == 0) {
      quay.scheduler.pick(quay.world.servers).kill(quay.scheduler.now() + 3 * SECOND);
    }
    Document report = Reader.open(quay.anna.run(), new Edits.Place(space, "log"));
    report.put("{\"wind\": 4}");
    if (seed % 2 == 0) {
      quay.anna.run().subscription.edited();
    } else {
      quay.upToDate(quay.anna);
    }

    assertThat(quay.scheduler.await(10 * SECOND, () -> !acks.isEmpty())).isTrue();
    assertThat(acks).containsOnly(false);
    assertThat(report.status()).isEqualTo(DocumentStatus.HELD);
  }
}
