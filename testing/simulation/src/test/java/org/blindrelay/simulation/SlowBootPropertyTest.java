package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After a power cut one replica stays down and another node boots late. Two replicas ack an edit.
 * Then one of them goes back to the power cut and the other dies, as the first returns.
 */
@Tag("slow")
class SlowBootPropertyTest {
  private static final long NEVER = 100_000 * SECOND;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allServeWithNoCommandAndNoCopyFromThePowerCutHidesTheEdit(int seed) {
    Quay quay = new Quay(seed, new Scenario(HONEST, 6 + seed % 3, 12, 1, 3, 0, 0, 0), 20 * MILLI);
    Scheduler dice = quay.scheduler;
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    dice.sleep(5 * SECOND);
    List<Server> replicas = new ArrayList<>(quay.world.replicasOf(space));
    Collections.shuffle(replicas, dice.random);
    Server dead = replicas.get(0);
    Server copied = replicas.get(1);
    List<Server> rest = quay.world.servers.stream().filter(one -> !one.equals(dead)).toList();
    Server slow = dice.pick(rest);

    long last = dice.now() + dice.span(SECOND, 90 * SECOND);
    dead.cutPower(NEVER);
    rest.forEach(one -> one.cutPower(one.equals(slow) ? last : dice.now() + SECOND));
    quay.world.servers.forEach(Server::loseMark);
    Disk copy = copied.disk().backUp();
    dice.sleep(last - dice.now() + MILLI);
    assertThat(dice.await(20 * SECOND, () -> rest.stream().allMatch(Server::isVoting))).isTrue();

    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    replicas.get(2).kill(NEVER);
    copied.replaceDisk(copy, 0);
    copied.loseMark();
    dead.kill(0);
    dice.sleep(40 * SECOND);
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();

    replicas.get(2).kill(0);
    quay.awaitVoting();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }
}
