package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ManualLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private final ManualLoop loop = new ManualLoop();
  private boolean keepsUp = true;
  private boolean isCaughtUp = true;
  private long othersWait;
  private final Admission admission =
      new Admission(loop, 1, () -> keepsUp, () -> isCaughtUp, () -> othersWait);
  private final List<Integer> admitted = new ArrayList<>();

  /** It holds a place, but does not count as under way. */
  private Admission.Waiter waiter(int number) {
    return new Admission.Waiter() {
      @Override
      public void admit() {
        admitted.add(number);
        admission.setBusy(true);
        admission.ended(this);
      }
    };
  }

  /** These are under way once admitted, but hold no place, as between two requests. */
  private List<Admission.Waiter> joinWithoutPlaces(int count) {
    List<Admission.Waiter> all =
        IntStream.range(0, count)
            .<Admission.Waiter>mapToObj(number -> () -> admitted.add(number))
            .toList();
    all.forEach(one -> admission.join(one, 0));
    return all;
  }

  private void fillPlaces() {
    IntStream.range(0, Admission.MAX_PLACES).forEach(number -> admission.join(waiter(number), 0));
    admitted.clear();
  }

  @Test
  void eachFreedPlaceGoesToTheFirstWhoStillWaits() {
    fillPlaces();
    Admission.Waiter impatient = waiter(101);
    List.of(waiter(100), impatient, waiter(102), waiter(103))
        .forEach(one -> admission.join(one, 0));
    assertThat(admitted).isEmpty();

    admission.leave(impatient);
    admission.setBusy(false);
    admission.setBusy(false);

    loop.advance(100);
    assertThat(admitted).containsExactly(100, 102);
  }

  @Test
  void aWaitInAnotherLineCountsInThisOne() {
    fillPlaces();
    admission.join(waiter(100), 0);
    loop.advance(1000);
    admission.join(waiter(101), 0);
    admission.join(waiter(102), 500);
    admission.join(waiter(103), 1500);
    assertThat(admission.waitMillis()).isEqualTo(1500);

    IntStream.range(0, 4).forEach(unused -> admission.setBusy(false));

    loop.advance(100);
    assertThat(admitted).containsExactly(103, 100, 102, 101);
  }

  @Test
  void aLineKeepsMovingBesideABacklog() {
    keepsUp = false;
    IntStream.range(0, 100).forEach(number -> admission.join(waiter(number), 0));
    loop.advance(1000);
    assertThat(admitted).hasSize(Admission.MIN_PLACES_PER_SHARD);

    IntStream.range(0, 10).forEach(unused -> admission.setBusy(false));
    assertThat(admitted).hasSize(Admission.MIN_PLACES_PER_SHARD + 10).isSorted();
  }

  @Test
  void onceTheBacklogHasGoneTheOtherPlacesAreFilledOneAtATime() {
    keepsUp = false;
    IntStream.range(0, 100).forEach(number -> admission.join(waiter(number), 0));
    keepsUp = true;
    loop.advance(3 * Admission.LOOK_EVERY_MILLIS);
    assertThat(admitted).hasSize(Admission.MIN_PLACES_PER_SHARD + 3);

    loop.advance(1000);
    assertThat(admitted).hasSize(Admission.MAX_PLACES);
  }

  @Test
  void placesFillByTheNodesSizeEvenIfItsTimersWaitForRounds() {
    Loop inRounds =
        new Loop() {
          @Override
          public void execute(Runnable task) {
            loop.execute(task);
          }

          @Override
          public Timer after(long delayMillis, Runnable task) {
            return loop.after(3 * Admission.LOOK_EVERY_MILLIS, task);
          }

          @Override
          public long nowMillis() {
            return loop.nowMillis();
          }
        };
    Admission late = new Admission(inRounds, 4, () -> keepsUp, () -> true, () -> 0);
    keepsUp = false;
    for (int number = 0; number < 100; number++) {
      int mine = number;
      late.join(
          new Admission.Waiter() {
            @Override
            public void admit() {
              admitted.add(mine);
              late.setBusy(true);
              late.ended(this);
            }
          },
          0);
    }
    keepsUp = true;

    loop.advance(12 * Admission.LOOK_EVERY_MILLIS);
    assertThat(admitted).hasSize((Admission.MIN_PLACES_PER_SHARD + 12) * 4);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void aNodeThatIsBehindBeginsASyncOnlyWhenAnotherEnds(boolean keeps, boolean caughtUp) {
    keepsUp = keeps;
    isCaughtUp = caughtUp;
    List<Admission.Waiter> all = joinWithoutPlaces(100);
    loop.advance(UnderWay.COUNTS_MILLIS / 2);
    assertThat(admitted).hasSize(UnderWay.USUAL_PER_SHARD);

    admission.ended(all.get(3));
    loop.advance(100);
    assertThat(admitted).hasSize(UnderWay.USUAL_PER_SHARD + 1);
  }

  @Test
  void syncsOnSlowLinksDoNotStopTheLine() {
    keepsUp = false;
    joinWithoutPlaces(100);
    loop.advance(UnderWay.COUNTS_MILLIS + 100);
    assertThat(admitted).hasSize(2 * UnderWay.USUAL_PER_SHARD);
  }

  @Test
  void whileTheReplicasKeepUpMoreBeginAtASteadyPace() {
    List<Admission.Waiter> all = joinWithoutPlaces(100);
    loop.advance(20 * UnderWay.PACE_MILLIS);
    assertThat(admitted).hasSize(UnderWay.USUAL_PER_SHARD + 20);

    all.subList(0, 5).forEach(admission::ended);
    loop.advance(Admission.LOOK_EVERY_MILLIS);
    assertThat(admitted).hasSize(UnderWay.USUAL_PER_SHARD + 25);
  }

  @Test
  void aWarmNodeThatHasLongKeptUpTakesABurstAtOnce() {
    loop.advance(UnderWay.WARY_MILLIS);
    joinWithoutPlaces(100);
    assertThat(admitted).hasSize(100);
  }

  @Test
  void aLongLineLeavesForOthersAFewAtATime() {
    for (int second = 0; second < 3; second++) {
      assertThat(IntStream.range(0, 1000).filter(unused -> admission.letsMove()).count())
          .isEqualTo(Admission.MOVES_PER_SHARD);
      loop.advance(1000);
    }
  }

  @Test
  void editorsGetEveryOtherTurn() {
    fillPlaces();
    List<Admission.Waiter> all = IntStream.range(0, 6).mapToObj(this::waiter).toList();
    all.forEach(one -> admission.join(one, 0));
    List.of(5, 3, 4).forEach(number -> admission.hurry(all.get(number)));
    all.forEach(unused -> admission.setBusy(false));
    loop.advance(100);
    assertThat(admitted).containsExactly(5, 0, 3, 1, 4, 2);
  }

  @Test
  void upkeepWaitsUntilNoGatewayHasACrowd() {
    othersWait = Admission.CROWDED_MILLIS;
    assertThat(admission.isCrowded()).isTrue();
    admission.joinAfterCrowd(waiter(1));
    admission.join(waiter(2), 0);
    loop.advance(5000);
    othersWait = 0;
    loop.advance(Admission.CALM_MILLIS / 2);
    assertThat(admitted).containsExactly(2);

    loop.advance(Admission.CALM_MILLIS);
    assertThat(admitted).containsExactly(2, 1);
  }

  @Test
  void aFullLineTakesNobody() {
    int room = Admission.MAX_PLACES + Admission.MAX_WAITING;
    assertThat(IntStream.range(0, room)).allMatch(number -> admission.join(waiter(number), 0));
    assertThat(admission.join(waiter(room), 0)).isFalse();
  }
}
