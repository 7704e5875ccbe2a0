package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.junit.jupiter.api.Test;

/** What a gateway and its devices spare each other when it has more to do than it can. */
class BusyGatewayStoriesTest {
  private static final int CROWD = 240;

  @Test
  void gatewaysThatFreezeAtEachRequestAreNotTakenForASlowLink() {
    Quay port = new Quay(HONEST, 3, 2 * MILLI);
    long until = port.scheduler.now() + 25 * SECOND;
    port.loses =
        (from, frame) -> {
          long now = port.scheduler.now();
          if (frame.hasRead() && Quay.sends(port.admin, from) && now < until) {
            port.world.servers.forEach(server -> server.program().pauseUntil(now + 4 * SECOND));
          }
          return false;
        };

    assertThat(port.syncPatiently(port.admin).problems()).isEmpty();
  }

  @Test
  void devicesInALongLineGetFewPulsesAndKeepTheirPlaces() {
    Quay quay = new Quay(HONEST, CROWD, 10 * MILLI);
    Map<Socket, List<Integer>> gaps = new HashMap<>();
    List<Long> forgottenMillis = new ArrayList<>();
    long start = quay.scheduler.now();
    quay.loses =
        (from, frame) -> {
          if (frame.hasHello()) {
            forgottenMillis.add(
                (quay.scheduler.now() - start) / MILLI - frame.getHello().getWaitedMs());
          }
          if (frame.getPulse().getNextMs() > 0) {
            gaps.computeIfAbsent(from, line -> new ArrayList<>()).add(frame.getPulse().getNextMs());
          }
          return frame.hasAnswer() && frame.getSession() != 0;
        };
    List<SyncResult> results = new ArrayList<>();
    quay.world.tablets.forEach(
        tablet -> Uplink.sync(tablet.run(), SyncOptions.defaults(), results::add));
    quay.scheduler.sleep(2990 * MILLI);

    assertThat(gaps.values())
        .allSatisfy(one -> assertThat(one).hasSizeLessThan(15).isSorted())
        .anyMatch(one -> one.get(one.size() - 1) > 600);
    assertThat(forgottenMillis)
        .as("each moves twice at most, and keeps its age")
        .hasSizeBetween(CROWD, 3 * CROWD)
        .allMatch(millis -> millis < 150);

    quay.loses = (from, frame) -> false;
    quay.scheduler.await(60 * SECOND, () -> results.size() == CROWD);
    assertThat(results).hasSize(CROWD).allMatch(SyncResult::upToDate);
  }

  @Test
  void aSyncWithNoTimeoutKeepsItsPlaceForMinutesButNotForEver() {
    Quay quay = new Quay(HONEST, 3, 10 * MILLI);
    keepInLine(quay, 200 * SECOND);
    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();

    keepInLine(quay, 3600 * SECOND);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    assertThat(quay.scheduler.await(1200 * SECOND, () -> !results.isEmpty())).isTrue();
    assertThat(results.get(0).upToDate()).isFalse();
  }

  @Test
  void aLookupWaitsItsTurn() {
    Quay quay = new Quay(HONEST, 3, 10 * MILLI);
    Hash space = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    keepInLine(quay, 100 * SECOND);
    Tablet.Run run = quay.anna.run();

    try (Lookups cluster =
        new Lookups(
            run.core,
            run.newSyncLoop(() -> {}),
            done -> quay.scheduler.await(200 * SECOND, done),
            quay.world.network.dialer(run.program),
            space,
            null)) {
      assertThat(cluster.locate(Locate.newBuilder().setSnapshots(true))).isNotNull();
    }
  }

  /** Holds back the replies to Anna, and has her gateway's pulses say that she is in line. */
  private static void keepInLine(Quay quay, long micros) {
    long until = quay.scheduler.now() + micros;
    quay.loses =
        (from, frame) -> {
          if (!sends(quay.anna, from.other()) || quay.scheduler.now() >= until) {
            return false;
          } else if (frame.hasPulse()) {
            from.transmit(
                frame.toBuilder().setPulse(frame.getPulse().toBuilder().setHolding(true)).build());
          } else {
            quay.scheduler.at(until, () -> from.transmit(frame));
          }
          return true;
        };
  }

  @Test
  void replicasThatAreOnlyFarApartHoldNoRefreshBack() {
    Quay quay = new Quay(HONEST, 40, 2 * MILLI);
    Hash space = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.world.servers.forEach(
        one -> quay.world.network.place(Server.host(one.node()), 15 * MILLI));
    quay.backUp().run(); // The new processes have never known a shorter way.
    for (Tablet tablet : quay.world.tablets.subList(2, 40)) {
      Uplink.subscribe(tablet.run());
      keepSyncing(tablet);
    }
    quay.scheduler.sleep(3 * SECOND);

    long start = quay.scheduler.now();
    quay.upToDate(quay.anna);
    assertThat(quay.scheduler.now() - start).isLessThan(SECOND);
  }

  private static void keepSyncing(Tablet tablet) {
    Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> keepSyncing(tablet));
  }

  @Test
  void bulkComesFromTheGatewayThoughItsOwnAnswerIsLast() {
    assertThat(sourcesOfBulk(50 * MILLI)).isNotEmpty().containsOnly(true);
  }

  @Test
  void bulkComesFromOtherReplicasIfTheGatewaysAnswerIsVeryLate() {
    assertThat(sourcesOfBulk(10 * SECOND)).isNotEmpty().containsOnly(false);
  }

  /** For each frame of bodies, whether it came from the gateway's own replica. */
  private static List<Boolean> sourcesOfBulk(long delay) {
    Quay quay = new Quay(HONEST, 3, 10 * MILLI);
    Hash space = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    Reader.open(quay.admin.run(), new Edits.Place(space, "report"))
        .attach(Writer.ATTACHMENT, quay.scheduler.bytes(200_000));
    quay.upToDate(quay.admin);

    List<Boolean> fromGateway = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (!sends(quay.anna, from.other()) || !(frame.hasObjects() || frame.hasAnswer())) {
            return false;
          }
          boolean own = isAt(quay, from, frame);
          Runnable pass =
              () -> {
                if (frame.hasObjects()) {
                  fromGateway.add(own);
                }
                from.transmit(frame);
              };
          quay.scheduler.after(own ? delay : 0, pass);
          return true;
        };
    quay.upToDate(quay.anna);
    return fromGateway;
  }

  private static boolean isAt(Quay quay, Socket socket, Frame frame) {
    return socket.program().equals(quay.world.servers.get(frame.getNode()).program());
  }
}
