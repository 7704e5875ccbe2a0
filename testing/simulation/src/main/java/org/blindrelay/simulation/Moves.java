package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.control.Order;

/** The part of a run that changes the map: all through the storm, and to the end of it after. */
final class Moves {
  /** Waits for a condition, or fails the run. */
  interface Patience {
    void await(BooleanSupplier condition, Supplier<String> failure);
  }

  private static final int MIN_ACTIVE_NODES = 4;
  private static final long OPERATOR_WAITS = 30 * SECOND;

  private final World world;
  private final Scheduler dice;
  private final Authority authority;
  private final Operator operator;

  Moves(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.authority = new Authority(world);
    this.operator = new Operator(world, authority);
    world.afterRelocation = authority::begin;
    MapChecks checks = new MapChecks(world);
    world.network.tap(checks);
    FenceChecks fences = new FenceChecks(world);
    world.network.tap(fences);
    world.afterDecision =
        () -> {
          checks.checkNewestMap();
          fences.noteNewestMap();
        };
  }

  void start(Workload workload, boolean aimsAtFences) {
    authority.start();
    List<Runnable> all = new ArrayList<>(operator.all());
    all.addAll(new MoveFaults(world, authority, operator, workload).all());

    double share = dice.pick(List.of(0.15, 0.4, 1.0));
    List<Runnable> mix = new ArrayList<>(List.of(dice.pick(all), dice.pick(all)));
    all.stream().filter(fault -> dice.chance(share)).forEach(mix::add);
    if (aimsAtFences) {
      authority.order(Order.newBuilder().setReplaceAfterSeconds(dice.between(2, 30)));
      strikeLater(
          new FenceFaults(world, authority, workload).all(), dice.span(2 * SECOND, 10 * SECOND));
      strikeLater(mix, dice.span(4 * SECOND, 60 * SECOND));
    } else {
      strikeLater(mix, dice.span(SECOND / 2, 4 * SECOND));
    }
  }

  void startOutages() {
    operator.acceptsLosses = dice.chance(0.5);
    strikeLater(new OutageFaults(world, operator).all(), dice.span(8 * SECOND, 25 * SECOND));
  }

  private void strikeLater(List<Runnable> mix, long gap) {
    Runnable strike =
        () -> {
          strikeLater(mix, gap);
          dice.pick(mix).run();
        };
    dice.after(dice.random.nextInt((int) (2 * gap)), world.ifStormy(strike));
  }

  /**
   * If every member is there, the cluster must serve with the authority down, in whatever epochs
   * the storm left. Otherwise it gets the help that it is entitled to.
   */
  void stormEnded(Patience patience) {
    if (world.servers.stream().noneMatch(Server::isMissed)
        && !nodesMissSomeone()
        && world.servers.stream().noneMatch(dead -> shortOfNotaries(dead).findAny().isPresent())
        && dice.chance(0.5)) {
      world.note("calm with the authority down", "");
      authority.downUntil(Long.MAX_VALUE);
      if (waitsAsARestoredClusterMay(patience)) {
        world.note("restored replicas wait for a dead node", "");
        settle(patience);
      }
    } else {
      settle(patience);
    }
  }

  /** Restored replicas wait for a dead node until it is declared lost. All others must vote. */
  private boolean waitsAsARestoredClusterMay(Patience patience) {
    long giveUpAt = dice.now() + OPERATOR_WAITS;
    BooleanSupplier allVote = () -> world.servers.stream().allMatch(Server::isVoting);
    patience.await(
        () ->
            allVote.getAsBoolean()
                || (dice.now() > giveUpAt
                    && world.rolledBackAt >= 0
                    && world.servers.stream().anyMatch(this::isAwaitedInVain)),
        () -> "a replica never votes: " + reports());
    return !allVote.getAsBoolean();
  }

