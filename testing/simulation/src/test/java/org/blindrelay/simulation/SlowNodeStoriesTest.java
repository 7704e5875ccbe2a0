package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

/** Tablets arrive while nodes take long over every frame, but do answer. Times are simulated. */
class SlowNodeStoriesTest {
  private static final int TABLETS = 60;
  private static final long LAG = 35 * MILLI;

  private final Quay quay = new Quay(HONEST, TABLETS, 4 * MILLI);
  private final List<String> sentOnBy = new ArrayList<>();
  private final List<String> spareCopiesFor = new ArrayList<>();

  /** Returns each sync's length, by its turn. */
  private NavigableMap<Integer, Long> arriveWithSlowNodes(int count) {
    List<Tablet> tablets = quay.world.tablets;
    List<Hash> spaces =
        tablets.stream()
            .map(one -> one.equals(quay.admin) ? quay.found() : quay.found(one))
            .toList();
    tablets.forEach(quay::upToDate);
    for (int node = 0; node < count; node++) {
      quay.world.network.place(Server.host(node), LAG);
    }
    quay.loses =
        (from, frame) -> {
          if (frame.getRequest() == 0 && frame.getRefusal().getDetail().equals("it is slow")) {
            sentOnBy.add(from.program().host());
          }
          if (frame.getSpareCopy()) {
            spareCopiesFor.add(from.other().program().host());
          }
          return false;
        };
    NavigableMap<Integer, Long> took = new TreeMap<>();
    for (int i = 0; i < TABLETS; i++) {
      int turn = i;
      quay.edit(tablets.get(i), spaces.get(i), 1);
      long start = quay.scheduler.now();
      Uplink.sync(
          tablets.get(i).run(),
          SyncOptions.defaults(),
          result -> {
            if (result.upToDate()) {
              took.put(turn, quay.scheduler.now() - start);
            }
          });
      quay.scheduler.sleep(40 * MILLI);
    }
    assertThat(quay.scheduler.await(30 * SECOND, () -> took.size() == TABLETS)).isTrue();
    return took;
  }

  @Test
  void aGatewayThatLagsSendsItsSyncsOn() {
    NavigableMap<Integer, Long> took = arriveWithSlowNodes(1);
    assertThat(took.tailMap(TABLETS / 2).values()).allMatch(time -> time < 600 * MILLI);
    assertThat(sentOnBy).containsOnly(Server.host(0));
  }

  @Test
  void onlyASlowNodeMayPutUploadsOff() {
    arriveWithSlowNodes(1);
    assertThat(spareCopiesFor).containsOnly(Server.host(0));
  }

  @Test
  void nobodyIsSentOnWhileAllNodesAreAsSlow() {
    arriveWithSlowNodes(quay.world.servers.size());
    assertThat(sentOnBy).isEmpty();
  }
}
