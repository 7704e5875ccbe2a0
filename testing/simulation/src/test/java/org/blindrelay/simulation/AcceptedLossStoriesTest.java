package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Test;

/** Of a partition's replicas the third is down, and the other two ack something and are lost. */
class AcceptedLossStoriesTest {
  private static final long NEVER = 100_000 * SECOND;
  private static final int NODES = 8;

  private final Quay quay =
      new Quay(
          1, new Scenario(Scenario.Host.FORGETFUL, NODES, 16, 1, 3, 0, 0, 0, true), 20 * MILLI);
  private final Authority authority = new Authority(quay.world);

  @Test
  void otherPartitionsKeepTheirVotesThoughAnotherNodeIsDownAndOneRestarts() {
    List<Server> replicas = quay.world.replicasOf(quay.found());
    List<Server> others =
        quay.world.servers.stream().filter(one -> !replicas.contains(one)).toList();
    quay.scheduler.sleep(5 * SECOND);
    others.get(0).kill(NEVER);
    others.get(1).kill(quay.scheduler.now() + SECOND);

    acceptLoss(replicas.subList(0, 2));
    quay.scheduler.sleep(10 * SECOND);

    assertThat(quay.world.map.generation()).isPositive();
    List<Integer> sound =
        IntStream.range(0, 16).filter(one -> running(one).count() >= 2).boxed().toList();
    assertThat(sound)
        .hasSizeGreaterThan(4)
        .allMatch(partition -> running(partition).allMatch(one -> one.votesIn(partition)));
  }

  @Test
  void aDeviceThatHearsOfItKnowsThatItMayHoldTheLastCopy() {
    Hash space = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    List<Server> replicas = quay.world.replicasOf(space);
    replicas.get(2).kill(NEVER);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    Restores restores = new Restores(core(quay.anna).verifiedStore().store().engine());
    assertThat(restores.anySinceLastSync(core(quay.anna).map())).isFalse();

    acceptLoss(replicas.subList(0, 2));
    replicas.get(2).kill(0);
    quay.scheduler.sleep(10 * SECOND);

    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(restores.anySinceLastSync(core(quay.anna).map())).isTrue();
  }

  @Test
  void aNoticeThatOnlyTheyHadIsMadeAgainFromItsGrant() {
    List<Server> inbox = quay.world.replicasOf(Notice.inboxOf(quay.ben.id));
    Hash space =
        Stream.generate(() -> quay.found(quay.anna))
            .filter(one -> quay.world.replicasOf(one).stream().noneMatch(inbox::contains))
            .findFirst()
            .orElseThrow();
    quay.world.tablets.forEach(quay::upToDate);
    inbox.get(2).kill(NEVER);
    quay.grant(space, quay.ben);
    quay.upToDate(quay.admin);

    acceptLoss(inbox.subList(0, 2));
    inbox.get(2).kill(0);
    authority.start();
    assertThat(
            quay.scheduler.await(
                120 * SECOND, () -> inbox.stream().limit(2).noneMatch(Server::isMember)))
        .isTrue();
    quay.upToDate(quay.ben);

    assertThat(Quay.isMember(quay.ben, space)).isTrue();
  }

  private void acceptLoss(List<Server> lost) {
    lost.forEach(Server::die);
    List<Integer> nodes = lost.stream().map(Server::node).toList();
    assertThat(authority.order(Order.newBuilder().addAllLose(nodes))).isTrue();
    quay.world.servers.forEach(one -> one.adopt(quay.world.map));
  }

  private Stream<Server> running(int partition) {
    return quay.world.map.partitions().get(partition).replicas().stream()
        .map(quay.world.servers::get)
        .filter(one -> one.program().isAlive());
  }
}
