package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class GreetingsTest {
  private final Greetings greetings = new Greetings();
  private final List<Integer> waits = new ArrayList<>();
  private int turn;

  /** It needs three steps. */
  private final class Caller implements Runnable {
    final int cameAt = turn;
    int steps;

    @Override
    public void run() {
      if (++steps < 3) {
        greetings.add(this, true);
      } else {
        waits.add(turn - cameAt);
      }
    }
  }

  @Test
  void underFarTooManyCallersEachHandshakeThatIsBegunEndsAtOnce() {
    Deque<Caller> open = new ArrayDeque<>();
    for (; turn < 200; turn++) {
      for (int i = 0; i < 8 * Greetings.FIRST_STEPS_PER_TURN; i++) {
        open.add(new Caller());
        greetings.add(open.getLast(), false);
      }
      while (open.size() > 1000) {
        greetings.remove(open.remove());
      }
      greetings.runSome();
    }

    assertThat(waits).hasSizeGreaterThan(2 * 195 * Greetings.FIRST_STEPS_PER_TURN);
    assertThat(waits).allMatch(turns -> turns <= 2);
  }

  @Test
  void aFewAreGreetedInTheirOrder() {
    for (int i = 0; i < Greetings.CROWD; i++) {
      int number = i;
      greetings.add(() -> waits.add(number), false);
    }
    while (!greetings.isEmpty()) {
      greetings.runSome();
    }

    assertThat(waits).hasSize(Greetings.CROWD).isSorted();
  }
}
