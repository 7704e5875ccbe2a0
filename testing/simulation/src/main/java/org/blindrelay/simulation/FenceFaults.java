package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.wire.Frame;

/** Fences around replicas that still serve devices, and restarts and lifts at awkward moments. */
final class FenceFaults {
  /** One partition's replicas: the one to fence, the one that restarts, and its source. */
  private record Roles(int partition, Server fenced, Server restarting, Server source) {}

  private final World world;
  private final Scheduler dice;
  private final Authority authority;
  private final Workload workload;

  FenceFaults(World world, Authority authority, Workload workload) {
    this.world = world;
    this.dice = world.scheduler;
    this.authority = authority;
    this.workload = workload;
  }

  List<Runnable> all() {
    return List.of(
        () -> restartBesideAFence(draw()),
        () -> fenceWhileTheSourceLags(draw()),
        () -> lagOnceInSync(draw()),
        () -> powerCutBesideADeadNode(draw().fenced),
        () -> liftBehindTheSourcesBack(draw()),
        () -> rebootJustAfterADeath(draw()),
        () -> authority.edit(edit -> edit.lift(draw().partition)));
  }

  private Roles draw() {
    int partition = dice.between(0, world.map.partitions().size() - 1);
    List<Server> servers = new ArrayList<>();
    world
        .map
        .partitions()
        .get(partition)
        .replicas()
        .forEach(n -> servers.add(world.servers.get(n)));
    Collections.shuffle(servers, dice.random);
    return new Roles(partition, servers.get(0), servers.get(1), servers.get(2));
  }

  /** The fenced replica hears nothing of it, and goes on signing. Returns when that ends. */
  private long fence(Roles roles) {
    long until = world.endOfFault(10 * SECOND, 25 * SECOND);
    keepInTheDark(roles.fenced, until);
    lose(
        (from, to) -> runs(roles.fenced, from) || runs(roles.fenced, to), Frame::hasReplica, until);
    lose((from, to) -> runs(roles.fenced, from) || runs(roles.fenced, to), Frame::hasNews, until);
    authority.edit(edit -> edit.fence(roles.partition, roles.fenced.node()));
    return until;
  }

  private void restartBesideAFence(Roles roles) {
    long until = fence(roles);
    later(4 * SECOND, () -> restart(roles.restarting, until));
    if (dice.chance(0.3)) {
      later(15 * SECOND, () -> restart(roles.source, until));
    }
  }

  /** Acks rest on the other two, one of which may be slow to hear of the fence. */
  private void fenceWhileTheSourceLags(Roles roles) {
    keepInTheDark(roles.restarting, world.endOfFault(MILLI, 4 * SECOND));
    lag(roles.source, world.endOfFault(2 * SECOND, 8 * SECOND));
    later(SECOND, () -> restartBesideAFence(roles));
  }

  /** The other two must now ack nothing, even if one of them has yet to hear of the fence. */
  private void lagOnceInSync(Roles roles) {
    long until = fence(roles);
    roles.source.adopt(world.map);
    if (dice.chance(0.5)) {
      keepInTheDark(roles.restarting, until);
    } else {
      roles.restarting.adopt(world.map);
    }
    later(SECOND, () -> lag(roles.source, world.endOfFault(2 * SECOND, 8 * SECOND)));
  }

  /** New items reach only the other replicas, and writers rush in. */
  private void lag(Server server, long until) {
    Predicate<Frame> data = frame -> frame.hasPut() || NetworkFaults.carriesItems(frame);
    lose((from, to) -> runs(server, to), data, until);
    workload.rush();
    later(2 * SECOND, workload::rush);
  }

  /** The source goes on saying that it is in sync, to a disk from before the lift. */
  private void liftBehindTheSourcesBack(Roles roles) {
    long until = fence(roles);
    Runnable lift =
        () -> {
          roles.restarting.backUp();
          keepInTheDark(roles.source, until);
          authority.edit(edit -> edit.lift(roles.partition));
          roles.restarting.adopt(world.map);
          lag(roles.source, until);
          dice.after(
              2 * SECOND,
              world.ifStormy(
                  () -> {
                    keepInTheDark(roles.restarting, until);
                    restart(roles.restarting, until);
                  }));
        };
    dice.after(dice.span(SECOND, 2 * SECOND), world.ifStormy(lift));
  }

  /** The operator vouches, truthfully, for the disks that come back. */
  private void powerCutBesideADeadNode(Server late) {
    for (Server server : world.servers) {
      server.cutPower(
          server.equals(late) ? world.endOfFault(10 * SECOND, 25 * SECOND) : dice.now());
      server.loseMark();
    }
    later(
        4 * SECOND,
        () -> {
          world.note("operator vouches for disks", "");
          world.servers.stream().filter(one -> !one.hasLostDisk()).forEach(Server::vouch);
        });
  }

  /** The source lags, the third dies, and only notaries can tell the disk from a recent copy. */
  private void rebootJustAfterADeath(Roles roles) {
    long until = world.endOfFault(15 * SECOND, 25 * SECOND);
    roles.restarting.backUp();
    lag(roles.source, until);
    later(
        3 * SECOND,
        () -> {
          world.note("server reboots just after a death", roles.restarting);
          roles.fenced.kill(until);
          restart(roles.restarting, until);
        });
  }

  private void restart(Server server, long until) {
    world.note("server reboots beside a fence", server);
    if (dice.chance(0.25) || !FaultModel.mayLoseDisk(world, server, true)) {
      server.cutPower(dice.now());
      server.loseMark();
    } else if (dice.chance(0.6) || !server.program().isAlive()) {
      server.replaceDisk(dice.chance(0.7) ? server.lastBackup() : server.oldDisk(), dice.now());
    } else {
      Program twin = server.program();
      lose((from, to) -> to.equals(twin), frame -> frame.hasReplica() || frame.hasNews(), until);
      server.replaceLeavingGhost(server.oldDisk(), until);
    }
    world.checkAckedItemsSurvive();
  }

  private void keepInTheDark(Server server, long until) {
    authority.cutOff(server, until);
    lose((from, to) -> runs(server, to), Frame::hasMapUpdate, until);
  }

  private static boolean runs(Server server, Program program) {
    return program.host().equals(server.toString());
  }

  private void lose(BiPredicate<Program, Program> links, Predicate<Frame> frames, long until) {
    world.network.add(new Weather(Weather.Effect.LOSE, links, frames, 1, until));
  }

  private void later(long latest, Runnable fault) {
    dice.after(dice.span(latest / 20, latest), world.ifStormy(fault));
  }
}
