package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;

/** The loss of two replicas' disks, and the operator without whom neither may vote again. */
final class DoubleLoss {
  /** Longer than a replica that did not wait would take to vote. */
  private static final long OPERATOR_COMES_AFTER = 8 * SECOND;

  private final World world;
  private final Scheduler dice;
  private long operatorAwayUntil;

  DoubleLoss(World world) {
    this.world = world;
    this.dice = world.scheduler;
  }

  /** Past the fault model. The third replica still knows that the two have voted before. */
  void strike() {
    int partition = dice.between(0, world.map.partitions().size() - 1);
    List<Server> replicas = new ArrayList<>(replicasOf(partition));
    if (replicas.stream().anyMatch(one -> one.isBlank() || one.hasGhost())
        || world.rolledBackAt >= 0) {
      return;
    }
    Collections.shuffle(replicas, dice.random);
    world.note("two replicas wiped", replicas.subList(0, 2));
    replicas.subList(0, 2).forEach(one -> one.replaceDisk(world.newDisk(), dice.now()));
    world.rolledBackAt = dice.now();
    operatorAwayUntil = dice.now() + OPERATOR_COMES_AFTER;
    watch(partition, replicas, replicas.stream().map(Server::disk).toList());
  }

  private void watch(int partition, List<Server> replicas, List<Disk> disks) {
    if (replicas.stream().map(Server::disk).toList().equals(disks)
        && replicas.stream().noneMatch(Server::isConfirmed)) {
      for (Server wiped : replicas.subList(0, 2)) {
        if (partitionsIn(Phase.VOTING, wiped).anyMatch(number -> number == partition)) {
          throw new Violation(
              "restore: " + wiped + " votes, though two disks were lost and nobody has confirmed");
        }
      }
      dice.after(SECOND / 2, () -> watch(partition, replicas, disks));
    }
  }

  /** Goes on for ever. It leaves a replica waiting that has no cause to, so that the run fails. */
  void confirmWhenDue() {
    boolean due =
        world.servers.stream()
            .flatMapToInt(server -> partitionsIn(Phase.UNCONFIRMED, server))
            .anyMatch(number -> replicasOf(number).stream().filter(Server::isBlank).count() >= 2);
    if (due && dice.now() >= operatorAwayUntil) {
      world.note("operator confirms a restore", "");
      world.servers.forEach(Server::confirm);
    }
    dice.after(SECOND, this::confirmWhenDue);
  }

  private List<Server> replicasOf(int partition) {
    return world.map.partitions().get(partition).replicas().stream()
        .map(world.servers::get)
        .toList();
  }

  private static IntStream partitionsIn(Phase phase, Server server) {
    return Stream.ofNullable(server.report())
        .flatMap(List::stream)
        .filter(report -> report.phase() == phase)
        .mapToInt(PartitionReport::partition);
  }
}
