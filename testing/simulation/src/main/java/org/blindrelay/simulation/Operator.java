package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.control.Order;

/** What the host's operator does to a running cluster. Any order may be refused. */
final class Operator {
  private static final int MAX_NODES = 9;

  private final World world;
  private final Authority authority;
  private final Scheduler dice;

  /** Whether it never finds out that a node which it gives up had no only copy. */
  boolean acceptsLosses;

  Operator(World world, Authority authority) {
    this.world = world;
    this.authority = authority;
    this.dice = world.scheduler;
  }

  List<Runnable> all() {
    return List.of(
        this::add,
        () -> drain(anyServer()),
        this::replace,
        this::replace,
        () -> authority.order(Order.newBuilder().addResume(anyServer().node())),
        () -> world.servers.forEach(this::retire),
        () -> rotateKeys(anyServer()));
  }

  private Server anyServer() {
    return dice.pick(world.servers);
  }

  void add() {
    int node = world.servers.size();
    if (node < MAX_NODES || !world.isStormy()) {
      Signer key = Signer.generate(dice.random);
      if (put(node, key, world.map.firstSerial())) {
        world.note("node added", node);
        world.nodeKeys.add(key);
        world.addServer();
      }
    }
  }

  void drain(Server server) {
    if (authority.order(Order.newBuilder().addDrain(server.node()))) {
      world.note("node drained", server);
    }
  }

  private void replace() {
    Server old = anyServer();
    add();
    drain(old);
  }

  /** Its machine is switched off, or is forgotten and runs on. */
  void retire(Server server) {
    if (world.map.nodes().get(server.node()).state() == ClusterMap.State.DRAINING
        && !server.isMember()
        && authority.order(Order.newBuilder().addRetire(server.node()))) {
      world.note("node retired", server);
      if (dice.chance(0.6)) {
        server.die();
      }
    }
  }

  boolean declareLost(Server server) {
    boolean taken =
        world.servers.contains(server)
            && !world.map.isGone(server.node())
            && authority.order(
                Order.newBuilder().addLose(server.node()).setLosesSafely(!acceptsLosses));
    if (taken) {
      world.note("node declared lost", server);
    }
    return taken;
  }

  private void rotateKeys(Server server) {
    Signer key = Signer.generate(dice.random);
    if (put(
        server.node(),
        key,
        Math.max(world.map.firstSerial(), world.map.nodes().get(server.node()).serial()) + 1)) {
      world.note("node's keys rotated", server);
      world.nodeKeys.set(server.node(), key);
      server.configure();
      dice.at(world.endOfFault(MILLI, 3 * SECOND), () -> server.kill(dice.now()));
    }
  }

  private boolean put(int node, Signer key, long serial) {
    ClusterMap.Node entry = world.newEntry(node, key).endorsed(world.operator, node, serial);
    return authority.order(Order.newBuilder().addPut(AdminCommands.entry(node, entry)));
  }
}
