package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.time.Duration;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.junit.jupiter.api.Test;

/** A small quota that comes back at the default rate of 200 kB/s. Times are simulated. */
class QuotaStoriesTest {
  private static final int QUOTA = 2_000_000;

  /** It never rests, so it meets uploads half way. Its grace is a node's default. */
  private static final ScrubPolicy SCRUB =
      new ScrubPolicy(1 << 19, 100, Duration.ofDays(30).toMillis());

  private final Quay quay = new Quay(Scenario.Host.HONEST, 3, 2 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);

  QuotaStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.quotaBytes = QUOTA;
    quay.world.scrubPolicy = SCRUB;
    quay.world.servers.forEach(Server::configure);
    quay.world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
  }

  @Test
  void aCarrierAtItsOwnQuotaSavesAShipmatesPhotoAtOnceAndTheAuthorPays() {
    // A part that a replica copies from a peer before its Put arrives is charged to nobody there.
    quay.loses = (from, frame) -> frame.hasReplica() && frame.hasObjects();
    int photo = QUOTA * 9 / 10;
    quay.attach(quay.anna, space, photo);
    quay.upToDate(quay.anna);
    quay.attach(quay.ben, space, photo);
    new Meeting(quay.ben.run()).dial(quay.anna);
    quay.scheduler.sleep(1000 * MILLI);

    assertThat(millisToSync(quay.anna)).as("the shortest wait for a quota").isLessThan(1500);

    quay.attach(quay.ben, space, photo);
    assertThat(millisToSync(quay.ben)).isGreaterThan(7000);
  }

  @Test
  void aSyncThatItsQuotaSlowsSendsLittleTwice() {
    quay.attach(quay.anna, space, 20_000_000);

    SyncResult slowed = quay.syncPatiently(quay.anna);

    assertThat(slowed.upToDate()).isTrue();
    assertThat(slowed.bytesSent()).isLessThan(28_000_000);
    assertThat(quay.world.scrubbedBytes).as("scrubbed meanwhile").isGreaterThan(3 * 20_000_000);
  }

  private long millisToSync(Tablet tablet) {
    long start = quay.scheduler.now();
    quay.upToDate(tablet);
    return (quay.scheduler.now() - start) / MILLI;
  }
}
