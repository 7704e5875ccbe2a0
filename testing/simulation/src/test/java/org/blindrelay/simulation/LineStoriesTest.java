package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;

/** Devices that wait in a gateway's line. Times are simulated. */
class LineStoriesTest {
  private static final int SURE_PLACES = 2;

  @Test
  void aGatewayWhoseSyncsStandStillHoldsUpOnlyThoseInItsSurePlaces() {
    Quay quay = new Quay(HONEST, 45, 10 * MILLI);
    quay.world.tablets.forEach(quay::upToDate);
    String slow = Server.host(0);
    Set<String> callers = new HashSet<>();
    quay.loses =
        (from, frame) -> {
          if (frame.getHello().hasDeviceCredential()
              && from.other().program().host().equals(slow)) {
            callers.add(from.program().host());
          }
          return frame.hasRead() && from.program().host().equals(slow);
        };
    List<Tablet> late = new ArrayList<>(quay.world.tablets);
    for (Tablet tablet : quay.world.tablets) {
      long start = quay.scheduler.now();
      Uplink.sync(
          tablet.run(),
          SyncOptions.defaults(),
          result -> {
            if (result.upToDate() && quay.scheduler.now() - start < SECOND) {
              late.remove(tablet);
            }
          });
      quay.scheduler.sleep(40 * MILLI);
    }
    quay.scheduler.sleep(SECOND);
    assertThat(callers).hasSizeGreaterThan(SURE_PLACES);
    assertThat(late).hasSizeLessThanOrEqualTo(SURE_PLACES);
  }

  @Test
  void fewDevicesMoveWhileAllLinesAreLong() {
    Quay quay = new Quay(HONEST, 500, 10 * MILLI);
    quay.world.tablets.forEach(quay::upToDate);
    for (int node = 0; node < quay.world.servers.size(); node++) {
      quay.world.network.place(Server.host(node), 60 * MILLI);
    }
    List<Frame> moves = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (frame.getRefusal().getReason() == Refusal.Reason.GO_ELSEWHERE) {
            moves.add(frame);
          }
          return false;
        };
    List<Tablet> waiting = new ArrayList<>(quay.world.tablets);
    for (Tablet tablet : quay.world.tablets) {
      Uplink.sync(
          tablet.run(),
          SyncOptions.defaults(),
          result -> waiting.removeIf(each -> each.equals(tablet) && result.upToDate()));
    }
    long start = quay.scheduler.now();
    quay.scheduler.await(30 * SECOND, waiting::isEmpty);
    assertThat(waiting).isEmpty();
    assertThat(quay.scheduler.now() - start).isGreaterThan(SECOND);
    assertThat(moves).hasSizeLessThan(quay.world.tablets.size() / 5);
  }
}
