package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.sync.background.Background;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of four nodes fails under tablets that are online and idle. All times are simulated. */
class IdleFollowerStoriesTest {
  private static final int FOLLOWERS = 30;

  private final Quay quay = new Quay(HONEST, 4, FOLLOWERS + 1, 2 * MILLI);
  private final List<Tablet> tablets = quay.world.tablets.subList(1, FOLLOWERS + 1);
  private final Hash space = quay.found(tablets.toArray(Tablet[]::new));
  private final List<BackgroundRun> followers = new ArrayList<>();
  private int dials;
  private int wholeSyncs;
  private int leases;

  @BeforeEach
  void goOnline() {
    quay.world.tablets.forEach(quay::upToDate);
    for (Tablet tablet : tablets) {
      followers.add(
          BackgroundRun.start(tablet.run(), Duration.ofMinutes(2), Duration.ofMinutes(5)));
    }
    quay.scheduler.sleep(100 * SECOND); // The next renewal is over a minute away.
    quay.loses = this::count;
    quay.world.servers.get(0).kill(quay.scheduler.now() + 2 * SECOND);
  }

  private boolean count(Socket from, Frame frame) {
    if (quay.world.tabletOf(from.program()) != null) {
      dials += frame.hasHello() ? 1 : 0;
      wholeSyncs += frame.getRead().getWatch() && !frame.getRead().getNonce().isEmpty() ? 1 : 0;
      leases += frame.getRead().getLeaseMs() > 0 ? 1 : 0;
    }
    return false;
  }

  @Test
  void theySpreadTheirSyncsAndDialsAndTakeNoLease() {
    List<Background.Status> before = followers.stream().map(BackgroundRun::status).toList();
    quay.scheduler.sleep(SECOND / 2);
    assertThat(dials).isZero();
    assertThat(wholeSyncs).isLessThan(FOLLOWERS / 2);

    quay.scheduler.sleep(30 * SECOND);
    assertThat(dials).isGreaterThan(FOLLOWERS / 2);
    assertThat(wholeSyncs).isGreaterThan(FOLLOWERS / 2);
    assertThat(leases).isZero();
    assertThat(followers).map(BackgroundRun::status).isEqualTo(before);
  }

  @Test
  void anEditIsSavedAtOnce() {
    quay.scheduler.sleep(100 * MILLI);
    tablets.forEach(tablet -> quay.edit(tablet, space, 1));
    quay.scheduler.sleep(SECOND);
    assertThat(followers).allMatch(follower -> follower.changesSent() == 1);
  }

  @Test
  void allHearOfAnEditWhileTheNodeIsDown() {
    quay.scheduler.sleep(100 * MILLI);
    assertAllHearOfAnEditWithin(2 * SECOND);
  }

  @Test
  void allHearOfEditsOnceTheNodeIsBackAndHasForgottenThem() {
    quay.scheduler.sleep(3 * SECOND);
    assertAllHearOfAnEditWithin(SECOND);
    assertAllHearOfAnEditWithin(SECOND);
  }

  private void assertAllHearOfAnEditWithin(long time) {
    long before = followers.get(0).changesReceived();
    quay.edit(quay.admin, space, 1);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(time);
    assertThat(followers).allMatch(follower -> follower.changesReceived() == before + 1);
  }
}
