package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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
  private long patience = 900 * SECOND;
  private final List<SyncResult> results = new ArrayList<>();

  /** Each takes a photo that all get, and then one that only it has, which needs the others. */
  private void sail(long roundTrip, long kilobits) {
    sail(new Quay(HONEST, CREW + 1, roundTrip), kilobits, 10 * kilobits);
  }

  /** The simulated scrub would reclaim so slow an upload's parts as abandoned. */
  private void sailOnAnyLink(Quay from, long kilobits, long kilobitsDown) {
    from.stopScrubbing();
    patience = 3600 * SECOND;
    sail(from, kilobits, kilobitsDown);
  }

  private void sail(Quay from, long kilobits, long kilobitsDown) {
    quay = from;
    crew = quay.world.tablets.subList(1, CREW + 1);
    space = quay.found(crew.toArray(Tablet[]::new));
    quay.world.tablets.forEach(quay::upToDate);
    crew.forEach(tablet -> quay.attach(tablet, space, PHOTO_BYTES));
    for (int pass = 0; pass < 2; pass++) {
      crew.subList(1, CREW).forEach(tablet -> quay.meet(crew.get(0), tablet));
    }
    up = new Line(quay.scheduler, kilobits, 200 * MILLI);
    Line down = new Line(quay.scheduler, kilobitsDown, 200 * MILLI);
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
    quay.scheduler.await(patience, () -> results.size() == tablets);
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

  private void officePosts(int bytes) {
    quay.attach(quay.admin, space, bytes);
    quay.upToDate(quay.admin);
  }

  @Test
  void receiptsOvertakeTheDownload() {
    sailOnAnyLink(new Quay(HONEST, CREW + 1, 600 * MILLI), 5000, 256);
    officePosts(2_000_000);
    connect(crew.subList(0, 1));

    quay.scheduler.sleep(30 * SECOND);

    assertThat(results).isEmpty();
    assertThat(Quay.core(crew.get(0)).outbox().entries()).noneMatch(Outbox.Entry::isToBeSent);
  }

  /** In the first, one frame takes minutes. In the others, the gateway's socket holds as much. */
  @ParameterizedTest
  @CsvSource({"40, 5000, 1", "5000, 64, 200000", "128, 128, 800000"})
  void aShipmateWhoIsOnlySlowKeepsItsShare(int kilobits, int kilobitsDown, int newsBytes) {
    sailOnAnyLink(new Quay(HONEST, CREW + 1, 600 * MILLI), kilobits, kilobitsDown);
    officePosts(newsBytes);
    Map<Tablet, SyncResult> first = new LinkedHashMap<>();
    crew.forEach(one -> Uplink.sync(one.run(), SyncOptions.defaults(), end -> first.put(one, end)));
    quay.scheduler.await(patience, () -> first.size() == CREW);

    // Behind the others' bytes, a round trip may be longer than any lease.
    assertThat(first.values()).hasSize(CREW).allMatch(one -> one.currentAsOf() != null);
    first.values().removeIf(SyncResult::upToDate);
    first.keySet().forEach(quay::upToDate);
    assertThat(up.carriedBytes()).isLessThan(DISTINCT_BYTES * 5 / 4);
  }

  /** For more, set -Dcrews=200. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("crews", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onAnyLinkItUploadsLittleTwiceEvenIfOneDropsOut(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Scenario scenario = new Scenario(HONEST, 3, 1, 1, CREW + 1, 0, 0, 0);
    Quay from = new Quay(seed, scenario, (30 + random.nextInt(1200)) * MILLI);
    sailOnAnyLink(from, 64L << random.nextInt(9), 128L << random.nextInt(9));
    officePosts(1 + random.nextInt(1_000_000));
    crew = new ArrayList<>(crew);
    Collections.shuffle(crew, random);
    Tablet lost = crew.get(0);
    long lostAt = quay.scheduler.now() + random.nextInt(60_000) * MILLI;
    quay.loses = (socket, frame) -> sends(lost, socket) && quay.scheduler.now() > lostAt;
    Uplink.sync(lost.run(), SyncOptions.defaults(), unused -> {});
    for (Tablet tablet : crew.subList(1, CREW)) {
      quay.scheduler.sleep(random.nextInt(3000) * MILLI);
      connect(List.of(tablet));
    }
    awaitUpToDate(CREW - 1);

    assertThat(up.carriedBytes()).isLessThan(DISTINCT_BYTES * 3 / 2);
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
  @ValueSource(ints = {0, 1, 2})
  void andIfOneDiesWhileTheyWaitForEachOther(int node) {
    sail(600 * MILLI, 1000);
    connect(crew);
    quay.scheduler.sleep(6 * SECOND);
    quay.world.servers.get(node).kill(quay.scheduler.now() + 3600 * SECOND);
    long[] sentSince = {0}; // What was on its way to that node is lost whatever they do.
    quay.loses =
        (from, frame) -> {
          sentSince[0] += frame.hasPut() && frame.getSession() == 0 ? frame.getSerializedSize() : 0;
          return false;
        };
    awaitUpToDate(CREW);

    assertThat(sentSince[0]).isLessThan(DISTINCT_BYTES);
  }

  @Test
  void andIfItsFirstRoundsFail() {
    sail(600 * MILLI, 1000);
    long until = quay.scheduler.now() + 3 * SECOND;
    quay.loses =
        (from, frame) -> {
          boolean refused =
              frame.hasPut() && frame.getSession() == 0 && quay.scheduler.now() < until;
          for (int node = 0; refused && node < 3; node++) {
            from.other()
                .transmit(
                    Wire.busy("later", 0).setRequest(frame.getRequest()).setNode(node).build());
          }
          return refused;
        };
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
  void norForOneThatIsBusyWithAnotherSpace() {
    quay = new Quay(HONEST, 3, 60 * MILLI);
    space = quay.found(quay.anna, quay.ben);
    Hash other = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    quay.attach(quay.anna, other, 1_000_000);
    quay.attach(quay.anna, space, 1_000_000);
    quay.edit(quay.anna, other, 1);
    quay.meet(quay.anna, quay.ben);
    up = new Line(quay.scheduler, 8, 200 * MILLI);
    quay.throttle(quay.anna, up, new Line(quay.scheduler, 128, 200 * MILLI));
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), unused -> {});
    quay.scheduler.sleep(10 * SECOND);
    connect(List.of(quay.ben));

    assertThat(awaitUpToDate(1)).isLessThan(60 * SECOND);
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
