package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import org.blindrelay.format.Hash;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.simulation.machine.Line;
import org.junit.jupiter.api.Test;

/** A ship's short, thin connections bring a file up over a longer time than the scrub's grace. */
class SlowUploadStoriesTest {
  private static final int GRACE_MILLIS = 90_000;
  private static final int MAX_SYNCS = 30;

  @Test
  void anUploadThatKeepsGoingEnds() {
    Quay quay = new Quay(Scenario.Host.HONEST, 3, 2 * MILLI);
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.scrubPolicy = new ScrubPolicy(16 << 20, 5000, GRACE_MILLIS);
    quay.world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    quay.attach(quay.anna, space, 5_000_000);
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 100, MILLI), new Line(quay.scheduler, 100, MILLI));
    long start = quay.scheduler.now();

    for (int syncs = 1; !quay.sync(quay.anna).upToDate(); syncs++) {
      assertThat(syncs).isLessThan(MAX_SYNCS);
      quay.scheduler.sleep(40 * SECOND);
    }

    assertThat(quay.scheduler.now() - start).isGreaterThan(3 * GRACE_MILLIS * MILLI);
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isGreaterThan(5_000_000);
  }
}
