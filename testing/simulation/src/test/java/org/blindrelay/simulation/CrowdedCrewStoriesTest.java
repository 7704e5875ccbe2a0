package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crew whose wait is set by its own network, or by one slow flow. All times are simulated. */
@Tag("slow")
class CrowdedCrewStoriesTest {
  private static final int PHOTO_BYTES = 200_000;
  private static final int PHOTOS_ASHORE = 10;
  private static final int LOCAL_KBIT = 20_000;
  private static final long QUEUE = 200 * MILLI;

  /** The first of the crew carries. */
  private static final class Ship {
    final Quay quay;
    final List<Tablet> crew;
    final Tablet first;
    final List<Tablet> riders;
    final Hash space;
    final Line up;
    final Line down;
    final Line local;
    final List<Frame> leavings = new ArrayList<>();
    private final Map<Tablet, SyncResult> results = new HashMap<>();

    Ship(int size, long roundTrip, int upKbit, int downKbit) {
      quay = new Quay(HONEST, size + 1, roundTrip);
      crew = quay.world.tablets.subList(1, size + 1);
      first = crew.get(0);
      riders = crew.subList(1, size);
      space = quay.found(crew.toArray(Tablet[]::new));
      quay.world.tablets.forEach(quay::upToDate);
      up = new Line(quay.scheduler, upKbit, QUEUE);
      down = new Line(quay.scheduler, downKbit, QUEUE);
      local = new Line(quay.scheduler, LOCAL_KBIT, QUEUE);
      quay.world.network.limitLocalNetwork(local);
      crew.forEach(tablet -> quay.throttle(tablet, up, down));
      crew.forEach(tablet -> quay.edit(tablet, space, 5));
      quay.world.network.tap(
          (from, frame) -> {
            if (frame.getCrew().hasLeaving()) {
              leavings.add(frame);
            }
            return List.of(frame);
          });
    }

    void putPhotosAshore() {
      for (int i = 0; i < PHOTOS_ASHORE; i++) {
        Reader.open(quay.admin.run(), new Edits.Place(space, "log"))
            .attach("photo" + i, quay.scheduler.bytes(PHOTO_BYTES));
      }
      quay.upToDate(quay.admin);
    }

    void writeMuchText() {
      for (int page = 0; page < 8; page++) {
        Reader.open(first.run(), new Edits.Place(space, "log"))
            .put(
                "{\"page%d\": \"%s\"}"
                    .formatted(
                        page, Base64.getEncoder().encodeToString(quay.scheduler.bytes(60_000))));
        quay.edit(first, space, 1);
      }
    }

    void connect() {
      crew.forEach(Tablet::joinCrew);
      quay.scheduler.sleep(6 * SECOND);
      for (Tablet tablet : crew) {
        Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> results.put(tablet, result));
        quay.scheduler.sleep(tablet.equals(first) ? 100 * MILLI : MILLI);
      }
    }

    long awaitUpToDate(List<Tablet> tablets) {
      long start = quay.scheduler.now();
      quay.scheduler.await(900 * SECOND, () -> results.keySet().containsAll(tablets));
      assertThat(tablets.stream().map(results::get)).allMatch(SyncResult::upToDate);
      assertThat(tablets.stream().map(results::get)).allMatch(one -> one.leftOut().isEmpty());
      return quay.scheduler.now() - start;
    }

    boolean isAboard(Socket end) {
      return crew.stream().anyMatch(tablet -> Quay.sends(tablet, end));
    }

