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
  private long otherLineMillis = Long.MAX_VALUE;
  private boolean swamped;
  private long oldestElsewhereMillis;
  private long fsyncMillis;
  private Admission admission = new Admission(loop, new Replicas());
  private final List<Integer> admitted = new ArrayList<>();
  private final List<Integer> moved = new ArrayList<>();

  private final class Replicas implements Admission.Load {
    @Override
    public boolean keepsUp() {
      return keepsUp;
    }

    @Override
    public boolean isSwamped() {
      return swamped;
    }

    @Override
    public long fsyncMillis() {
      return fsyncMillis;
    }

    @Override
    public boolean hasOlderElsewhere(long waitedMillis) {
      return oldestElsewhereMillis > waitedMillis;
    }
  }

  private Admission.Waiter waiter(int number) {
    return new Admission.Waiter() {
      @Override
      public void admit() {
        admitted.add(number);
        admission.setBusy(true);
      }

      @Override
      public boolean offerShorterLine(long waitedMillis) {
        return waitedMillis > otherLineMillis && !moved.contains(number) && moved.add(number);
      }
    };
  }

  private void fillPlaces() {
    IntStream.range(0, Admission.PLACES).forEach(number -> admission.join(waiter(number), 0));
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

    assertThat(admitted).containsExactly(103, 100, 102, 101);
  }

  @Test
  void aNodeWithABacklogAdmitsOnlyAFewUntilThatHasGone() {
    keepsUp = false;
    IntStream.range(0, 10).forEach(number -> admission.join(waiter(number), 0));
    loop.advance(100);
    assertThat(admitted).hasSize(Admission.SURE_PLACES);

    keepsUp = true;
    loop.advance(Admission.LOOK_EVERY_MILLIS);

    assertThat(admitted).hasSize(10);
  }

  @Test
  void thoseWhoHaveWaitedLongestAreOfferedAnotherLineOneAtATime() {
    fillPlaces();
    otherLineMillis = 1000;
    admission.join(waiter(100), 0);
    admission.join(waiter(101), 2000);
    admission.join(waiter(102), 3000);

    loop.advance(Admission.LOOK_EVERY_MILLIS);
    assertThat(moved).containsExactly(102);
    loop.advance(100);
    assertThat(moved).containsExactly(102, 101);
  }

  @Test
  void aNodeThatWasSwampedTakesItsPlacesBackStepByStep() {
    swamped = true;
    IntStream.range(0, 100).forEach(number -> admission.join(waiter(number), 0));
    loop.advance(5000);
    swamped = false;

    for (int places = Admission.SURE_PLACES; places <= Admission.PLACES; places *= 2) {
      assertThat(admitted).hasSize(places);
      loop.advance(Admission.DOUBLE_EVERY_MILLIS);
    }
    assertThat(admitted).hasSize(Admission.PLACES);
  }

  @Test
  void aNodeThatOnlyWaitsForASlowDiskKeepsAllItsPlaces() {
    swamped = true;
    fsyncMillis = 500;
    oldestElsewhereMillis = 60_000;
    IntStream.range(0, 100).forEach(number -> admission.join(waiter(number), 0));

    loop.advance(1000);

    assertThat(admitted).hasSize(Admission.PLACES);
  }

  @Test
  void slowFsyncsAreNoExcuseForANodeWhoseTimersAreLateToo() {
    swamped = true;
    fsyncMillis = 500;
    Loop starved =
        new Loop() {
          @Override
          public void execute(Runnable task) {
            after(0, task);
          }

          @Override
          public Timer after(long delayMillis, Runnable task) {
            return loop.after(delayMillis + 180, task);
          }

          @Override
          public long nowMillis() {
            return loop.nowMillis();
          }
        };
    admission = new Admission(starved, new Replicas());
    IntStream.range(0, 100).forEach(number -> admission.join(waiter(number), 0));

    loop.advance(5000);

    assertThat(admitted).hasSize(Admission.SURE_PLACES);
  }

  @Test
  void aSwampedNodeLetsAnOlderDeviceAtAnotherGatewayGoFirst() {
    swamped = true;
    oldestElsewhereMillis = 60_000;
    IntStream.range(0, 10).forEach(number -> admission.join(waiter(number), 0));
    swamped = false;
    loop.advance(20_000);
    assertThat(admitted).isEmpty();

    admission.join(waiter(100), 60_000);
    assertThat(admitted).containsExactly(100);

    oldestElsewhereMillis = 0;
    loop.advance(Admission.LOOK_EVERY_MILLIS);
    assertThat(admitted).containsExactly(100, 0);
  }

  @Test
  void aNodeWithTimeToSpareWaitsForNoOtherLine() {
    oldestElsewhereMillis = 60_000;
    IntStream.range(0, 10).forEach(number -> admission.join(waiter(number), 0));
    assertThat(admitted).hasSize(10);
  }

  @Test
  void aFullLineTakesNobody() {
    int room = Admission.PLACES + Admission.MAX_WAITING;
    assertThat(IntStream.range(0, room)).allMatch(number -> admission.join(waiter(number), 0));
    assertThat(admission.join(waiter(room), 0)).isFalse();
  }
}
