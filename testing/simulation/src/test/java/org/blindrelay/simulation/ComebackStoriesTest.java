package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.sync.background.Background;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Anna syncs in the background with the default waits, through an outage or a sleep. */
class ComebackStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 600 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final Set<Socket> links = new HashSet<>();
  private final BackgroundRun anna;

  ComebackStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.loses = (from, frame) -> sends(quay.anna, from) && links.add(from) && links.isEmpty();
    anna = BackgroundRun.start(quay.anna.run(), Duration.ofSeconds(1), Duration.ofMinutes(5));
    quay.scheduler.sleep(20 * SECOND);
    assertThat(anna.isAtRest()).isTrue();
  }

  /** The limits are the dials that it took with no brief attempts, and waits of five minutes. */
  @ParameterizedTest
  @CsvSource({"all dead, 392", "two dead, 1232", "no route, 418"})
  void onAMeteredLinkSheIsBackWithin45SecondsOfTheServersAtNoMoreCost(String how, int mostDials) {
    core(quay.anna).run(() -> core(quay.anna).following().coverage().setMetered(true));
    anna.setOnline(true);
    for (int seconds : new int[] {100, 600, 1300}) {
      quay.scheduler.sleep(10 * SECOND);
      long backAt = quay.scheduler.now() + seconds * SECOND;
      switch (how) {
        case "all dead" -> quay.world.servers.forEach(server -> server.kill(backAt));
        case "two dead" -> quay.world.servers.subList(0, 2).forEach(server -> server.kill(backAt));
        default ->
            quay.world.network.add(
                new Weather(
                    Weather.Effect.STALL,
                    (from, to) ->
                        quay.world.tabletOf(from) != null || quay.world.tabletOf(to) != null,
                    frame -> true,
                    1,
                    backAt));
      }
      quay.world.network.dials.clear();
      quay.scheduler.sleep(seconds * SECOND + MILLI);
      assertThat(anna.isAtRest()).isFalse();
      assertThat(dials()).isLessThanOrEqualTo(mostDials);
      quay.awaitVoting();
      assertThat(quay.scheduler.await(45 * SECOND, anna::isAtRest)).isTrue();
    }
  }

  @Test
  void typingWithNoNetworkMakesOneAttemptInFiveSeconds() {
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now() + 900 * SECOND));
    quay.scheduler.sleep(300 * SECOND);
    awaitEndOfSearch();
    long before = quay.world.counts.get("background sync tries again");
    for (int i = 0; i < 40; i++) {
      quay.edit(quay.anna, space, 1);
      quay.scheduler.sleep(SECOND / 2);
    }
    assertThat(quay.world.counts.get("background sync tries again") - before).isBetween(3L, 5L);
  }

  @Test
  void afterASleepInWhichHerLinksDiedSheHearsOfAnEditWithinTenSeconds() {
    Set<Socket> dead = Set.copyOf(links);
    quay.loses = (from, frame) -> dead.contains(from) || dead.contains(from.other());
    long wakesAt = quay.scheduler.now() + 12 * SECOND;
    quay.anna.run().program.pauseUntil(wakesAt);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(wakesAt - quay.scheduler.now());

    assertThat(quay.scheduler.await(10 * SECOND, () -> items(quay.anna) == items(quay.ben)))
        .isTrue();
  }

  /** A thorough attempt outlasts the typing, and no other begins meanwhile. */
  private void awaitEndOfSearch() {
    BooleanSupplier waits = () -> anna.status().state() == Background.State.WAITING;
    long began;
    do {
      assertThat(quay.scheduler.await(60 * SECOND, () -> !waits.getAsBoolean())).isTrue();
      began = quay.scheduler.now();
      assertThat(quay.scheduler.await(60 * SECOND, waits)).isTrue();
    } while (quay.scheduler.now() - began < 10 * SECOND);
  }

  private int dials() {
    return quay.world.network.dials.getOrDefault(quay.anna.toString(), 0);
  }

  private long items(Tablet tablet) {
    return core(tablet).verifiedStore().store().space(space).end().position();
  }
}
