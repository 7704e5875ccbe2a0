package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.salvage.Salvage;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crew on the ship's own network reaches port over one link. All times are simulated. */
@Tag("slow")
class CarrierStoriesTest {
  private static final int CREW = 6;
  private static final int PHOTO_BYTES = 200_000;
  private static final int BUNDLES = 10;
  private static final int RUNS = 8;
  private static final long ROUND_TRIP = 600 * MILLI;

  /** With the most jitter that the network adds. */
  private static final long COST_OF_A_BAD_CARRIER = 2 * SECOND + 2 * (ROUND_TRIP * 5 / 4);

  private static final long USUAL_TIME = meanOf(CarrierStoriesTest::timeWithSoundCarrier);

  private final Quay quay = new Quay(HONEST, CREW + 1, ROUND_TRIP);
  private final List<Tablet> crew = quay.world.tablets.subList(1, CREW + 1);
  private final Tablet first = crew.get(0);
  private final List<Tablet> others = crew.subList(1, CREW);
  private final Hash space = quay.found(crew.toArray(Tablet[]::new));
  private final Line up = new Line(quay.scheduler, 5000, 200 * MILLI);
  private final Line down = new Line(quay.scheduler, 10_000, 200 * MILLI);
  private final Map<Tablet, SyncResult> results = new HashMap<>();

  /** How often each item or part has crossed the ship's link. */
  private final Map<ByteString, Integer> crossings = new HashMap<>();

  CarrierStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  private void sail(int photoBytes) {
    quay.edit(quay.admin, space, 3 * BUNDLES);
    if (photoBytes > 0) {
      quay.attach(quay.admin, space, photoBytes);
    }
    quay.upToDate(quay.admin);
    crew.forEach(tablet -> quay.edit(tablet, space, BUNDLES));
    others.forEach(tablet -> quay.meet(first, tablet));
    for (Tablet tablet : crew) {
      quay.edit(tablet, space, BUNDLES);
      if (photoBytes > 0) {
        quay.attach(tablet, space, photoBytes);
      }
      quay.throttle(tablet, up, down);
    }
    quay.world.network.tap(this::countCrossings);
  }

  private void muster() {
    crew.forEach(Tablet::joinCrew);
    quay.scheduler.sleep(6 * SECOND);
  }

  private List<Frame> countCrossings(Socket from, Frame frame) {
    if (isAboard(from) != isAboard(from.other())) {
      Stream.of(
              frame.getPut().getItemsList(),
              frame.getPut().getPartsList(),
              frame.getObjects().getPartsList(),
              frame.getObjects().getBodiesList().stream().map(body -> body.getEncoded()).toList())
          .flatMap(List::stream)
          .forEach(body -> crossings.merge(body, 1, Integer::sum));
    }
    return List.of(frame);
  }

  private boolean isAboard(Socket end) {
    return crew.stream().anyMatch(tablet -> Quay.sends(tablet, end));
  }

