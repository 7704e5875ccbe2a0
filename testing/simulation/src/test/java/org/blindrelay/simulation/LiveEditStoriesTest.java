package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Scheduler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers edit, and sync after each edit, while one server fails. Times are simulated. */
@Tag("slow")
class LiveEditStoriesTest {
  private static final long FAULT = 15 * SECOND;
  private static final long LONGEST_SYNC = 3 * SECOND;

  @Test
  void noSyncWaitsForAFrozenServer() {
    Office office = new Office(1, 0);
    office.anyServer().program().pauseUntil(office.scheduler.now() + FAULT);
    assertThat(office.longestSync()).isLessThan(LONGEST_SYNC);
  }

  @Test
  void noSyncWaitsForADeadServer() {
    Office office = new Office(1, 0);
    office.anyServer().kill(office.scheduler.now() + FAULT);
    assertThat(office.longestSync()).isLessThan(LONGEST_SYNC);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 18})
  void linksThatOpenedWhileTheServersWereSwampedFindAFrozenOneAsSoon(long seed) {
    Office office = new Office(seed, 6 * SECOND);
    office.anyServer().program().pauseUntil(office.scheduler.now() + FAULT);
    assertThat(office.longestSync()).isLessThan(LONGEST_SYNC);
  }

  @Test
  void aReaderDoesNotPayForTheTimeThatAServerStoodStillUnderItsLease() {
    Quay quay = new Quay(HONEST, 3, 60 * MILLI);
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(SECOND);
    Set<String> leasing = new TreeSet<>();
    quay.loses =
        (from, frame) -> {
          if (frame.getRead().getLeaseMs() > 0 && !Quay.sends(quay.anna, from)) {
            leasing.add(from.other().program().host());
          }
          return frame.hasRelease();
        };
    quay.upToDate(quay.anna);
    quay.loses = (from, frame) -> false;
    int frozen =
        IntStream.range(0, 3).filter(n -> leasing.contains(Server.host(n))).min().orElseThrow();
    quay.edit(quay.ben, space, 1);
    Uplink.sync(quay.ben.run(), SyncOptions.defaults(), result -> {});
    Server server = quay.world.servers.get(frozen);
    int stored = server.everFsynced().size();
    assertThat(quay.scheduler.await(SECOND, () -> server.everFsynced().size() > stored)).isTrue();

    server.program().pauseUntil(quay.scheduler.now() + FAULT);
    quay.scheduler.sleep(2 * FAULT);
    quay.world.servers.get((frozen + 1) % 3).kill(quay.scheduler.now() + FAULT);
    long start = quay.scheduler.now();
    assertThat(quay.syncPatiently(quay.anna).problems()).isEmpty();
    assertThat(quay.scheduler.now() - start).isLessThan(LONGEST_SYNC);
  }

  private static final class Office {
    final Quay quay;
    final Scheduler scheduler;
    final List<Hash> spaces = new ArrayList<>();
    long longest;
    int syncing;
    boolean isOver;

    /** The servers answer nothing for {@code swamped} when the devices first connect. */
    Office(long seed, long swamped) {
      quay = new Quay(seed, new Scenario(HONEST, 5, 8, 1, 9, 0, 0, 0), 60 * MILLI);
      scheduler = quay.scheduler;
      List<Tablet> staff = quay.world.tablets.subList(1, quay.world.tablets.size());
      for (int i = 0; i < 4; i++) {
        spaces.add(quay.found(staff.toArray(Tablet[]::new)));
      }
      quay.world.tablets.forEach(quay::upToDate);
      quay.world.servers.forEach(server -> server.program().pauseUntil(scheduler.now() + swamped));
      staff.forEach(tablet -> Uplink.subscribe(tablet.run()));
      scheduler.sleep(swamped + 5 * SECOND);
      staff.forEach(this::editSoon);
      scheduler.sleep(scheduler.span(4 * SECOND, 8 * SECOND));
      longest = 0;
    }

    Server anyServer() {
      return scheduler.pick(quay.world.servers);
    }

    private void editSoon(Tablet tablet) {
      scheduler.after(
          scheduler.span(100 * MILLI, 2 * SECOND), () -> tablet.run().act(run -> edit(tablet)));
    }

    private void edit(Tablet tablet) {
      if (isOver) {
        return;
      }
      long start = scheduler.now();
      syncing++;
      Hash space = scheduler.pick(spaces);
      if (scheduler.chance(0.05)) {
        quay.attach(tablet, space, 50_000);
      } else {
        quay.edit(tablet, space, 1);
      }
      Uplink.sync(
          tablet.run(),
          SyncOptions.defaults(),
          result -> {
            assertThat(result.problems()).isEmpty();
            longest = Math.max(longest, scheduler.now() - start);
            syncing--;
            editSoon(tablet);
          });
    }

    long longestSync() {
      scheduler.sleep(FAULT + 3 * SECOND);
      isOver = true;
      assertThat(scheduler.await(60 * SECOND, () -> syncing == 0)).isTrue();
      return longest;
    }
  }
}
