package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;
import org.junit.jupiter.api.Test;

class ViolationTest {
  @Test
  void oneThatIsLostOnItsWayUpStillEndsTheRun() {
    Scheduler scheduler = new Scheduler(1, null);
    scheduler.after(1, () -> assertThatThrownBy(ViolationTest::breakPromise));

    assertThatThrownBy(() -> scheduler.sleep(10)).hasMessage("P4");
  }

  private static void breakPromise() {
    throw new Violation("P4");
  }
}
