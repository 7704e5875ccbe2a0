package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ManualLoop;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final ManualLoop loop = new ManualLoop();
  private boolean keepsUp = true;
  private final Admission admission = new Admission(loop, 1, () -> keepsUp);
  private final List<Integer> admitted = new ArrayList<>();

  private Admission.Waiter waiter(int number) {
    return () -> {
      admitted.add(number);
      admission.setBusy(true);
    };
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
    Admission late = new Admission(inRounds, 4, () -> keepsUp);
    keepsUp = false;
    for (int number = 0; number < 100; number++) {
      int mine = number;
      late.join(
          () -> {
            admitted.add(mine);
            late.setBusy(true);
          },
          0);
    }
    keepsUp = true;

    loop.advance(12 * Admission.LOOK_EVERY_MILLIS);
    assertThat(admitted).hasSize((Admission.MIN_PLACES_PER_SHARD + 12) * 4);
  }

  @Test
  void aFullLineTakesNobody() {
    int room = Admission.MAX_PLACES + Admission.MAX_WAITING;
    assertThat(IntStream.range(0, room)).allMatch(number -> admission.join(waiter(number), 0));
    assertThat(admission.join(waiter(room), 0)).isFalse();
  }
}
