package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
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

  private final World world;
  private final Scheduler dice;
  private final Workload workload;

  ServerFaults(World world, Workload workload) {
    this.workload = workload;
    this.world = world;
    this.dice = world.scheduler;
  }

  List<Runnable> all() {
    List<Runnable> all = new ArrayList<>(onServers());
    Predicate<Frame> leases = frame -> frame.getRead().getLeaseMs() > 0;
    all.addAll(
        new Ambushes<>(world, world.tablets, tablet -> tablet.run().program, List.of(leases))
            .arm(List.of(this::restartUnderLease, this::restartUnderLease)));
    return all;
  }

  private List<Runnable> onServers() {
    return new Ambushes<>(world, world.servers, Server::program, MOMENTS)
        .arm(
            List.of(
                this::kill,
                this::killWhileAnotherIsDown,
                this::cutPower,
                this::cutPowerDuringFsync,
                this::pause,
                this::loseDisk,
                this::loseDisk,
                this::loseDiskWhileAnotherLags,
                this::rollBackBesideALaggard,
                this::leaveGhost,
                this::leaveGhost,
                this::moveAwayAndBack,
                this::deleteMark,
                this::fillDisk,
                this::rot,
                unused -> restartAll()));
  }

  private long outage() {
    return world.endOfFault(5 * MILLI, 3 * SECOND);
  }

  private void kill(Server server) {
    world.note("server killed", server);
    server.kill(outage());
  }

  private void killWhileAnotherIsDown(Server server) {
    world.note("server killed while another is down", server);
    dice.pick(world.servers).kill(world.endOfFault(6 * SECOND, 14 * SECOND));
    kill(server);
  }

  /** The process goes on writing to a mark that the next will not find. */
  private void deleteMark(Server server) {
    world.note("server's mark deleted", server);
    server.loseMark();
    dice.after(dice.span(MILLI, 3 * SECOND), world.ifStormy(() -> kill(server)));
  }

  /** The node runs on another machine for a while, and then on its own disk and mark again. */
  private void moveAwayAndBack(Server server) {
    if (FaultModel.mayLoseDisk(world, server, true)) {
      world.note("server moves to another machine", server);
      Runnable moveBack = server.moveAway(server.oldDisk());
      world.checkAckedItemsSurvive();
      Runnable back =
          () -> {
            if (FaultModel.mayLoseDisk(world, server, true)) {
              world.note("server moves back", server);
              moveBack.run();
              world.checkAckedItemsSurvive();
            }
          };
      dice.after(dice.span(MILLI, 8 * SECOND), world.ifStormy(back));
    }
  }

  private void cutPower(Server server) {
    world.note("server loses power", server);
    server.cutPower(outage());
  }

  private void cutPowerDuringFsync(Server server) {
    Runnable fault =
        () -> {
          world.note("server loses power during an fsync", server);
          server.cutPower(outage());
        };
    server.disk().duringNextFsync(world.ifStormy(fault));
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
      if (dice.chance(0.3)) {
        slowCatchUp(server);
      }
    }
  }

  /** A small store is rebuilt within the wait for old leases, which would hide an early vote. */
  private void slowCatchUp(Server server) {
    List<Server> sources = dice.chance(0.5) ? world.servers : List.of(dice.pick(world.servers));
    List<String> hosts = sources.stream().map(Server::toString).toList();
    world.network.add(
        new Weather(
            Weather.Effect.LOSE,
            (from, to) -> hosts.contains(from.host()) && to.host().equals(server.toString()),
            NetworkFaults::carriesItems,
            1,
            world.endOfFault(4 * SECOND, 12 * SECOND)));
  }

  /** New acks then rest on two copies, and one of them goes. */
  private void loseDiskWhileAnotherLags(Server server) {
    Predicate<Frame> data = frame -> frame.hasPut() || NetworkFaults.carriesItems(frame);
    long until = world.endOfFault(6 * SECOND, 14 * SECOND);
    world.network.add(new Weather(Weather.Effect.LOSE, toAnother(server), data, 1, until));
    dice.after(dice.span(100 * MILLI, 3 * SECOND), world.ifStormy(() -> loseDisk(server)));
  }

  /** A disk goes back a few seconds, and the one peer that its next process can read lags. */
  private void rollBackBesideALaggard(Server server) {
    Predicate<Frame> data = frame -> frame.hasPut() || NetworkFaults.carriesItems(frame);
    long until = world.endOfFault(12 * SECOND, 18 * SECOND);
    world.network.add(new Weather(Weather.Effect.LOSE, toAnother(server), data, 1, until));
    Disk recent = server.disk().backUp();
    long delay = dice.span(SECOND, 3 * SECOND);
    if (dice.chance(0.5)) {
      server.kill(dice.now());
      delay += 4 * SECOND;
    }
    Runnable rollBack =
        () -> {
          if (FaultModel.mayLoseDisk(world, server, false)) {
            world.note("server disk rolled back by seconds", server);
            server.replaceDisk(recent, dice.now());
            world.checkAckedItemsSurvive();
            slowCatchUp(server);
          }
        };
    dice.after(delay, world.ifStormy(rollBack));
  }

  /** Every replica forgets its leases while their answers are on the way, and writers rush in. */
  private void restartUnderLease(Tablet reader) {
    long until = world.endOfFault(200 * MILLI, 500 * MILLI);
    BiPredicate<Program, Program> toReader = (from, to) -> reader.equals(world.tabletOf(to));
    world.network.add(new Weather(Weather.Effect.HOLD, toReader, Frame::hasAnswer, 1, until));
    Runnable restart =
        () -> {
          world.note("whole cluster restarts under leases", "");
          boolean marksStay = dice.chance(0.5);
          for (Server server : world.servers) {
            if (marksStay) {
              server.program().kill(); // So that the reader hears of no broken link.
              server.kill(dice.now());
            } else {
              server.cutPower(dice.now());
            }
          }
          dice.after(dice.span(20 * MILLI, 100 * MILLI), world.ifStormy(workload::rush));
        };
    dice.after(dice.span(10 * MILLI, 70 * MILLI), world.ifStormy(restart));
  }

  private BiPredicate<Program, Program> toAnother(Server server) {
    List<Server> others = new ArrayList<>(world.servers);
    others.remove(server);
    String host = dice.pick(others).toString();
    return (from, to) -> to.host().equals(host);
  }

  /** The old process lasts longest if it sleeps, or hears nothing from other replicas. */
  private void leaveGhost(Server server) {
    if (server.program().isAlive() && FaultModel.mayLoseDisk(world, server, true)) {
      world.note("old process outlives its replacement", server);
      if (dice.chance(0.3)) {
        world.note("old process restarts beside its replacement", server);
        server.restartNow();
      }
      Program ghost = server.program();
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
    world.rolledBackAt = dice.now();
    world.afterRollback.run();
  }
}
