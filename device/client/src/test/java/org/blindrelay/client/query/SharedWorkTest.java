package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedWorkTest {
  private final SharedWork<Integer> work = new SharedWork<>();

  @Test
  void resultsComeInOrderEvenWhileEveryThreadOfThePoolIsBlocked() {
    int threads = ForkJoinPool.getCommonPoolParallelism();
    Semaphore gate = new Semaphore(0);
    try {
      for (int i = 0; i < threads; i++) {
        ForkJoinPool.commonPool().execute(gate::acquireUninterruptibly);
      }
      IntStream.range(0, 500).forEach(i -> work.add(() -> i));
      assertThat(work.results()).isEqualTo(IntStream.range(0, 500).boxed().toList());
    } finally {
      gate.release(threads);
    }
  }

  @Test
  void aFailureOnAnyThreadReachesTheCaller() {
    IntStream.range(0, 500).forEach(i -> work.add(() -> 1 / (i - 3)));
    assertThatThrownBy(work::results).isInstanceOf(ArithmeticException.class);
  }
}
