package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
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
  private int leaseAmbushes;

  MoveFaults(World world, Authority authority, Operator operator, Workload workload) {
    this.world = world;
    this.dice = world.scheduler;
    this.authority = authority;
    this.operator = operator;
    this.workload = workload;
    world.network.tap(this::moveUnderLease);
    world.afterRollback = this::moveWhileATabletIsAway;
  }

  List<Runnable> all() {
    return List.of(
        this::startMove,
        this::startMove,
        () -> authority.edit(edit -> edit.abortMove(anyPartition())),
        this::authorityDown,
        authority::hearUnevenSizes,
        () -> keepInTheDark(dice.pick(world.servers).node(), world.endOfFault(SECOND, 20 * SECOND)),
        this::oldMap,
        this::dieForGood,
        this::loseLiveNode,
        this::moveWhileTheNewReplicasLag,
        this::moveBehindTheLeaversBack,
        this::moveFromAnEmptyStayer,
        () -> leaseAmbushes++);
  }

  private int anyPartition() {
    return dice.between(0, world.map.partitions().size() - 1);
  }

  private @Nullable Started startMove() {
    return startMove(anyPartition());
  }

  private @Nullable Started startMove(int partition, Integer... staying) {
    List<Integer> stayers = new ArrayList<>(world.map.partitions().get(partition).replicas());
    List<Integer> others = new ArrayList<>(world.servers.stream().map(Server::node).toList());
    others.removeIf(node -> stayers.contains(node) || world.map.isGone(node));
    if (others.isEmpty()) {
      return null;
    }
    List<Integer> leavers = new ArrayList<>(stayers);
    leavers.removeAll(List.of(staying));
    Move move = new Move(dice.pick(leavers), dice.pick(others));
    stayers.removeIf(node -> node == move.from());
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
    String host = world.hostOf(node);
    world.network.add(
        new Weather(Weather.Effect.LOSE, (from, to) -> to.host().equals(host), frames, 1, until));
  }

  private void oldMap() {
    giveMap(dice.pick(world.tablets), dice.pick(world.maps));
  }

  /** As the operator's {@code cluster.json} has it, which goes on naming the founding keys. */
  private void giveMap(Tablet tablet, ClusterMap map) {
    if (!map.cluster().equals(world.map.cluster())) {
      return; // The organization has moved since.
    }
    world.note("tablet has an old map", tablet + " " + map.version());
    String file = ClusterMapJson.printAfter(ClusterMapJson.print(world.maps.get(0)), map);
    tablet
        .run()
        .act(
            run -> {
              if (!run.core.revocations().list().relocations().hasLeft(map.cluster())) {
                run.core.connect(file);
              }
            });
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

  /**
   * Springs on a read under a lease. One stayer never gets it and the answers are slow, so the move
   * could end, and that stayer and the newcomer take writes, before the reader is done.
   */
  private List<Frame> moveUnderLease(Socket from, Frame frame) {
    Tablet reader = world.tabletOf(from.program());
    long lease = frame.getRead().getLeaseMs() * MILLI;
    if (leaseAmbushes == 0 || reader == null || lease == 0 || !world.isStormy()) {
      return List.of(frame);
    }
    Hash space = Wire.hash(frame.getRead().getAsks(0).getSpace());
    List<Integer> deaf = new ArrayList<>(world.map.partitionOf(space).replicas());
    deaf.removeIf(node -> world.hostOf(node).equals(from.other().program().host()));
    int stayer = dice.pick(deaf);
    long until = Math.min(world.scenario.storm(), dice.now() + lease * 7 / 10);
    leaseAmbushes--;
    lose(stayer, Frame::hasRead, dice.now() + lease / 4);
    world.network.add(
        new Weather(
            Weather.Effect.HOLD,
            (sender, to) -> reader.equals(world.tabletOf(to)),
            Frame::hasAnswer,
            1,
            until));
    Runnable move =
        () -> {
          Started started = startMove(world.map.partitionNumber(space), stayer);
          if (started != null) {
            world.note("move under a lease", started);
            authority.hurry(until);
            dice.after(dice.span(40 * MILLI, 150 * MILLI), world.ifStormy(workload::rush));
          }
        };
    dice.after(lease / dice.between(6, 12), world.ifStormy(move));
    return List.of(frame);
  }

  /** The tablet comes back to replicas of which it has no cursor, and to logs that have grown. */
  private void moveWhileATabletIsAway() {
    Tablet away = dice.pick(world.tablets);
    world.note("replicas replaced after a rollback, behind a tablet's back", away);
    world.network.add(
        new Weather(
            Weather.Effect.LOSE,
            (from, to) -> away.equals(world.tabletOf(from)),
            frame -> true,
            1,
            world.scenario.storm()));
    for (int node : world.map.partitions().get(anyPartition()).replicas()) {
      operator.add();
      operator.drain(world.servers.get(node));
    }
    authority.hurry(world.scenario.storm());
  }

  /** A stayer loses its disk, and with it the second copy of what the other has missed. */
  private void moveFromAnEmptyStayer() {
    int partition = anyPartition();
    List<Integer> replicas = new ArrayList<>(world.map.partitions().get(partition).replicas());
    Collections.shuffle(replicas, dice.random);
    Server wiped = world.servers.get(replicas.get(0));
    long until = world.endOfFault(10 * SECOND, 16 * SECOND);
    lose(replicas.get(1), frame -> frame.hasPut() || NetworkFaults.carriesItems(frame), until);
    Runnable wipe =
        () -> {
          if (FaultModel.mayLoseDisk(world, wiped, false)) {
            world.note("move from an empty stayer", wiped);
            lose(wiped.node(), NetworkFaults::carriesItems, until);
            wiped.replaceDisk(world.newDisk(), dice.now());
            startMove(partition, replicas.get(0), replicas.get(1));
          }
        };
    dice.after(dice.span(SECOND, 4 * SECOND), world.ifStormy(wipe));
  }
}