  /** The end of a dead node's replacement may be known only to the authority. */
  private boolean nodesMissSomeone() {
    ClusterMap newestKnown =
        world.servers.stream()
            .filter(server -> !server.isDead())
            .map(Server::map)
            .max(Comparator.comparingLong(ClusterMap::version))
            .orElseThrow();
    return newestKnown.partitions().stream()
        .flatMap(partition -> partition.members().stream())
        .anyMatch(node -> world.servers.get(node).isDead());
  }

  /**
   * Only where two replicas have lost their disks, or the loss of one was accepted, may they wait
   * for a node that is no member.
   */
  private boolean isAwaitedInVain(Server dead) {
    return dead.isDead()
        && world.servers.stream()
            .map(Server::report)
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .filter(report -> report.waitsFor().contains(dead.node()))
            .map(report -> world.map.partitions().get(report.partition()).members())
            .anyMatch(
                nodes ->
                    nodes.stream().map(world.servers::get).filter(Server::hasLostDisk).count() >= 2
                        || (operator.acceptsLosses && nodes.stream().anyMatch(world.map::isGone)));
  }

  private boolean isAwaitedAsNotary(Server dead) {
    return shortOfNotaries(dead).anyMatch(Server::lacksNotaries);
  }

  /** The nodes that have a notary which is dead for good, and too few others left to note. */
  private Stream<Server> shortOfNotaries(Server dead) {
    if (!dead.isDead() || world.map.isGone(dead.node())) {
      return Stream.empty();
    }
    return world.servers.stream()
        .filter(one -> !one.isDead() && one.notaries().contains(dead.node()))
        .filter(one -> areTooFewToNote(one.notaries()));
  }

  /** It takes two, or one of a set of two. */
  private boolean areTooFewToNote(List<Integer> notaries) {
    return notaries.stream()
            .filter(node -> !world.servers.get(node).isDead() && !world.map.isGone(node))
            .count()
        < Math.min(2, notaries.size() - 1);
  }

  /** No two replicas may share a zone, so each needs an active node. */
  private boolean lacksASite() {
    return world.scenario.sites()
        && activeServers().map(server -> server.node() % World.SITES).distinct().count()
            < World.SITES;
  }

  /** All moves must end, and each node that left a partition must drop it. */
  void settle(Patience patience) {
    authority.downUntil(0);
    while (activeNodes() < MIN_ACTIVE_NODES || lacksASite()) {
      operator.add();
    }
    long giveUpAt = dice.now() + OPERATOR_WAITS;
    patience.await(
        () -> {
          if (dice.now() > giveUpAt) {
            world.servers.stream()
                .filter(one -> one.isMissed() || isAwaitedInVain(one) || isAwaitedAsNotary(one))
                .forEach(operator::declareLost);
          }
          return authority.isSettled()
              && world.servers.stream().noneMatch(Server::isMissed)
              && world.servers.stream().allMatch(Server::isSettled);
        },
        () -> "moves never end: " + world.map.partitions() + " " + reports());
    patience.await(
        () -> world.servers.stream().noneMatch(this::keepsWhatItLeft),
        () ->
            "data of a partition that it has left is kept by "
                + world.servers.stream().filter(this::keepsWhatItLeft).toList());
  }

  private long activeNodes() {
    return activeServers().count();
  }

  private Stream<Server> activeServers() {
    return world.servers.stream()
        .filter(server -> !server.isDead())
        .filter(server -> world.map.nodes().get(server.node()).state() == ClusterMap.State.ACTIVE);
  }

  private List<String> reports() {
    return world.servers.stream().map(server -> server + " " + server.report()).toList();
  }

  private boolean keepsWhatItLeft(Server server) {
    for (Ledger.Entry entry : world.ledger.entries()) {
      if (!world.map.isGone(server.node())
          && !server.isDead()
          && !world.replicasOf(entry.item().space()).contains(server)
          && server.disk().bodies().contains(entry.body())) {
        return true;
      }
    }
    return false;
  }
}