    /** How long the ship's network alone takes to give each rider the photos from ashore. */
    long localFloor() {
      return 8000L * riders.size() * PHOTOS_ASHORE * PHOTO_BYTES / LOCAL_KBIT;
    }
  }

  /** The flow to one rider stalls, as it does after lost packets. */
  @Test
  void aCarrierIsNotBlamedForAFullNetwork() {
    Ship ship = new Ship(12, 600 * MILLI, 5000, 20_000);
    ship.putPhotosAshore();
    ship.connect();
    ship.quay.scheduler.await(60 * SECOND, () -> ship.local.queuedMicros() > QUEUE * 9 / 10);
    ship.quay.scheduler.sleep(SECOND);
    ship.quay.world.network.socketsOf(ship.first.run().program).stream()
        .filter(socket -> Quay.sends(ship.riders.get(5), socket.other()))
        .forEach(socket -> socket.backOffUntil(ship.quay.scheduler.now() + 3 * SECOND));
    ship.awaitUpToDate(ship.crew);

    assertThat(ship.leavings).isEmpty();
    assertThat(ship.down.carriedBytes()).isLessThan(PHOTOS_ASHORE * PHOTO_BYTES * 5 / 4);
  }

  @Test
  void ridersUseAnIdleLinkBesideAFullNetwork() {
    Ship ship = new Ship(12, 60 * MILLI, 10_000, 2 * LOCAL_KBIT);
    ship.putPhotosAshore();
    ship.connect();

    assertThat(ship.awaitUpToDate(ship.crew)).isLessThan(ship.localFloor() * 3 / 4);
    assertThat(ship.leavings).isEmpty();
  }

  @Test
  void butNotAMeteredOne() {
    Ship ship = new Ship(12, 60 * MILLI, 10_000, 2 * LOCAL_KBIT);
    ship.putPhotosAshore();
    ship.riders.forEach(rider -> core(rider).following().coverage().setMetered(true));
    ship.connect();
    ship.awaitUpToDate(ship.crew);

    assertThat(ship.down.carriedBytes()).isLessThan(PHOTOS_ASHORE * PHOTO_BYTES * 5 / 4);
  }

  enum Replica {
    IS_SILENT,
    REFUSES,
    LACKS_ALL,
    ALTERS_BODIES,
    SENDS_WHAT_WAS_NOT_ASKED_FOR
  }

  @ParameterizedTest
  @EnumSource
  void whatTheClusterDoesNotGiveARiderComesFromItsCarrier(Replica replica) {
    Ship ship = new Ship(12, 60 * MILLI, 10_000, 2 * LOCAL_KBIT);
    ship.putPhotosAshore();
    List<Frame> spoilt = new ArrayList<>();
    ship.quay.world.network.tap(
        (from, frame) -> {
          boolean isForRider = ship.riders.stream().anyMatch(one -> Quay.sends(one, from.other()));
          return frame.hasObjects() && isForRider && !ship.isAboard(from) && spoilt.add(frame)
              ? spoil(replica, frame)
              : List.of(frame);
        });
    ship.connect();

    assertThat(ship.awaitUpToDate(ship.crew)).isLessThan(ship.localFloor() + 3 * SECOND);
    assertThat(spoilt).isNotEmpty();
    assertThat(ship.leavings).isEmpty();
  }

  private static List<Frame> spoil(Replica replica, Frame frame) {
    Objects.Builder objects = Objects.newBuilder();
    for (Objects.Body body : frame.getObjects().getBodiesList()) {
      objects.addBodies(
          switch (replica) {
            case ALTERS_BODIES -> body.toBuilder().setEncoded(body.getEncoded().substring(1));
            case SENDS_WHAT_WAS_NOT_ASKED_FOR -> body.toBuilder().setIndex(-1 - body.getIndex());
            default -> body.toBuilder().clearEncoded();
          });
    }
    Refusal refusal = Wire.refusal(Refusal.Reason.NOT_READY, "it is starting").getRefusal();
    return switch (replica) {
      case IS_SILENT -> List.of();
      case REFUSES -> List.of(frame.toBuilder().setRefusal(refusal).build());
      default -> List.of(frame.toBuilder().setObjects(objects).build());
    };
  }

  /** The carrier's flow gets a tenth of the link, as one does that loses packets. */
  @Test
  void ridersSendTheirOwnPhotosWhileTheCarriersTextCannotFillTheLink() {
    Ship ship = new Ship(8, 600 * MILLI, 5000, 10_000);
    ship.quay.throttle(ship.first, new Line(ship.quay.scheduler, 500, QUEUE), ship.down);
    ship.writeMuchText();
    ship.riders.forEach(rider -> ship.quay.attach(rider, ship.space, PHOTO_BYTES));
    ship.connect();

    long photosAtItsRate = 8000L * ship.riders.size() * PHOTO_BYTES / 500;
    assertThat(ship.awaitUpToDate(ship.crew)).isLessThan(photosAtItsRate);
    assertThat(ship.leavings).isEmpty();
  }

  @Test
  void butLeaveThemToACarrierThatKeepsItFull() {
    Ship ship = new Ship(6, 700 * MILLI, 500, 2000);
    Line up = new Line(ship.quay.scheduler, 500, 700 * MILLI);
    ship.crew.forEach(tablet -> ship.quay.throttle(tablet, up, ship.down));
    ship.crew.forEach(tablet -> ship.quay.attach(tablet, ship.space, PHOTO_BYTES));
    ship.writeMuchText();
    List<Frame> puts = new ArrayList<>();
    ship.quay.loses =
        (from, frame) ->
            frame.hasPut()
                && !Quay.sends(ship.first, from)
                && ship.isAboard(from)
                && !puts.add(frame);
    ship.connect();
    ship.awaitUpToDate(ship.crew);

    assertThat(puts).isEmpty();
  }

  /** Its flow backs off after the queue has overflowed, and it has nothing to say meanwhile. */
  @Test
  void aCarrierOnAThinLinkMayStallForSeveralQueues() {
    Ship ship = new Ship(4, 700 * MILLI, 500, 2000);
    Line bloated = new Line(ship.quay.scheduler, 100, 900 * MILLI);
    ship.crew.forEach(tablet -> ship.quay.throttle(tablet, bloated, ship.down));
    ship.quay.attach(ship.first, ship.space, 2 * PHOTO_BYTES);
    ship.connect();
    ship.quay.scheduler.sleep(15 * SECOND);
    ship.quay.world.network.socketsOf(ship.first.run().program).stream()
        .filter(socket -> ship.quay.world.tabletOf(socket.other().program()) == null)
        .forEach(socket -> socket.other().backOffUntil(ship.quay.scheduler.now() + 7 * SECOND));
    ship.awaitUpToDate(ship.crew);

    assertThat(ship.leavings).isEmpty();
  }

  // gasket-1: the handshake takes less than later round trips, from the first on or after a time.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStalledCarrierIsLeftThoughRoundTripsAreLongerThanTheHandshakeShowed(boolean atOnce) {
    Ship ship = new Ship(4, 200 * MILLI, 5000, 10_000);
    ship.quay.loses =
        (from, frame) -> {
          boolean isToGateway =
              ship.isAboard(from) && ship.quay.world.tabletOf(from.other().program()) == null;
          if (isToGateway && (atOnce || frame.getRequest() > 1)) {
            ship.quay.world.network.place(from.program().host(), 300 * MILLI);
          }
          return isToGateway && Quay.sends(ship.first, from);
        };
    if (atOnce) {
      ship.quay.world.network.tap(
          new LyingCarrier(ship.quay.world, ship.first, () -> LyingCarrier.Lie.FEIGNS_WORK));
    }
    ship.connect();
    long start = ship.quay.scheduler.now();
    ship.quay.scheduler.await(60 * SECOND, () -> !ship.leavings.isEmpty());

    assertThat(ship.quay.scheduler.now() - start).isLessThan(9 * SECOND);
    ship.awaitUpToDate(ship.riders);
  }
}
