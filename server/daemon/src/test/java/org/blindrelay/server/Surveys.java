package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Waiting for a cluster's status. */
final class Surveys {
  private Surveys() {}

  /** Returns the very status that was wanted. The cluster moves on, so the next may differ. */
  static ClusterStatus await(Operator operator, Duration limit, Predicate<ClusterStatus> wanted) {
    AtomicReference<ClusterStatus> last = new AtomicReference<>();
    Polling.until(
        limit,
        () -> {
          last.set(operator.status());
          return wanted.test(last.get());
        });
    assertThat(last.get()).matches(wanted);
    return last.get();
  }
}
