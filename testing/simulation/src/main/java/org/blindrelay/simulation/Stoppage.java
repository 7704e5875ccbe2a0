package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.background.Background;
import org.blindrelay.sync.state.Outbox;

/**
 * Stops one partition during the storm, and keeps it so afterwards. Every device must then sync its
 * spaces in the partitions that serve.
 */
final class Stoppage {
  /** For the storm's faults to pass. */
  private static final long SETTLING = 20 * SECOND;

  private static final long AFTER_STORM = 55 * SECOND;
  private static final long EDIT_PATIENCE = 10 * SECOND;

  private final World world;
  private final Scheduler dice;
  private final List<Server> pair = new ArrayList<>();
  private final long until;

  Stoppage(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.until = world.scenario.storm() + AFTER_STORM;
    dice.pick(world.map.partitions()).replicas().forEach(n -> pair.add(world.servers.get(n)));
    pair.remove(dice.pick(pair));
    dice.at(dice.span(4 * SECOND, world.scenario.storm() / 2), this::strike);
  }

  private void strike() {
    for (Server server : pair) {
      int how = dice.between(0, 3);
      world.note(
          "partition stopped by a " + (how == 0 ? "full disk" : how == 1 ? "pause" : "death"),
          server);
      switch (how) {
        case 0 -> server.disk().fullUntil(until);
        case 1 -> server.program().pauseUntil(until);
        default -> server.kill(until);
      }
    }
  }

  void demandProgressBeside(Calm calm) {
    dice.sleep(SETTLING);
    List<Tablet> tablets = new ArrayList<>(world.tablets);
    tablets.removeIf(tablet -> tablet.hasBrokenClock || tablet.image().disk().hasRot());
    tablets.forEach(tablet -> tablet.run().act(run -> demandOf(run, calm)));
    dice.sleep(until - dice.now());
  }

  /** The storm may have restarted other replicas, which then wait for those of the pair. */
  private boolean serves(Hash space) {
    int partition = world.map.partitionNumber(space);
    return world.replicasOf(space).stream()
            .filter(one -> !pair.contains(one) && one.votesIn(partition) && one.knowsRevocations())
            .count()
        >= 2;
  }

  private void demandOf(Tablet.Run run, Calm calm) {
    if (run.background == null && !run.syncing && hasSpaceThatServes(run)) {
      SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(30));
      Uplink.sync(run, options, result -> synced(run, result, calm));
    } else if (run.background != null && run.background.isOnline()) {
      demandSavedEdit(run, run.background);
    }
  }

  private boolean hasSpaceThatServes(Tablet.Run run) {
    return run.core.following().spaces().stream().anyMatch(this::serves)
        || serves(Notice.inboxOf(run.tablet().id));
  }

  private void synced(Tablet.Run run, SyncResult result, Calm calm) {
    if (!hasSpaceThatServes(run)) {
      return; // It has just heard of its removal.
    }
    for (SyncProblem problem : result.causes()) {
      Hash space = problem.spaceId();
      if (!calm.isExcused(run, problem)
          && (space == null || (serves(space) && !hasGrant(run, space)))) {
        throw new Violation(
            "progress: a stopped partition holds up " + run.tablet() + ": " + result.problems());
      }
    }
    world.note(result.restIsSynced() ? "synced beside a stopped partition" : "unhindered", "");
  }

  /** Its notice may be in the stopped partition. */
  private static boolean hasGrant(Tablet.Run run, Hash space) {
    return run.core.outbox().entries(space).stream()
        .anyMatch(entry -> entry.kind() == Outbox.Kind.ACCESS);
  }

  private void demandSavedEdit(Tablet.Run run, BackgroundRun background) {
    List<Edits.Place> places = Reader.places(world);
    places.removeIf(
        place ->
            !serves(place.space())
                || hasGrant(run, place.space())
                || !run.core.missingKeys(place.space()).isEmpty()
                || !Reader.mayWrite(run, place.space()));
    if (!places.isEmpty()) {
      long before = background.changesSent();
      Writer.editOnce(run, dice.pick(places));
      dice.after(
          EDIT_PATIENCE,
          () -> {
            Background.Status status = background.status();
            if (background.changesSent() == before) {
              throw new Violation("progress: " + run.tablet() + " saves no edit: " + status);
            }
            world.note("edit saved beside a stopped partition", run.tablet());
          });
    }
  }
}
