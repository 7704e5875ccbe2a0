package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Program;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two subscribed devices, each with a second link. All times are simulated. */
class StandbyStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 2 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);

  @BeforeEach
  void subscribe() {
    quay.world.tablets.forEach(quay::upToDate);
    for (Tablet tablet : List.of(quay.anna, quay.ben)) {
      Uplink.subscribe(tablet.run());
      quay.upToDate(tablet);
    }
    quay.scheduler.sleep(2 * SECOND);
  }

  private long items(Tablet tablet) {
    return core(tablet).verifiedStore().store().space(space).end().position();
  }

  /** From the start of Anna's sync until her edit is in Ben's store. */
  private long delayOfAnEdit() {
    quay.edit(quay.anna, space, 1);
    List<SyncResult> results = new ArrayList<>();
    long start = quay.scheduler.now();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    assertThat(quay.scheduler.await(10 * SECOND, () -> items(quay.ben) == items(quay.anna)))
        .isTrue();
    long delay = quay.scheduler.now() - start;
    quay.scheduler.await(10 * SECOND, () -> !results.isEmpty());
    assertThat(results).singleElement().matches(SyncResult::upToDate);
    assertThat(results.get(0).changesSent()).isEqualTo(1);
    return delay;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noFrozenServerHoldsUpAnEditForLong(int frozen) {
    quay.world.servers.get(frozen).program().pauseUntil(quay.scheduler.now() + 20 * SECOND);
    for (int edit = 0; edit < 10; edit++) {
      assertThat(delayOfAnEdit()).isLessThan(200 * MILLI);
      quay.scheduler.sleep(SECOND);
    }
  }

  @Test
  void aDeviceWhoseGatewaysAreAllSlowStopsSwappingAndFinishes() {
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from.other())) {
            quay.scheduler.after(400 * MILLI, () -> from.transmit(frame));
            return true;
          }
          return false;
        };
    for (int edit = 0; edit < 10; edit++) {
      delayOfAnEdit();
    }
  }

  @Test
  void withNoFaultEachEditIsPushedOnce() {
    int[] pushes = {0};
    quay.loses =
        (from, frame) ->
            !frame.getPush().getItem().isEmpty()
                && sends(quay.ben, from.other())
                && ++pushes[0] < 0;
    for (int edit = 0; edit < 10; edit++) {
      delayOfAnEdit();
      quay.scheduler.sleep(SECOND);
    }
    assertThat(pushes[0]).isEqualTo(10);
  }

  @Test
  void aFirstLinkThatLosesItsPushesIsFoundOutThoughNoNodeIsSilent() {
    quay.loses =
        (from, frame) -> !frame.getPush().getItem().isEmpty() && sends(quay.ben, from.other());
    assertThat(delayOfAnEdit()).isLessThan(SECOND);
  }

  @Test
  void aMeteredSubscriberIsPushedEachEditOnce() {
    core(quay.ben).following().coverage().setMetered(true);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(SECOND);
    int[] pushes = {0};
    quay.loses =
        (from, frame) -> frame.hasPush() && sends(quay.ben, from.other()) && ++pushes[0] < 0;
    delayOfAnEdit();
    quay.scheduler.sleep(SECOND);
    assertThat(pushes[0]).isEqualTo(1);
  }

  @Test
  void aMeteredSubscriberSoonLeavesAFrozenGateway() {
    core(quay.ben).following().coverage().setMetered(true);
    quay.upToDate(quay.ben);
    Program[] gateway = {null};
    quay.loses =
        (from, frame) -> {
          gateway[0] = sends(quay.ben, from) ? from.other().program() : gateway[0];
          return false;
        };
    quay.scheduler.sleep(900 * SECOND);
    quay.upToDate(quay.ben);
    gateway[0].pauseUntil(quay.scheduler.now() + 200 * SECOND);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);

    assertThat(quay.scheduler.await(25 * SECOND, () -> items(quay.ben) == items(quay.anna)))
        .isTrue();
  }

  @Test
  void aQuietSubscriberKeepsBothLinksAndDialsNoMore() {
    int[] hellos = {0};
    quay.loses = (from, frame) -> frame.hasHello() && sends(quay.ben, from) && ++hellos[0] < 0;
    quay.scheduler.sleep(300 * SECOND);
    assertThat(hellos[0]).isZero();

    for (Server server : quay.world.servers) {
      server.program().pauseUntil(quay.scheduler.now() + 2 * SECOND);
      assertThat(delayOfAnEdit()).isLessThan(400 * MILLI);
      quay.scheduler.sleep(5 * SECOND);
    }
  }
}
