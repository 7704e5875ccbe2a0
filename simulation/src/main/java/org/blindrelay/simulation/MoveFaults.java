package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Moves at awkward moments, and what can go wrong only while the map changes. */
final class MoveFaults {
  private record Started(int partition, Move move, List<Integer> stayers) {}

  private final World world;
  private final Scheduler dice;
  private final Authority authority;
  private final Operator operator;
  private final Workload workload;

  MoveFaults(World world, Authority authority, Operator operator, Workload workload) {
    this.world = world;
    this.dice = world.scheduler;
    this.authority = authority;
    this.operator = operator;
    this.workload = workload;
  }

  List<Runnable> all() {
    return List.of(
        this::startMove,
        this::startMove,
        () -> authority.edit(edit -> edit.abortMove(anyPartition())),
        this::authorityDown,
        () -> keepInTheDark(dice.pick(world.servers).node(), world.endOfFault(SECOND, 20 * SECOND)),
        this::oldMap,
        this::dieForGood,
        this::loseLiveNode,
        this::moveWhileTheNewReplicasLag,
        this::moveBehindTheLeaversBack,
        this::moveUnderLeases);
  }

  private int anyPartition() {
    return dice.between(0, world.map.partitions().size() - 1);
  }

  private @Nullable Started startMove() {
    int partition = anyPartition();
    List<Integer> stayers = new ArrayList<>(world.map.partitions().get(partition).replicas());
    List<Integer> others = new ArrayList<>(world.servers.stream().map(Server::node).toList());
    others.removeIf(node -> stayers.contains(node) || world.map.isGone(node));
    if (others.isEmpty()) {
      return null;
    }
    Move move = new Move(stayers.remove(dice.between(0, 2)), dice.pick(others));
    return authority.edit(edit -> edit.startMove(partition, move.from(), move.to()))
        ? new Started(partition, move, stayers)
        : null;
  }

  private void authorityDown() {
    world.note("map authority down", "");
    authority.downUntil(world.endOfFault(SECOND, 20 * SECOND));
  }

  private void keepInTheDark(int node, long until) {
    world.note("node hears of no maps", node);
    authority.cutOff(world.servers.get(node), until);
    lose(node, Frame::hasMapUpdate, until);
  }

  private void lose(int node, Predicate<Frame> frames, long until) {
    world.network.add(
        new Weather(
            Weather.Effect.LOSE,
            (from, to) -> to.host().equals(Server.host(node)),
            frames,
            1,
            until));
  }

  private void oldMap() {
    giveMap(dice.pick(world.tablets), dice.pick(world.maps));
  }

  private void giveMap(Tablet tablet, ClusterMap map) {
    world.note("tablet has an old map", tablet + " " + map.version());
    tablet.run().act(run -> run.core.connect(ClusterMapJson.print(map)));
  }

  private void dieForGood() {
    Server server = dice.pick(world.servers);
    if (FaultModel.mayLoseForGood(world, server)) {
      world.note("server dies for good", server);
      server.die();
      world.checkAckedItemsSurvive();
      if (dice.chance(0.4)) {
        declareLostSoon(server);
      }
    }
  }

  /** The operator is wrong: the node only cannot be reached from the authority. */
  private void loseLiveNode() {
    Server server = dice.pick(world.servers);
    if (FaultModel.mayLoseForGood(world, server)) {
      keepInTheDark(server.node(), world.endOfFault(4 * SECOND, 20 * SECOND));
      declareLostSoon(server);
    }
  }

  private void declareLostSoon(Server server) {
    Runnable declare =
        () -> {
          if (server.isDead() || FaultModel.mayLoseForGood(world, server)) {
            operator.declareLost(server);
          }
        };
    dice.after(dice.span(100 * MILLI, 4 * SECOND), world.ifStormy(declare));
  }

  /** Then only the leaver and one other have what is acked, unless the newcomer must too. */
  private void moveWhileTheNewReplicasLag() {
    long until = world.endOfFault(6 * SECOND, 14 * SECOND);
    int laggard = dice.pick(world.servers).node();
    lose(laggard, frame -> frame.hasPut() || NetworkFaults.carriesItems(frame), until);
    Runnable move =
        () -> {
          Started started = startMove();
          if (started != null) {
            world.note("move while the new replicas lag", started);
            boolean all = dice.chance(0.5);
            lose(
                started.move.to(),
                frame -> frame.hasPut() || (all && NetworkFaults.carriesItems(frame)),
                until);
          }
        };
    dice.after(dice.span(MILLI, 3 * SECOND), world.ifStormy(move));
  }

  /** The leaver and some tablets stay in the old epoch, and one stayer hears of no writes. */
  private void moveBehindTheLeaversBack() {
    ClusterMap before = world.map;
    Started started = startMove();
    if (started != null) {
      world.note("move behind the leaver's back", started);
      long until = world.endOfFault(8 * SECOND, 20 * SECOND);
      keepInTheDark(started.move.from(), until);
      lose(
          dice.pick(started.stayers),
          frame -> frame.hasPut() || NetworkFaults.carriesItems(frame),
          until);
      for (int times = 0; times < 6; times++) {
        Runnable goBack = () -> giveMap(dice.pick(world.tablets), before);
        dice.after(dice.span(4 * SECOND, 12 * SECOND), world.ifStormy(goBack));
      }
    }
  }

  /** The leaver and one stayer answer readers slowly, while the other two take writes. */
  private void moveUnderLeases() {
    int deaf = dice.pick(world.servers).node();
    long until = world.endOfFault(400 * MILLI, 1200 * MILLI);
    Tablet reader = dice.pick(world.tablets);
    lose(deaf, Frame::hasRead, until);
    world.network.add(
        new Weather(
            Weather.Effect.HOLD,
            (from, to) -> reader.equals(world.tabletOf(to)),
            Frame::hasAnswer,
            1,
            until));
    workload.justSync(reader);
    Runnable move =
        () -> {
          Started started = startMove();
          if (started != null) {
            world.note("move under leases", started);
            authority.hurry(until);
            dice.after(dice.span(30 * MILLI, 200 * MILLI), world.ifStormy(workload::rush));
          }
        };
    dice.after(dice.span(20 * MILLI, 600 * MILLI), world.ifStormy(move));
  }
}
