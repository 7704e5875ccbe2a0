package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The round trips that one tablet saves by satellite. All times are simulated. */
class FarLinkStoriesTest {
  private static final int NEWS_BYTES = 1_500_000;

  private Quay quay;
  private Hash space;
  private Line down;
  private final List<SyncResult> results = new ArrayList<>();

  /** Anna has a shipmate's edit and one of her own, and the office has posted a photo. */
  private void sail(long seed, long kilobitsDown) {
    quay = new Quay(seed, new Scenario(HONEST, 3, 1, 1, 3, 0, 0, 0), 400 * MILLI);
    quay.stopScrubbing();
    space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.attach(quay.admin, space, NEWS_BYTES);
    quay.upToDate(quay.admin);
    quay.edit(quay.ben, space, 1);
    quay.meet(quay.ben, quay.anna);
    down = new Line(quay.scheduler, kilobitsDown, 50 * MILLI);
    quay.throttle(quay.anna, new Line(quay.scheduler, 5000, 50 * MILLI), down);
  }

  /** Leaves the changes of a bundle over the size of a fragment to be sealed by the sync. */
  private void annaWritesMuch() {
    while (quay.anna.run().bundleLimit < 1000) {
      quay.anna.crash(quay.scheduler.now());
      quay.scheduler.sleep(SECOND);
    }
    for (int i = 0; i < 400; i++) {
      Writer.editOnce(quay.anna.run(), new Edits.Place(space, "log"));
    }
  }

  @Test
  void theLeasedReadLeavesWhileTheLastOfTheDownloadArrives() {
    sail(1, 3000);
    List<Long> leftAtRead = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            sends(quay.anna, from)
                && frame.getRead().getLeaseMs() > 0
                && !leftAtRead.add(NEWS_BYTES - from.bytesReceived());

    quay.upToDate(quay.anna);

    assertThat(leftAtRead).singleElement().matches(left -> left > 100_000 && left < 600_000);
    assertThat(down.carriedBytes()).isLessThan(NEWS_BYTES + 20_000);
  }

  @Test
  void aNewBundleLeavesBeforeTheQueryIsAnsweredAndOnlyOnce() {
    sail(1, 3000);
    annaWritesMuch();
    long[] early = {0};
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && from.bytesReceived() < 100) {
            early[0] += frame.getPut().getFragment().getData().size();
          }
          return false;
        };

    SyncResult result = quay.sync(quay.anna);

    assertThat(result.upToDate()).isTrue();
    assertThat(early[0]).isGreaterThan(16_384);
    assertThat(result.bytesSent()).isLessThan(early[0] + 5000);
  }

  /** For more, set -Dvoyages=200. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("voyages", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverBreaksMeanwhileUpToDateHasAllThatWasAcked(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    sail(seed, 2000 + random.nextInt(4000));
    annaWritesMuch();
    List<Hash> acked = new ArrayList<>();
    List<Hash> missed = new ArrayList<>();
    SyncListener office =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            acked.add(item.id());
          }
        };
    Uplink.sync(
        quay.anna.run(),
        SyncOptions.defaults(),
        result -> {
          SpaceStore stored = Quay.core(quay.anna).verifiedStore().store().space(space);
          acked.stream().filter(id -> !stored.holds(id)).forEach(missed::add);
          results.add(result);
        });
    quay.scheduler.after(random.nextInt(8000) * MILLI, () -> breakSomething(random));
    quay.world.network.place(quay.admin.run().program.host(), MILLI);
    for (int edits = 0; results.isEmpty() && edits < 200; edits++) {
      quay.edit(quay.admin, space, 1);
      quay.sync(quay.admin, SyncOptions.defaults().withListener(office));
      quay.scheduler.sleep(random.nextInt(400) * MILLI);
    }

    assertThat(results).singleElement().matches(SyncResult::upToDate);
    assertThat(acked).isNotEmpty();
    assertThat(missed).isEmpty();
  }

  private void breakSomething(Random random) {
    if (random.nextBoolean()) {
      quay.world.servers.get(random.nextInt(3)).kill(quay.scheduler.now() + 5 * SECOND);
    } else {
      quay.world.network.hangUp(quay.anna.run().program);
    }
  }
}
