package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import org.blindrelay.reconcile.Loop;
import org.junit.jupiter.api.Test;

class WritePaceTest {
  private final TreeMap<Long, Runnable> timers = new TreeMap<>();
  private long now;
  private int waiting;
  private final Loop clock =
      new Loop() {
        @Override
        public void execute(Runnable task) {
          task.run();
        }

        @Override
        public Timer after(long delayMillis, Runnable task) {
          timers.put(now + delayMillis, task);
          return () -> timers.values().remove(task);
        }

        @Override
        public long nowMillis() {
          return now;
        }
      };
  private final WritePace pace = new WritePace(clock, 1, Runnable::run);

  private int waitingAfter(int writes, long nowMillis) {
    now = nowMillis;
    while (!timers.isEmpty() && timers.firstKey() <= now) {
      timers.pollFirstEntry().getValue().run();
    }
    for (int i = 0; i < writes; i++) {
      waiting++;
      pace.write(() -> waiting--);
    }
    return waiting;
  }

  @Test
  void aBurstAndThenAModestRateNeverWait() {
    assertThat(waitingAfter(150, 0)).isZero();
    for (int millis = 1; millis < 5000; millis++) {
      assertThat(waitingAfter(1, millis)).isZero();
    }
  }

  @Test
  void aFloodWaitsOnlyBrieflyAndLeavesNoDebt() {
    assertThat(waitingAfter(100_000, 0)).isPositive();
    assertThat(waitingAfter(0, 8)).isZero();
    assertThat(waitingAfter(10, 20)).isZero();
  }
}
