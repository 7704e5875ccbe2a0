package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Admission admission = new Admission();
  private final List<Integer> admitted = new ArrayList<>();

  private Admission.Waiter waiter(int number) {
    return () -> {
      admitted.add(number);
      admission.setBusy(true);
    };
  }

  @Test
  void eachFreedPlaceGoesToTheFirstWhoStillWaits() {
    IntStream.range(0, Admission.PLACES).forEach(number -> admission.join(waiter(number), false));
    admitted.clear();
    Admission.Waiter impatient = waiter(101);
    List.of(waiter(100), impatient, waiter(102), waiter(103))
        .forEach(one -> admission.join(one, false));
    assertThat(admitted).isEmpty();

    admission.leave(impatient);
    admission.setBusy(false);
    admission.setBusy(false);

    assertThat(admitted).containsExactly(100, 102);
  }

  @Test
  void aSyncThatLostItsLinkGoesAheadOfThoseThatHaveNotBegun() {
    IntStream.rangeClosed(0, Admission.PLACES)
        .forEach(number -> admission.join(waiter(number), false));
    admitted.clear();
    admission.join(waiter(100), true);

    admission.setBusy(false);

    assertThat(admitted).containsExactly(100);
  }

  @Test
  void aFullLineTakesNobody() {
    int room = Admission.PLACES + Admission.MAX_WAITING;
    assertThat(IntStream.range(0, room)).allMatch(number -> admission.join(waiter(number), false));
    assertThat(admission.join(waiter(room), false)).isFalse();
  }
}
