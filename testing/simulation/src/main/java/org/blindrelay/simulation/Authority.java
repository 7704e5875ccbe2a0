package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.MapEdit;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Controller;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.control.Order;
import org.blindrelay.wire.control.Usage;

/**
 * Stands for the consensus group, and runs its production controller. It keeps the group's one
 * promise, a single chain of maps, and no other: it may be down, hear stale reports or those of
 * replaced processes, and reach some nodes late or not at all.
 */
final class Authority {
  private final World world;
  private final Scheduler dice;
  private final long fenceAfterMillis;
  private final int replaceAfterSeconds;
  private final Map<Integer, Long> cutOffUntil = new HashMap<>();
  private final long usualTick;
  private final double reach;
  private Controller controller;
  private FailureDetector failureDetector;
  private ClusterConfig clusterConfig;
  private long downUntil;
  private long hurryUntil;

  Authority(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.usualTick = dice.span(30 * MILLI, SECOND);
    this.fenceAfterMillis = dice.span(500, Controller.FENCE_AFTER_MILLIS);
    this.reach = dice.pick(List.of(0.05, 0.5, 1.0));
    this.replaceAfterSeconds = dice.between(2, 12);
    begin();
  }

  /** From now on it is the group of the world's cluster, which has just been founded. */
  void begin() {
    controller = new Controller(fenceAfterMillis);
    failureDetector = new FailureDetector();
    cutOffUntil.clear();
    ClusterConfig founding = ClusterConfig.founding(world.map);
    clusterConfig =
        new ClusterConfig(world.map, founding.voters(), 1, replaceAfterSeconds, List.of());
  }

  void start() {
    tick();
  }

  ClusterConfig charter() {
    return clusterConfig;
  }

  void downUntil(long time) {
    downUntil = time;
  }

  void cutOff(Server server, long until) {
    cutOffUntil.put(server.node(), until);
  }

  /** For a while it acts as fast as it can, so that only the nodes' own waits slow a move. */
  void hurry(long until) {
    hurryUntil = until;
    tickOnce();
  }

  /** From now on the nodes report these sizes, whatever their disks hold. */
  void hearUnevenSizes() {
    world.note("nodes report uneven sizes", "");
    Usage.Builder usage = Usage.newBuilder();
    for (int partition = 0; partition < world.map.partitions().size(); partition++) {
      usage.putPartitionBytes(partition, dice.span(1, 1000));
    }
    world.servers.forEach(
        server ->
            failureDetector.setUsage(
                server.node(), usage.setCapacityBytes(dice.span(500, 5000)).build()));
  }

  boolean isSettled() {
    return !controller.hasWork(clusterConfig)
        && world.map.partitions().stream().allMatch(partition -> partition.move() == null);
  }

  /** Returns whether the order was taken. */
  boolean order(Order.Builder order) {
    return attempt(
        () -> decide(AdminCommands.apply(clusterConfig, order.build(), failureDetector)));
  }

  /** Takes a legal step that the controller would not have chosen. */
  boolean edit(Consumer<MapEdit> step) {
    return attempt(
        () -> {
          MapEdit edit = clusterConfig.map().edit();
          step.accept(edit);
          decide(
              new ClusterConfig(
                  edit.build(),
                  clusterConfig.voters(),
                  clusterConfig.votersSince(),
                  clusterConfig.replaceAfterSeconds(),
                  clusterConfig.absent(),
                  List.of(),
                  clusterConfig.lostSafely(),
                  clusterConfig.confirmed(),
                  clusterConfig.weights(),
                  clusterConfig.electors()));
        });
  }

  private boolean attempt(Runnable decision) {
    try {
      if (isUp()) {
        decision.run();
      }
      return isUp();
    } catch (FormatException e) {
      world.note("order refused", e);
      return false;
    }
  }

  private boolean isUp() {
    return dice.now() >= downUntil;
  }

  private boolean isHurried() {
    return dice.now() < hurryUntil;
  }

  private void tick() {
    dice.after(usualTick, this::tick);
    world.servers.forEach(Server::noteIfRecovered);
    act();
  }

  private void tickOnce() {
    if (isHurried()) {
      dice.after(5 * MILLI, this::tickOnce);
      act();
    }
  }

  private void act() {
    if (isUp()) {
      world.servers.forEach(this::poll);
      ClusterConfig next = controller.next(clusterConfig, failureDetector, dice.now() / MILLI);
      if (next != null) {
        decide(next);
      }
      world.servers.forEach(this::tell);
    }
  }

  private boolean reaches(Server server) {
    return dice.now() >= cutOffUntil.getOrDefault(server.node(), 0L);
  }

  private void poll(Server server) {
    List<PartitionReport> report = reaches(server) ? server.report() : null;
    if (report == null) {
      failureDetector.missed(server.node(), dice.now() / MILLI);
    } else if (world.isStormy() && dice.chance(0.1)) {
      FailureDetector asker = failureDetector;
      dice.after(dice.span(MILLI, 5 * SECOND), () -> asker.heard(server.node(), report));
    } else {
      failureDetector.heard(server.node(), report);
    }
  }

  private void tell(Server server) {
    ClusterMap map = world.map;
    if (reaches(server) && (!world.isStormy() || isHurried() || dice.chance(reach))) {
      server.adopt(map);
    }
  }

  private void decide(ClusterConfig next) {
    if (next.version() > clusterConfig.version()) {
      clusterConfig = next;
      world.decided(next.map());
    }
  }
}
