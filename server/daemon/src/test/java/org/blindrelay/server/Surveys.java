package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.trust.StoreTrust;

/** Waiting for a cluster's status. */
final class Surveys {
  private Surveys() {}

  /** Has node 0 of three take what is in its store's place, as once its peers have answered. */
  static void peersAreCurrent(StoreTrust trust) {
    FailureDetector heard = new FailureDetector();
    List.of(1, 2).forEach(peer -> heard.heard(peer, List.of()));
    trust.vouchedFor(trust.charter().version());
    trust.replaceIfUnneeded(trust.charter().map(), heard);
  }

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
