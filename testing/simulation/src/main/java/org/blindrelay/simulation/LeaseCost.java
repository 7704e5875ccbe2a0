package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.wire.Frame;

/**
 * Times acks and syncs, in simulated time, while a crew edits and syncs one space. Run with and
 * without the no-lease patch, it shows what read leases cost.
 */
final class LeaseCost {
  private static final int SEEDS = 5;
  private static final int SYNCS_PER_SEED = 400;
  private static final int CREW = 6;

  /**
   * One row of the table.
   *
   * @param gapMillis each device's mean wait between syncs
   * @param lostReleases the share of lease releases that never arrive, as when a link drops
   */
  private record Load(int roundTripMillis, int gapMillis, double lostReleases) {}

  private static final List<Load> LOADS =
      List.of(
          new Load(20, 30_000, 0),
          new Load(20, 1000, 0),
          new Load(20, 100, 0),
          new Load(150, 30_000, 0),
          new Load(150, 3000, 0),
          new Load(150, 3000, 0.1),
          new Load(600, 30_000, 0));

  private final Load load;
  private final List<Long> acks = new ArrayList<>();
  private final List<Long> syncs = new ArrayList<>();
  private int stale;

  private LeaseCost(Load load) {
    this.load = load;
  }

  static List<String> table() {
    List<String> lines = new ArrayList<>();
    lines.add("round trip, gap, lost releases | ack mean, p50, p99 | sync mean, p50, p99 | stale");
    lines.addAll(LOADS.parallelStream().map(load -> new LeaseCost(load).row()).toList());
    return lines;
  }

  private String row() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      measure(new Scheduler(seed, null), seed * SYNCS_PER_SEED);
    }
    return String.format(
        "%d ms, %d ms, %.0f%% | %s | %s | %d of %d",
        load.roundTripMillis,
        load.gapMillis,
        100 * load.lostReleases,
        summary(acks),
        summary(syncs),
        stale,
        syncs.size());
  }

  private void measure(Scheduler scheduler, int untilSyncs) {
    World world = new World(scheduler, new Scenario(Scenario.Host.HONEST, 3, 1, 1, CREW, 0, 0, 0));
    world.staleSync = breach -> stale++;
    long distance = load.roundTripMillis * MILLI / 2;
    Founding.populate(world, image -> new Tablet(world, image, distance, false));
    Map<String, Role> crew = new HashMap<>();
    world.tablets.subList(1, CREW).forEach(tablet -> crew.put(tablet.name, Role.WRITER));
    Hash space = world.tablets.get(0).run().core.createSpace("vessel");
    world.tablets.get(0).run().core.grant(space, crew);
    for (Tablet tablet : world.tablets) {
      Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> {});
      scheduler.sleep(20 * SECOND);
    }
    world.network.add(
        new Weather(
            Weather.Effect.LOSE,
            (from, to) -> world.tabletOf(from) != null,
            Frame::hasRelease,
            load.lostReleases,
            Long.MAX_VALUE / 2));
    world.tablets.forEach(tablet -> editAndSyncLater(tablet.run(), space));
    scheduler.await(Long.MAX_VALUE / 4, () -> syncs.size() >= untilSyncs);
  }

  private void editAndSyncLater(Tablet.Run run, Hash space) {
    Scheduler scheduler = run.tablet().world.scheduler;
    scheduler.after(
        scheduler.random.nextInt(2 * load.gapMillis) * MILLI,
        () -> run.act(unused -> editAndSync(run, space)));
  }

  private void editAndSync(Tablet.Run run, Hash space) {
    Scheduler scheduler = run.tablet().world.scheduler;
    Writer.editOnce(run, new Edits.Place(space, "report" + syncs.size()));
    long start = scheduler.now();
    SyncListener timer =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            acks.add(scheduler.now() - start);
          }
        };
    Consumer<SyncResult> done =
        result -> {
          syncs.add((result.upToDate() ? result.completedNanos() / 1000 : scheduler.now()) - start);
          editAndSyncLater(run, space);
        };
    Uplink.sync(run, SyncOptions.defaults().withListener(timer), done);
  }

  private static String summary(List<Long> micros) {
    Collections.sort(micros);
    return String.format(
        "%.0f, %d, %d",
        micros.stream().mapToLong(Long::longValue).average().orElseThrow() / MILLI,
        micros.get(micros.size() / 2) / MILLI,
        micros.get(micros.size() * 99 / 100) / MILLI);
  }
}
