package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.host.Popularity;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;
import org.jspecify.annotations.Nullable;

/** One run, which its seed decides entirely: a storm of faults under load, and then the calm. */
public final class Simulation {
  /**
   * How a run went.
   *
   * @param fingerprint a hash of every event's time and every frame's bytes
   * @param counts how often each fault and each outcome occurred
   */
  public record Outcome(
      long seed, @Nullable Violation violation, long fingerprint, Map<String, Long> counts) {}

  private Simulation() {}

  /** {@code trace}, if there is one, gets a line for everything that happens. */
  public static Outcome run(long wholeSeed, @Nullable Consumer<String> trace) {
    long seed = wholeSeed % Scenario.WITH_MIRROR;
    Scheduler scheduler = new Scheduler(wholeSeed, trace);
    long kind = seed % Scenario.WITH_CREWS;
    boolean stops = kind >= Scenario.FIRST_SEED_WITH_STOPS;
    boolean hasBuckets = kind >= Scenario.FIRST_SEED_WITH_BUCKETS && !stops;
    boolean mixes = kind >= Scenario.FIRST_SEED_WITH_ERASURES;
    boolean erases = mixes && !((hasBuckets || stops) && seed % 4 < 2);
    boolean aimsAtFences = kind >= Scenario.FIRST_SEED_WITH_FENCES && !mixes;
    boolean hasOutages = aimsAtFences && kind >= Scenario.FIRST_SEED_WITH_OUTAGES;
    Scenario scenario =
        stops
            ? Scenario.drawWithStop(scheduler)
            : kind < Scenario.FIRST_SEED_WITH_MOVES || (mixes && seed % 2 == 0)
                ? Scenario.draw(scheduler)
                : hasOutages
                    ? Scenario.drawWithOutages(scheduler)
                    : aimsAtFences
                        ? Scenario.drawWithFences(scheduler)
                        : Scenario.drawWithMoves(scheduler);
    boolean relocates = seed >= Scenario.WITH_RELOCATION;
    boolean forks = wholeSeed >= Scenario.WITH_FORK;
    if (relocates || forks) {
      scenario = scenario.withHost(Scenario.Host.FORGETFUL);
    }
    boolean hasSites = seed % Scenario.WITH_STATUSES >= Scenario.WITH_SITES;
    World world = new World(scheduler, hasSites ? scenario.atSites() : scenario);
    world.hasStatuses = seed % Scenario.WITH_RELOCATION >= Scenario.WITH_STATUSES;
    world.note("host " + world.scenario.host(), world.scenario);
    if (seed % 3 != 0) {
      // So few devices would make nothing popular.
      world.popularity = new Popularity(1, seed % 3 == 1 ? 1 : Popularity.DEFAULT.watchers());
    }
    boolean reseals = kind >= Scenario.FIRST_SEED_WITH_RESEALS && !hasBuckets;
    Erasures erasures = erases ? new Erasures(world, reseals) : null;
    if (hasBuckets) {
      boolean hasty = kind < Scenario.FIRST_SEED_WITH_RARE_SCRUBS;
      world.newNodesHaveBuckets = hasty;
      Buckets buckets = hasty ? Buckets.draw(world) : Buckets.drawWithRealScrubPeriod(world);
      world.use(buckets);
      buckets.strikeLater();
    }
    Violation violation = null;
    try {
      Founding.populate(world, image -> Tablet.anywhere(world, image));
      if (world.scenario.sites()) {
        world.spreadOut();
      }
      MirrorClaims mirror =
          wholeSeed % Scenario.WITH_FORK >= Scenario.WITH_MIRROR ? new MirrorClaims(world) : null;
      Workload workload = new Workload(world);
      if (erasures != null) {
        workload.alsoAtEachVisit = erasures::visit;
      } else if (kind >= Scenario.FIRST_SEED_WITH_RETURNS
          && kind < Scenario.FIRST_SEED_WITH_MOVES) {
        workload.alsoAtEachVisit = new Returns(world)::visit;
      }
      if (seed % Scenario.WITH_SITES >= Scenario.WITH_CREWS) {
        new Crews(world).start();
      }
      Relocation relocation = relocates ? new Relocation(world) : null;
      if (relocation != null) {
        relocation.mirror = mirror == null ? null : mirror.host;
        relocation.moveSomeTime();
      } else if (forks) {
        new Fork(world).forkSomeTime();
      }
      if (seed % 1_000_000 >= Scenario.FIRST_SEED_WITH_CROWDS) {
        world.network.tap(new Crowds(world));
      }
      workload.start();
      Storm.start(world, workload);
      Moves moves = world.scenario.moves() ? new Moves(world) : null;
      if (moves != null) {
        moves.start(workload, aimsAtFences && !hasOutages);
        if (hasOutages) {
          moves.startOutages();
        }
      }
      Stoppage stoppage = stops ? new Stoppage(world) : null;
      scheduler.sleep(world.scenario.storm() + MILLI - scheduler.now());
      Calm calm = new Calm(world);
      if (relocation != null) {
        relocation.tellEveryone(calm);
      }
      if (stoppage != null) {
        stoppage.demandProgressBeside(calm);
      }
      calm.demandProgress(moves);
      if (erasures != null) {
        erasures.demandGone(calm, mirror == null ? List.of() : List.of(mirror.host));
      }
      if (mirror != null) {
        mirror.demandAll(calm);
      }
    } catch (Violation e) {
      violation = e;
    } catch (RuntimeException e) {
      violation = new Violation("crash: " + e, e);
    }
    return new Outcome(wholeSeed, violation, scheduler.fingerprint(), world.counts);
  }
}
