package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

/** A gateway that still answers, but through which a sync cannot end, is left for another. */
class PartlyCutStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 10 * MILLI);
  private final Hash space = quay.found(quay.anna);
  private final List<String> dialled = new ArrayList<>();

  @Test
  void oneThatCannotAckAndCannotReachOneOfTheOthers() {
    quay.world.tablets.forEach(quay::upToDate);
    // A device avoids one of the three, and node 0 is the one that Anna's key picks.
    quay.world.servers.get(1).disk().fullUntil(Long.MAX_VALUE);
    Set<String> cut = Set.of(Server.host(0), Server.host(1));
    quay.loses =
        (from, frame) -> {
          String to = from.other().program().host();
          if (frame.getHello().hasDeviceCredential()) {
            dialled.add(to);
          }
          return cut.contains(from.program().host()) && cut.contains(to);
        };
    quay.scheduler.sleep(10 * SECOND);

    for (int i = 0; i < 8; i++) {
      quay.edit(quay.anna, space, 1);
      quay.upToDate(quay.anna);
    }

    assertThat(dialled).contains(Server.host(1));
  }

  @Test
  void oneWhoseDiskHangsWhileItTakesARevocation() {
    quay.world.tablets.forEach(quay::upToDate);
    long start = quay.scheduler.now();
    quay.loses =
        (from, frame) -> {
          String to = from.other().program().host();
          if (frame.getHello().hasDeviceCredential() && dialled.add(to) && dialled.size() == 1) {
            quay.world.servers.stream()
                .filter(server -> server.program().host().equals(to))
                .forEach(server -> server.disk().stalledUntil(start + 50 * SECOND));
          }
          return false;
        };
    Quay.core(quay.admin).with(parts -> parts.revoker().revoke(quay.ben.name, Erase.NO));
    List<Long> savedAfter = new ArrayList<>();

    Uplink.sync(
        quay.admin.run(),
        SyncOptions.defaults(),
        result ->
            savedAfter.add(result.upToDate() ? quay.scheduler.now() - start : Long.MAX_VALUE));
    quay.scheduler.sleep(120 * SECOND);

    assertThat(savedAfter).singleElement().matches(micros -> micros < 30 * SECOND);
  }
}
