package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Popularity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thirty tablets stay online in a space whose replicas each push to ten links a second. */
class PacedPushStoriesTest {
  private static final int READERS = 30;
  private static final int CROWD = 10;

  private final Quay quay = new Quay(Scenario.Host.HONEST, READERS + 1, 2 * MILLI);
  private final List<Tablet> tablets = quay.world.tablets.subList(1, READERS + 1);
  private final Hash board = quay.found(tablets.toArray(Tablet[]::new));
  private final List<BackgroundRun> readers = new ArrayList<>();
  private final List<Tablet> pushedTo = new ArrayList<>();

  @BeforeEach
  void goOnline() {
    quay.world.popularity = new Popularity(Popularity.DEFAULT.sends(), CROWD);
    quay.world.servers.forEach(Server::configure);
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now()));
    quay.awaitVoting();
    quay.world.tablets.forEach(quay::upToDate);
    for (Tablet tablet : tablets) {
      readers.add(BackgroundRun.start(tablet.run(), Duration.ofMinutes(2), Duration.ofMinutes(5)));
    }
    quay.scheduler.sleep(2 * SECOND);
    quay.loses =
        (from, frame) -> {
          Tablet reader = quay.world.tabletOf(from.other().program());
          return frame.hasPush() && reader != null && !pushedTo.add(reader);
        };
  }

  @Test
  void pushesKeepToTheRateHoweverManyPostsThereAreAndEveryReaderGetsEveryPost() {
    long start = quay.scheduler.now();
    for (int post = 0; post < 20; post++) {
      quay.edit(quay.admin, board, 1);
      quay.upToDate(quay.admin);
    }
    long steps = (quay.scheduler.now() - start) / (100 * MILLI);
    assertThat(pushedTo).hasSizeLessThanOrEqualTo(3 * (int) steps);

    quay.scheduler.sleep(4 * SECOND);
    assertThat(pushedTo).hasSizeBetween(READERS, 2 * READERS);
    assertThat(readers).allMatch(reader -> reader.changesReceived() == 20 && reader.isAtRest());
  }

  @Test
  void theAuthorOfTheNewestPostIsStillToldOfThoseBefore() {
    tablets.forEach(tablet -> quay.edit(tablet, board, 1));
    quay.scheduler.sleep(5 * SECOND);
    assertThat(readers).allMatch(reader -> reader.changesReceived() == READERS - 1);
  }

  @Test
  void aReaderThatIsRemovedWhileItWaitsItsTurnIsToldNothing() {
    quay.edit(quay.admin, board, 1);
    quay.upToDate(quay.admin);
    List<Tablet> removed = tablets.subList(0, READERS / 2);
    removed.forEach(tablet -> core(quay.admin).remove(board, tablet.name));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(50 * MILLI);
    pushedTo.clear();

    quay.scheduler.sleep(5 * SECOND);
    assertThat(pushedTo).isNotEmpty().doesNotContainAnyElementsOf(removed);
  }
}
