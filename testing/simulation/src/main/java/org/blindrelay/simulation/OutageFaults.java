package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.simulation.machine.Scheduler;

/** Faults that outlast a node's patience with its notaries, and notaries that leave for good. */
final class OutageFaults {
  private final World world;
  private final Scheduler dice;
  private final Operator operator;

  OutageFaults(World world, Operator operator) {
    this.world = world;
    this.dice = world.scheduler;
    this.operator = operator;
  }

  List<Runnable> all() {
    return List.of(
        () -> notariesDie(dice.pick(world.servers)),
        () -> slowFsyncs(dice.pick(world.servers)),
        this::powerCutWithLateStarts,
        () -> notaryLeaves(dice.pick(world.servers)));
  }

  private long outage() {
    return world.endOfFault(20 * SECOND, 60 * SECOND);
  }

  private void notariesDie(Server server) {
    world.note("most of a server's notaries die", server);
    for (int node : server.notaries()) {
      if (dice.chance(0.8)) {
        world.servers.get(node).kill(outage());
      }
    }
  }

  private void slowFsyncs(Server server) {
    world.note("server's fsyncs take 2 s", server);
    server.disk().slowFsyncs(2 * SECOND, outage());
  }

  private void powerCutWithLateStarts() {
    world.note("power cut with late starts", "");
    for (Server server : world.servers) {
      server.cutPower(dice.chance(0.3) ? outage() : world.endOfFault(MILLI, 3 * SECOND));
      server.loseMark();
    }
  }

  /** It dies and is given up before the server has had the time to choose another. */
  private void notaryLeaves(Server server) {
    if (!server.notaries().isEmpty()) {
      Server notary = world.servers.get(dice.pick(server.notaries()));
      if (FaultModel.mayLoseForGood(world, notary)) {
        world.note("a notary leaves", notary);
        notary.die();
        world.checkAckedItemsSurvive();
        operator.declareLost(notary);
      }
    }
  }
}
