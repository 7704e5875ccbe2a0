package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.background.Background;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** A crowd fills every gateway's line while Anna edits. Times are simulated. */
class EditsInLineStoriesTest {
  private static final int CROWD = 30;

  private final Quay quay = new Quay(HONEST, CROWD, 60 * MILLI);
  private final Hash space = quay.found(quay.anna);
  private final List<Frame> putsOfAnna = new ArrayList<>();

  /** For 20 s, no read gets to another node, so syncs keep their places. */
  private void bringCrowd() {
    long until = quay.scheduler.now() + 20 * SECOND;
    quay.loses =
        (from, frame) -> {
          if (frame.hasPut() && frame.getDevice().equals(Wire.bytes(quay.anna.id))) {
            putsOfAnna.add(frame);
          }
          return frame.hasRead() && frame.getSession() != 0 && quay.scheduler.now() < until;
        };
    for (Tablet tablet : quay.world.tablets.subList(2, CROWD)) {
      Uplink.sync(tablet.run(), SyncOptions.defaults().withoutLeases(), result -> {});
      quay.scheduler.sleep(40 * MILLI);
    }
  }

  private BackgroundRun goOnline() {
    return BackgroundRun.start(quay.anna.run(), Duration.ofSeconds(1), Duration.ofMinutes(5));
  }

  private void edit() {
    Writer.editOnce(quay.anna.run(), new Edits.Place(space, "report"));
  }

  private void assertSavedSoon(BackgroundRun online, long changes) {
    assertThat(quay.scheduler.await(700 * MILLI, () -> online.changesSent() >= changes)).isTrue();
  }

  @Test
  void editsAreSavedWhileTheirDeviceWaitsForItsFirstTurn() {
    quay.world.tablets.forEach(quay::upToDate);
    bringCrowd();
    edit();
    BackgroundRun online = goOnline();
    assertSavedSoon(online, 1);
    for (int i = 0; i < 12; i++) {
      quay.scheduler.sleep(200 * MILLI);
      long before = online.changesSent();
      edit();
      assertSavedSoon(online, before + 1);
    }
    assertThat(online.status().asOf()).isNull();

    assertThat(quay.scheduler.await(120 * SECOND, online::isAtRest)).isTrue();
    assertThat(online.status().asOf()).isNotNull();
  }

  @Test
  void anEditDoesNotWaitForASlowWholeSync() {
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun online = goOnline();
    assertThat(quay.scheduler.await(5 * SECOND, online::isAtRest)).isTrue();
    bringCrowd();
    online.setOnline(true);
    quay.scheduler.sleep(100 * MILLI);
    assertThat(online.status().state()).isEqualTo(Background.State.RENEWING);
    edit();
    assertSavedSoon(online, 1);
  }

  @Test
  void aFollowerWhoseUpkeepIsPutOffTakesItsTurnForAWholeSync() {
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun online = goOnline();
    assertThat(quay.scheduler.await(5 * SECOND, online::isAtRest)).isTrue();
    bringCrowd();
    quay.loses =
        quay.loses.and((from, frame) -> !frame.getDevice().equals(Wire.bytes(quay.anna.id)));
    quay.scheduler.sleep(2 * SECOND);
    online.setOnline(true); // Its gateway puts its upkeep off at this sync.
    quay.scheduler.sleep(500 * MILLI);
    assertThat(online.isAtRest()).isTrue();

    online.setOnline(true);
    quay.scheduler.sleep(500 * MILLI);
    assertThat(online.isAtRest()).isFalse();
    assertThat(quay.scheduler.await(120 * SECOND, online::isAtRest)).isTrue();
  }

  @Test
  void aBacklogWaitsItsTurn() {
    quay.world.tablets.forEach(quay::upToDate);
    bringCrowd();
    quay.edit(quay.anna, space, 200);
    BackgroundRun online = goOnline();
    quay.scheduler.sleep(SECOND);
    assertThat(putsOfAnna).isEmpty();

    assertThat(quay.scheduler.await(120 * SECOND, online::isAtRest)).isTrue();
    assertThat(putsOfAnna).isNotEmpty();
  }
}
