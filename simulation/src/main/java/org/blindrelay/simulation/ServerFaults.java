package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.wire.Frame;

/** What befalls servers and their disks, at random or at the worst moment. */
final class ServerFaults {
  private static final List<Predicate<Frame>> MOMENTS =
      List.of(Frame::hasReceipt, Frame::hasReceipt, Frame::hasAnswer, Frame::hasFeed);

  /** A fault that waits for a server to send some frame. */
  private record Ambush(Predicate<Frame> moment, Consumer<Server> fault) {}

  private final World world;
  private final Scheduler dice;
  private final List<Ambush> ambushes = new ArrayList<>();

  ServerFaults(World world) {
    this.world = world;
    this.dice = world.scheduler;
  }

  List<Runnable> all() {
    world.network.tap(
        (socket, frame) -> {
          spring(socket.program(), frame);
          return List.of(frame);
        });
    List<Consumer<Server>> faults =
        List.of(
            this::kill,
            this::cutPower,
            this::cutPowerDuringFsync,
            this::pause,
            this::loseDisk,
            this::loseDisk,
            this::leaveGhost,
            this::leaveGhost,
            this::fillDisk,
            this::rot,
            unused -> restartAll());
    List<Runnable> all = new ArrayList<>();
    faults.forEach(fault -> all.add(() -> strike(fault)));
    return all;
  }

  private void strike(Consumer<Server> fault) {
    if (dice.chance(0.5)) {
      fault.accept(dice.pick(world.servers));
    } else {
      ambushes.add(new Ambush(dice.pick(MOMENTS), fault));
    }
  }

  private void spring(Program sender, Frame frame) {
    if (!ambushes.isEmpty() && ambushes.get(0).moment.test(frame)) {
      for (Server server : world.servers) {
        if (server.program().equals(sender)) {
          Consumer<Server> fault = ambushes.remove(0).fault;
          dice.after(dice.span(1, 5 * MILLI), () -> ifStormy(() -> fault.accept(server)));
        }
      }
    }
  }

  private void ifStormy(Runnable fault) {
    if (world.isStormy()) {
      fault.run();
    }
  }

  private long outage() {
    return world.endOfFault(5 * MILLI, 3 * SECOND);
  }

  private void kill(Server server) {
    world.note("server killed", server);
    server.kill(outage());
  }

  private void cutPower(Server server) {
    world.note("server loses power", server);
    server.cutPower(outage());
  }

  private void cutPowerDuringFsync(Server server) {
    server
        .disk()
        .duringNextFsync(
            () ->
                ifStormy(
                    () -> {
                      world.note("server loses power during an fsync", server);
                      server.cutPower(outage());
                    }));
  }

  private void restartAll() {
    world.note("whole cluster loses power", "");
    world.servers.forEach(server -> server.cutPower(outage()));
  }

  private void pause(Server server) {
    world.note("server paused", server);
    server.program().pauseUntil(world.endOfFault(50 * MILLI, 8 * SECOND));
  }

  private void loseDisk(Server server) {
    if (FaultModel.mayLoseDisk(world, server, false)) {
      boolean wiped = dice.chance(0.5);
      world.note(wiped ? "server disk wiped" : "server disk rolled back", server);
      server.replaceDisk(wiped ? world.newDisk() : server.oldDisk(), outage());
      world.checkAckedItemsSurvive();
    }
  }

  /** The old process lasts longest if it sleeps, or hears nothing from other replicas. */
  private void leaveGhost(Server server) {
    Program ghost = server.program();
    if (ghost.isAlive() && FaultModel.mayLoseDisk(world, server, true)) {
      world.note("old process outlives its replacement", server);
      long until = world.endOfFault(2 * SECOND, 20 * SECOND);
      if (dice.chance(0.6)) {
        world.network.add(
            new Weather(
                Weather.Effect.LOSE, (from, to) -> to.equals(ghost), Frame::hasReplica, 1, until));
      } else if (dice.chance(0.5)) {
        ghost.pauseUntil(world.endOfFault(SECOND, 8 * SECOND));
      }
      server.replaceLeavingGhost(server.oldDisk(), until);
      world.checkAckedItemsSurvive();
    }
  }

  private void fillDisk(Server server) {
    long until = world.endOfFault(200 * MILLI, 8 * SECOND);
    if (dice.chance(0.7)) {
      world.note("server disk full", server);
      server.disk().fullUntil(until);
    } else {
      world.note("server disk failing", server);
      server.disk().failingUntil(until);
    }
  }

  private void rot(Server server) {
    for (ByteString body : server.disk().bodies()) {
      if (dice.chance(0.3) && FaultModel.mayRot(world, body)) {
        world.note("server body rots", server + " " + world.ledger.nameOf(body));
        world.durability.rotted(body);
        server.disk().rot(body, dice.pick(List.of(Disk.Rot.values())));
      }
    }
  }

  /** Past the fault model: only the devices can bring back what this loses. */
  void restoreAll() {
    world.note("whole cluster rolled back", "");
    world.servers.forEach(server -> server.replaceDisk(server.oldDisk(), outage()));
  }
}
