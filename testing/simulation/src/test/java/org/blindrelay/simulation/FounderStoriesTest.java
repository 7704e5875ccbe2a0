package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Instant;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Generation;
import org.blindrelay.simulation.machine.Disk;
import org.junit.jupiter.api.Test;

class FounderStoriesTest {
  @Test
  void aReplicaWhosePeersAreBothGivenUpReadsTheOtherFoundersBeforeItVotes() {
    Quay quay =
        new Quay(1, new Scenario(Scenario.Host.FORGETFUL, 4, 1, 1, 3, 0, 0, 0, true), MILLI);
    World world = quay.world;
    Hash space = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(5 * SECOND);
    Server replica = world.servers.get(0);
    Disk backup = replica.disk().backUp();
    Generation generation =
        new Generation(ClusterConfig.founding(world.map), 0, Instant.parse("2026-01-01T00:00:00Z"));
    for (int node : List.of(1, 2)) {
      world.servers.get(node).die();
      generation.enter(node, world.map.nodes().get(node), ClusterMap.State.LOST);
    }
    world.decided(generation.build().map());
    world.servers.forEach(Server::configure);

    replica.restore(world.newDisk(), quay.scheduler.now());
    world.servers.get(3).restore(backup.backUp(), quay.scheduler.now() + 30 * SECOND);
    world.servers.forEach(Server::confirm);

    assertThat(quay.scheduler.await(25 * SECOND, replica::isVoting)).isFalse();
    assertThat(quay.scheduler.await(60 * SECOND, replica::isVoting)).isTrue();
    assertThat(replica.disk().bodies()).containsAll(backup.bodies());
  }
}
