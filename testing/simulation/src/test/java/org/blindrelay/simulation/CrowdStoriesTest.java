package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.sync.background.Background;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** Anna stays online while the gateways hear of long lines at each other. Times are simulated. */
class CrowdStoriesTest {
  private final Quay quay = new Quay(HONEST, 9, 60 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Frame> fromAnna = new ArrayList<>();
  private UnaryOperator<Frame> release = frame -> frame;
  private boolean isCrowded = true;
  private boolean wasPutOff;
  private boolean heardOfLoss;
  private String gatewayOfAnna = "";

  private BackgroundRun goOnline(boolean isPutOff) {
    quay.world.tablets.forEach(quay::upToDate);
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.anna, from)) {
            fromAnna.add(frame);
            gatewayOfAnna = from.other().program().host();
          } else if (frame.getPulse().getUnreachableCount() > 0) {
            heardOfLoss |= Quay.sends(quay.anna, from.other());
          }
          wasPutOff |= frame.getPulse().getCrowded();
          return false;
        };
    quay.alters =
        frame ->
            release.apply(
                isCrowded && frame.getSession() != 0 && !frame.getDevice().isEmpty()
                    ? frame.toBuilder().setLineMs(60_000).build()
                    : frame);
    pass(SECOND);
    BackgroundRun online =
        BackgroundRun.start(quay.anna.run(), Duration.ofSeconds(1), Duration.ofMinutes(5));
    pass(2 * SECOND);
    assertThat(online.status().asOf()).isNotNull();
    assertThat(wasPutOff).isEqualTo(isPutOff);
    fromAnna.clear();
    return online;
  }

  /** Gateways hear of each other's lines only with requests, so each of them gets some. */
  private void pass(long time) {
    long until = quay.scheduler.now() + time;
    while (quay.scheduler.now() < until) {
      for (Tablet other : quay.world.tablets.subList(3, quay.world.tablets.size())) {
        Uplink.sync(other.run(), SyncOptions.defaults(), result -> {});
      }
      quay.scheduler.sleep(SECOND);
    }
  }

  private void benSaves(int changes) {
    for (int i = 0; i < changes; i++) {
      Writer.editOnce(quay.ben.run(), new Edits.Place(space, "report"));
    }
    quay.upToDate(quay.ben);
  }

  @Test
  void aFollowerCostsNothingUntilTheCrowdHasGoneAndThenCatchesUp() {
    BackgroundRun online = goOnline(true);
    long before = online.changesReceived();
    benSaves(5);
    pass(60 * SECOND);
    assertThat(fromAnna).isEmpty();
    assertThat(online.changesReceived()).isEqualTo(before);
    assertThat(online.status().state()).isEqualTo(Background.State.UP_TO_DATE);

    isCrowded = false;
    pass(4 * SECOND);
    assertThat(online.changesReceived()).isGreaterThanOrEqualTo(before + 5);
    assertThat(online.isAtRest()).isTrue();
    assertThat(fromAnna).anyMatch(frame -> frame.getHello().getStandby());
    assertBacklogIsPushed(online);
  }

  private void assertBacklogIsPushed(BackgroundRun online) {
    long before = online.changesReceived();
    benSaves(5);
    assertThat(quay.scheduler.await(SECOND, () -> online.changesReceived() >= before + 5)).isTrue();
  }

  @Test
  void editsAndRemovalsStillTravelAtOnce() {
    BackgroundRun online = goOnline(true);
    Writer.editOnce(quay.anna.run(), new Edits.Place(space, "report"));
    assertThat(quay.scheduler.await(300 * MILLI, () -> online.changesSent() > 0)).isTrue();

    quay.upToDate(quay.ben);
    long before = online.changesReceived();
    benSaves(1);
    assertThat(quay.scheduler.await(300 * MILLI, () -> online.changesReceived() > before)).isTrue();

    Quay.core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
    assertThat(quay.scheduler.await(SECOND, () -> !Quay.isMember(quay.anna, space))).isTrue();
  }

  @Test
  void aLostReplicaStartsNoSyncUntilTheCrowdHasGone() {
    BackgroundRun online = goOnline(true);
    for (Server server : quay.world.servers) {
      if (!Server.host(server.node()).equals(gatewayOfAnna)) {
        server.restartNow();
        quay.awaitVoting();
      }
    }
    long before = online.changesReceived();
    benSaves(5);
    pass(15 * SECOND);
    assertThat(heardOfLoss).isTrue();
    assertThat(fromAnna).isEmpty();

    isCrowded = false;
    pass(4 * SECOND);
    assertThat(online.changesReceived()).isGreaterThanOrEqualTo(before + 5);
    assertBacklogIsPushed(online);
  }

  @Test
  void aCrowdThatNeverGoesDelaysABacklogByMinutesAtMost() {
    BackgroundRun online = goOnline(true);
    long before = online.changesReceived();
    benSaves(5);
    pass(305 * SECOND);
    assertThat(online.changesReceived()).isGreaterThanOrEqualTo(before + 5);
  }

  @Test
  void aDeviceOfAnEarlierReleaseIsServedAsBefore() {
    release =
        frame ->
            frame.hasHello()
                ? frame.toBuilder()
                    .setHello(frame.getHello().toBuilder().clearStaysOnline())
                    .build()
                : frame;
    assertBacklogIsPushed(goOnline(false));
  }
}
