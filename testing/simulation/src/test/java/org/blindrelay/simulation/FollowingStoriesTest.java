package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** Replicas that are level ask each other nothing, and one that is not catches up in seconds. */
class FollowingStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 10 * MILLI);
  private final Hash space = quay.found(quay.anna);
  private final List<Frame> sent = new ArrayList<>();

  FollowingStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(60 * SECOND);
    quay.loses = (from, frame) -> !sent.add(frame);
  }

  @Test
  void anIdleClusterSendsOneFrameToEachPeerEveryFewSecondsAndItsReply() {
    quay.scheduler.sleep(60 * SECOND);

    assertThat(sent).allMatch(frame -> frame.hasNews() || frame.hasPulse());
    assertThat(sent).hasSizeBetween(1, 3 * 2 * 2 * 16);
  }

  @Test
  void editsThatReachAllThreeReplicasAreRarelyAskedAbout() {
    for (int second = 0; second < 30; second++) {
      quay.edit(quay.anna, space, 1);
      quay.upToDate(quay.anna);
      quay.scheduler.sleep(SECOND);
    }

    assertThat(sent).filteredOn(Frame::hasFollow).hasSizeBetween(6, 12);
  }

  @Test
  void aReplicaThatMissesAnUploadHasItWithinThreeSeconds() {
    assertThat(timeToTheThirdCopy(frame -> false)).isLessThan(3 * SECOND);
  }

  @Test
  void aLostAnnouncementIsNoticedAtTheNext() {
    Predicate<Frame> namesItems =
        frame ->
            frame.getNews().getPartitionsList().stream()
                .anyMatch(one -> one.getGrowth().getSpacesCount() > 0);

    assertThat(timeToTheThirdCopy(namesItems)).isLessThan(7 * SECOND);
  }

  @Test
  void aReplicaThatHearsNoAnnouncementsKeepsARequestOpenInstead() {
    assertThat(timeToTheThirdCopy(Frame::hasNews)).isLessThan(8 * SECOND);
    quay.scheduler.sleep(10 * SECOND);

    assertThat(timeToTheThirdCopy(Frame::hasNews)).isLessThan(3 * SECOND / 2);
  }

  /** Of an edit whose upload is lost on its way to one replica, as are these other frames. */
  private long timeToTheThirdCopy(Predicate<Frame> alsoLost) {
    List<Frame> lostPuts = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            alsoLost.test(frame)
                || (frame.hasPut()
                    && !frame.getPut().getQuery()
                    && frame.getSession() != 0
                    && lostPuts.isEmpty()
                    && lostPuts.add(frame));
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    long ackedAt = quay.scheduler.now();
    var item = lostPuts.get(0).getPut().getItems(0);

    assertThat(quay.world.servers).filteredOn(server -> server.everFsynced(item)).hasSize(2);
    quay.scheduler.await(
        60 * SECOND, () -> quay.world.servers.stream().allMatch(one -> one.everFsynced(item)));
    return quay.scheduler.now() - ackedAt;
  }
}
