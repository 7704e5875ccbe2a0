package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crew that holds the same work connects at once over one link. All times are simulated. */
class CrewStoriesTest {
  private static final int CREW = 6;
  private static final int PHOTO_BYTES = 200_000;
  private static final long DISTINCT_BYTES = 2L * CREW * PHOTO_BYTES;

  private Quay quay;
  private Hash space;
  private List<Tablet> crew;
  private Line up;
  private final List<SyncResult> results = new ArrayList<>();

  /** Each takes a photo that all get, and then one that only it has, which needs the others. */
  private void sail(long roundTrip, long kilobits) {
    quay = new Quay(HONEST, CREW + 1, roundTrip);
    crew = quay.world.tablets.subList(1, CREW + 1);
    space = quay.found(crew.toArray(Tablet[]::new));
    quay.world.tablets.forEach(quay::upToDate);
    crew.forEach(tablet -> quay.attach(tablet, space, PHOTO_BYTES));
    for (int pass = 0; pass < 2; pass++) {
      crew.subList(1, CREW).forEach(tablet -> quay.meet(crew.get(0), tablet));
    }
    up = new Line(quay.scheduler, kilobits, 200 * MILLI);
    Line down = new Line(quay.scheduler, 10 * kilobits, 200 * MILLI);
    for (Tablet tablet : crew) {
      quay.attach(tablet, space, PHOTO_BYTES);
      quay.edit(tablet, space, 1);
      quay.throttle(tablet, up, down);
    }
  }

  private void connect(List<Tablet> tablets) {
    tablets.forEach(tablet -> Uplink.sync(tablet.run(), SyncOptions.defaults(), results::add));
  }

  private long awaitUpToDate(int tablets) {
    long start = quay.scheduler.now();
    quay.scheduler.await(900 * SECOND, () -> results.size() == tablets);
    assertThat(results).hasSize(tablets).allMatch(SyncResult::upToDate);
    return quay.scheduler.now() - start;
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 5000})
  void theShipUploadsEachItemAboutOnce(int kilobits) {
    sail(600 * MILLI, kilobits);
    connect(crew);
    awaitUpToDate(CREW);

    assertThat(up.carriedBytes()).isBetween(DISTINCT_BYTES, DISTINCT_BYTES * 5 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itDoesSoWithAnyReplicaDown(int node) {
    sail(600 * MILLI, 5000);
    quay.world.servers.get(node).kill(quay.scheduler.now() + 3600 * SECOND);
    quay.scheduler.sleep(5 * SECOND);
    connect(crew);
    awaitUpToDate(CREW);

    assertThat(up.carriedBytes()).isLessThan(DISTINCT_BYTES * 3 / 2);
  }

  @ParameterizedTest
  @CsvSource({"0, 20", "4, 14"})
  void aShipmateWhoDropsOutDelaysNobodyForLongAndItsWorkArrives(int framesSent, int seconds) {
    sail(600 * MILLI, 5000);
    Tablet lost = crew.get(0);
    int[] frames = {0};
    quay.loses =
        (from, frame) ->
            sends(lost, from)
                && (frames[0] > framesSent
                    || (frame.getPut().getPartsCount() > 0 && ++frames[0] > framesSent));
    Uplink.sync(lost.run(), SyncOptions.defaults(), unused -> {});
    quay.scheduler.sleep(SECOND);
    connect(crew.subList(1, CREW));

    assertThat(awaitUpToDate(CREW - 1)).isLessThan(seconds * SECOND);
    assertThat(results.stream().mapToLong(SyncResult::bytesSent).sum())
        .isLessThan(DISTINCT_BYTES * 5 / 4);
    quay.upToDate(quay.admin);
    assertThat(Reader.open(quay.admin.run(), new Edits.Place(space, lost.name)).attachments())
        .isNotEmpty();
  }

  @Test
  void aTabletWithAGoodLinkOfItsOwnDoesNotWaitForAShipmatesBadOne() {
    quay = new Quay(HONEST, 3, 60 * MILLI);
    space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.attach(quay.anna, space, 3_000_000);
    quay.meet(quay.anna, quay.ben);
    quay.edit(quay.ben, space, 1);
    up = new Line(quay.scheduler, 128, 200 * MILLI);
    quay.throttle(quay.anna, up, new Line(quay.scheduler, 128, 200 * MILLI));
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), unused -> {});
    quay.scheduler.sleep(5 * SECOND);
    connect(List.of(quay.ben));

    assertThat(awaitUpToDate(1)).isLessThan(30 * SECOND);
  }

  @Test
  void onAFastLinkNobodyReservesOrWaits() {
    sail(2 * MILLI, 1_000_000);
    List<Frame> reserving = new ArrayList<>();
    quay.loses = (from, frame) -> frame.getPut().getReserve() && !reserving.add(frame);
    connect(crew);
    awaitUpToDate(CREW);

    assertThat(reserving).isEmpty();
  }
}