  /** The first of them carries. */
  private void connect(List<Tablet> tablets) {
    for (Tablet tablet : tablets) {
      Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> results.put(tablet, result));
      quay.scheduler.sleep(tablet.equals(first) ? 100 * MILLI : MILLI);
    }
  }

  private long awaitUpToDate(List<Tablet> tablets) {
    long start = quay.scheduler.now();
    quay.scheduler.await(900 * SECOND, () -> results.keySet().containsAll(tablets));
    assertThat(tablets.stream().map(results::get)).allMatch(SyncResult::upToDate);
    return quay.scheduler.now() - start;
  }

  private long arrive(List<Tablet> tablets) {
    connect(tablets);
    return awaitUpToDate(tablets);
  }

  private void assertAllCrossedOnce() {
    assertThat(crossings.size()).isGreaterThan(CREW * BUNDLES);
    assertThat(
            crossings.keySet().stream()
                .filter(body -> crossings.get(body) > 1)
                .map(ByteString::size))
        .isEmpty();
  }

  /** Of several runs, which differ by their jitter. */
  private static long meanOf(ToLongFunction<CarrierStoriesTest> story) {
    long sum = 0;
    for (int run = 0; run < RUNS; run++) {
      CarrierStoriesTest fresh = new CarrierStoriesTest();
      fresh.quay.scheduler.bytes(8 * run);
      sum += story.applyAsLong(fresh);
    }
    return sum / RUNS;
  }

  private long timeWithSoundCarrier() {
    sail(0);
    muster();
    return arrive(crew);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, PHOTO_BYTES, 5_000_000})
  void eachByteCrossesTheShipsLinkOnce(int photoBytes) {
    sail(photoBytes);
    muster();
    long took = arrive(crew);

    assertAllCrossedOnce();
    long floor = (long) CREW * photoBytes * 8 / 5;
    assertThat(took).isLessThan(floor * 13 / 10 + 6 * (ROUND_TRIP * 5 / 4) + 2 * SECOND);
    for (Tablet tablet : crew) {
      assertThat(core(tablet).transact(() -> core(tablet).outbox().entries())).isEmpty();
    }
  }

  /** After so much news the third replica is asked too, and two answers may pass the stream's. */
  @Test
  void newsComesOnceThoughItsSourceAnswersLast() {
    for (int burst = 0; burst < 6; burst++) {
      quay.edit(quay.admin, space, 50);
      quay.upToDate(quay.admin);
    }
    sail(0);
    muster();
    quay.askThirdReplicasToo();
    List<Frame> held = new ArrayList<>();
    boolean[] isLate = {true};
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(first, from) && frame.hasRead() && isLate[0]) {
            quay.scheduler.after(
                ROUND_TRIP * 3 / 2,
                () -> {
                  isLate[0] = false;
                  held.forEach(from.other()::transmit);
                });
          }
          boolean streams =
              frame.hasObjects()
                  || frame.getAnswer().getListingsList().stream()
                      .anyMatch(listing -> listing.getStreamedCount() > 0);
          return isLate[0]
              && streams
              && Quay.sends(first, from.other())
              && !isAboard(from)
              && held.add(frame);
        };
    arrive(crew);

    assertThat(held).anyMatch(Frame::hasObjects);
    assertThat(crossings.keySet())
        .doesNotContainAnyElementsOf(
            held.stream()
                .flatMap(frame -> frame.getObjects().getBodiesList().stream())
                .map(body -> body.getEncoded())
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void afterMuchTextOnANearLinkEachSendsItsOwnPhotosOnce(int seed) {
    Quay near = new Quay(seed, new Scenario(HONEST, 3, 1, 1, 3, 0, 0, 0), 60 * MILLI);
    List<Tablet> pair = List.of(near.anna, near.ben);
    Hash vessel = near.found(near.anna, near.ben);
    near.world.tablets.forEach(near::upToDate);
    for (int i = 0; i < 26; i++) {
      Reader.open(near.anna.run(), new Edits.Place(vessel, "log"))
          .put(
              "{\"page%d\": \"%s\"}"
                  .formatted(i, Base64.getEncoder().encodeToString(near.scheduler.bytes(90_000))));
    }
    pair.forEach(tablet -> near.attach(tablet, vessel, 1_000_000));
    near.meet(near.anna, near.ben);
    Line line = new Line(near.scheduler, 5000, 200 * MILLI);
    pair.forEach(one -> near.throttle(one, line, new Line(near.scheduler, 20_000, 200 * MILLI)));
    pair.forEach(Tablet::joinCrew);
    near.scheduler.sleep(6 * SECOND);
    Map<String, Integer> sent = new HashMap<>();
    near.loses =
        (from, frame) -> {
          for (ByteString part : frame.getPut().getPartsList()) {
            sent.merge(from.program().host(), part.size(), Integer::sum);
          }
          return false;
        };
    Uplink.sync(near.anna.run(), SyncOptions.defaults(), result -> results.put(near.anna, result));
    near.scheduler.sleep(100 * MILLI);
    near.upToDate(near.ben);
    near.scheduler.await(60 * SECOND, () -> !results.isEmpty());

    assertThat(results.values()).singleElement().matches(SyncResult::upToDate);
    assertThat(pair.stream().map(one -> sent.getOrDefault(one.run().program.host(), 0)))
        .allMatch(bytes -> bytes >= 1_000_000 && bytes < 1_100_000);
  }

  @Test
  void aRiderKeepsItsLinkWhileItWaits() {
    Quay near = new Quay(HONEST, 3, 60 * MILLI);
    Hash vessel = near.found(near.anna, near.ben);
    near.world.tablets.forEach(near::upToDate);
    near.edit(near.anna, vessel, 100);
    near.throttle(
        near.anna,
        new Line(near.scheduler, 256, 200 * MILLI),
        new Line(near.scheduler, 10_000, 200 * MILLI));
    List.of(near.anna, near.ben).forEach(Tablet::joinCrew);
    near.scheduler.sleep(6 * SECOND);
    List<Frame> hellos = new ArrayList<>();
    near.loses =
        (from, frame) ->
            Quay.sends(near.ben, from)
                && frame.hasHello()
                && !frame.getHello().hasCrewAddress()
                && !hellos.add(frame);
    Uplink.sync(near.anna.run(), SyncOptions.defaults(), unused -> {});
    near.scheduler.sleep(100 * MILLI);
    near.upToDate(near.ben);

    assertThat(hellos).hasSize(1);
  }

  @Test
  void aRiderOffersNoIdsAndIsListedNoneYetMakesItsOwnLeasedRead() {
    sail(0);
    muster();
    Tablet rider = crew.get(3);
    List<Frame> sent = new ArrayList<>();
    List<Frame> heard = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          (Quay.sends(rider, from)
                  ? sent
                  : Quay.sends(rider, from.other()) ? heard : new ArrayList<Frame>())
              .add(frame);
          return false;
        };
    arrive(crew);

    assertThat(sent).noneMatch(Frame::hasPut);
    assertThat(sent)
        .filteredOn(Frame::hasRead)
        .singleElement()
        .matches(frame -> frame.getRead().getLeaseMs() > 0);
    assertThat(heard.stream().flatMap(frame -> frame.getAnswer().getListingsList().stream()))
        .isNotEmpty()
        .allMatch(listing -> listing.getIds().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2500, 4000, 30_000})
  void thoseWhoComeLateJoinIn(int millisLate) {
    sail(PHOTO_BYTES);
    muster();
    connect(crew.subList(0, 2));
    quay.scheduler.sleep(millisLate * MILLI);
    connect(crew.subList(2, CREW));
    awaitUpToDate(crew);

    // One that is in its last read as a latecomer's work arrives fetches that by itself.
    long distinct = crossings.keySet().stream().mapToLong(ByteString::size).sum();
    assertThat(up.carriedBytes() + down.carriedBytes()).isLessThan(distinct * 5 / 4);
  }

  @Test
  void oneThatSyncedAloneHandsOverAndNobodyIsBlamedForItsUploads() {
    sail(0);
    first.joinCrew();
    quay.scheduler.sleep(6 * SECOND);
    arrive(List.of(first));
    others.forEach(Tablet::joinCrew);
    quay.scheduler.sleep(6 * SECOND);
    List<Frame> leavings = new ArrayList<>();
    quay.loses = (from, frame) -> frame.getCrew().hasLeaving() && !leavings.add(frame);
    quay.meet(first, crew.get(3));
    connect(others.subList(0, 1));
    quay.scheduler.sleep(100 * MILLI);
    connect(others.subList(1, others.size()));
    awaitUpToDate(others);

    assertThat(leavings).isEmpty();
    assertAllCrossedOnce();
  }

  @Test
  void aSpaceThatTheCarrierLacksHasItsOwnAndStaysUnknownToIt() {
    List<Tablet> few = crew.subList(2, CREW);
    Hash secret = quay.found(few.toArray(Tablet[]::new));
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(quay.admin, secret, BUNDLES);
    few.forEach(tablet -> quay.edit(tablet, secret, BUNDLES));
    sail(0);
    String name = Wire.bytes(secret).toString(StandardCharsets.ISO_8859_1);
    quay.loses =
        (from, frame) -> {
          assertThat(
                  Quay.sends(first, from.other())
                      && frame.toByteString().toString(StandardCharsets.ISO_8859_1).contains(name))
              .isFalse();
          return false;
        };
    muster();

    assertThat(arrive(crew)).isLessThan(USUAL_TIME + ROUND_TRIP); // Two runs differ by jitter.
    assertAllCrossedOnce();
  }

  enum Mishap {
    DIES,
    SLEEPS,
    LAGS,
    IS_FULL
  }

  @ParameterizedTest
  @CsvSource({
    "DIES, 100",
    "DIES, 2500",
    "SLEEPS, 100",
    "SLEEPS, 2500",
    "LAGS, 100",
    "IS_FULL, 100",
    "IS_FULL, 2500"
  })
  void aCarrierThatFailsCostsTwoSecondsAndTwoRoundTrips(Mishap mishap, int afterMillis) {
    assertThat(timeWith(mishap, afterMillis)).isLessThan(USUAL_TIME + COST_OF_A_BAD_CARRIER);
  }

  /** It looks busy for a round trip, and its offer is made again. That leaves none for jitter. */
  @Test
  void soOnAverageDoesOneWhoseLinkStallsInMidSync() {
    assertThat(meanOf(story -> story.timeWith(Mishap.LAGS, 2500)))
        .isLessThan(USUAL_TIME + COST_OF_A_BAD_CARRIER);
  }

  private long timeWith(Mishap mishap, int afterMillis) {
    sail(0);
    muster();
    connect(crew);
    quay.scheduler.sleep(afterMillis * MILLI);
    long never = quay.scheduler.now() + 3600 * SECOND;
    switch (mishap) {
      case DIES -> first.crash(never);
      case SLEEPS -> first.run().program.pauseUntil(never);
      case LAGS -> quay.loses = (from, frame) -> Quay.sends(first, from) && !isAboard(from.other());
      case IS_FULL -> first.image().disk().fullUntil(never);
    }
    return afterMillis * MILLI + awaitUpToDate(others);
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesOneThatLies(LyingCarrier.Lie lie) {
    sail(0);
    muster();
    quay.world.network.tap(new LyingCarrier(quay.world, first, () -> lie));
    connect(crew);

    assertThat(awaitUpToDate(others)).isLessThan(USUAL_TIME + COST_OF_A_BAD_CARRIER);
  }

  @Test
  void andOneThatWasRevoked() {
    sail(0);
    core(quay.admin).with(parts -> parts.revoker().revoke(first.name, Erase.NO));
    quay.upToDate(quay.admin);
    muster();
    connect(crew);

    // Its work has then to be dated, as it would without a carrier.
    CarrierStoriesTest alone = new CarrierStoriesTest();
    alone.sail(0);
    core(alone.quay.admin).with(parts -> parts.revoker().revoke(alone.first.name, Erase.NO));
    alone.quay.upToDate(alone.quay.admin);
    alone.muster();
    assertThat(awaitUpToDate(others))
        .isLessThan(alone.arrive(alone.others) + COST_OF_A_BAD_CARRIER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRiderThatWasPutOutAshoreGetsNoNewsFromItsCarrier(boolean isRevoked) {
    sail(0);
    Tablet out = crew.get(3);
    if (isRevoked) {
      core(quay.admin).with(parts -> parts.revoker().revoke(out.name, Erase.NO));
    } else {
      core(quay.admin).remove(space, out.name);
    }
    quay.edit(quay.admin, space, 1);
    Hash news = requireNonNull(core(quay.admin).lastOwnBundle(space));
    quay.upToDate(quay.admin);
    muster();
    connect(crew);
    quay.scheduler.await(900 * SECOND, () -> results.size() == CREW);

    assertThat(crew)
        .allMatch(
            one -> core(one).verifiedStore().store().space(space).holds(news) != one.equals(out));
  }

  // hounds-1
  @Test
  void aMeteredTabletSyncsBesideItsShipmates() {
    sail(PHOTO_BYTES);
    core(first).following().coverage().setMetered(true);
    muster();
    arrive(crew);
  }

  // hounds-2
  @Test
  void aRiderWhoWasRemovedBehindTheCarriersBackDoesNotCallHeldWorkSaved() {
    Tablet out = crew.get(CREW - 1);
    quay.attach(first, space, 20_000_000);
    quay.throttle(first, up, down);
    muster();
    connect(List.of(first));
    quay.scheduler.sleep(6 * SECOND);
    core(quay.admin).remove(space, out.name);
    quay.upToDate(quay.admin);
    Document report = Reader.open(out.run(), new Edits.Place(space, "log"));
    report.put("{\"wind\": 4}");
    quay.loses = (from, frame) -> Quay.sends(out, from) && !isAboard(from.other());

    connect(List.of(out));

    assertThat(quay.scheduler.await(60 * SECOND, () -> report.status() == DocumentStatus.SAVED))
        .isFalse();
    quay.upToDate(quay.admin);
    assertThat(Reader.open(quay.admin.run(), new Edits.Place(space, "log")).status())
        .isEqualTo(DocumentStatus.HELD);
  }

  @Test
  void aRecordFromAshoreCostsNoSecondUpload() {
    core(quay.admin).remove(space, crew.get(CREW - 1).name);
    quay.upToDate(quay.admin);
    List<Tablet> rest = crew.subList(0, CREW - 1);
    for (Tablet tablet : rest) {
      quay.edit(tablet, space, 2 * BUNDLES);
      quay.throttle(tablet, up, down);
    }
    quay.world.network.tap(this::countCrossings);
    muster();
    arrive(rest);

    assertAllCrossedOnce();
  }

  @Test
  void aCarrierThatWasSalvagedOfItsShipmatesWorkTakesItAgain() {
    sail(0);
    Disk disk = first.image().disk();
    Set<ByteString> before = Set.copyOf(disk.bodies());
    quay.meet(first, quay.ben);
    List<ByteString> gained = new ArrayList<>(disk.bodies());
    gained.removeAll(before);
    first.crash(quay.scheduler.now() + SECOND);
    quay.world.rottedOnTablets.addAll(gained);
    Engine undecryptable =
        new ForwardingEngine(disk.open(new Program(quay.scheduler, "bench", 1))) {
          @Override
          public byte @Nullable [] get(Table table, byte[] key) {
            byte[] row = super.get(table, key);
            if (row != null && gained.contains(ByteString.copyFrom(row))) {
              throw new DamagedException("it rots", new FormatException("it does not decrypt"));
            }
            return row;
          }
        };
    Salvage.run(undecryptable, new Random(1), false);
    quay.scheduler.sleep(2 * SECOND);
    Hash bens = requireNonNull(core(quay.ben).lastOwnBundle(space));
    assertThat(core(first).verifiedStore().store().space(space).holds(bens)).isFalse();
    muster();
    arrive(crew);

    assertThat(crew).allMatch(one -> core(one).verifiedStore().store().space(space).holds(bens));
  }

  @Test
  void oneThatKeepsNoLinksSyncsAsBefore() {
    sail(PHOTO_BYTES);
    others.forEach(Tablet::joinCrew);
    quay.scheduler.sleep(6 * SECOND);
    quay.edit(first, space, 1);
    quay.meet(first, quay.ben);
    Hash met = requireNonNull(core(first).lastOwnBundle(space));

    assertThat(core(quay.ben).verifiedStore().store().space(space).holds(met)).isTrue();
    arrive(crew);
  }

  @Test
  void textIsSavedAndReadAheadOfAVoyagesPhotos() {
    sail(5_000_000);
    muster();
    List<Hash> bundles = new ArrayList<>();
    quay.world.tablets.forEach(tablet -> bundles.add(core(tablet).lastOwnBundle(space)));
    connect(crew);
    Predicate<Tablet> hasAllSaved =
        tablet -> {
          SpaceStore stored = core(tablet).verifiedStore().store().space(space);
          BitSet unsaved = core(tablet).outbox().saved().unsavedPositions(space);
          return bundles.stream()
              .allMatch(id -> stored.holds(id) && !unsaved.get((int) stored.position(id)));
        };
    quay.scheduler.sleep(6 * (ROUND_TRIP * 5 / 4) + 2 * SECOND);

    assertThat(results).isEmpty();
    assertThat(crew).allMatch(hasAllSaved);
  }

  @Test
  void backgroundSyncsShareTheLinkToo() {
    sail(PHOTO_BYTES);
    muster();
    for (Tablet tablet : crew) {
      BackgroundRun.start(tablet.run(), Duration.ofSeconds(1), Duration.ofSeconds(8));
    }
    quay.scheduler.sleep(20 * SECOND);

    assertThat(crew).allMatch(tablet -> requireNonNull(tablet.run().background).isAtRest());
    assertAllCrossedOnce();
  }
}
