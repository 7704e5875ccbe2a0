package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.HashSet;
import java.util.Set;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.sync.receipts.LossProofs;
import org.blindrelay.wire.ContradictedReceipts;

/** The host runs a second copy of the cluster, with the same keys, and shows it to some tablets. */
final class Fork {
  private static final String COPY = "copy-of-";

  private final World world;
  private final Set<String> apart = new HashSet<>();

  Fork(World world) {
    this.world = world;
  }

  /** In a storm, at whose end the host drops the copy. */
  void forkSomeTime() {
    Scheduler dice = world.scheduler;
    long storm = world.scenario.storm();
    dice.at(
        dice.span(storm / 10, storm / 3),
        () -> {
          begin();
          world.tablets.stream().filter(one -> dice.chance(0.5)).toList().forEach(this::showCopy);
        });
    dice.at(storm, this::end);
  }

  void begin() {
    world.note("cluster forked", "");
    world.usesServers = run -> !apart.contains(run.tablet().toString());
    world.network.routes =
        (from, to) ->
            to.startsWith("node") && (from.startsWith(COPY) || apart.contains(from))
                ? COPY + to
                : to;
    for (Server server : world.servers) {
      world.network.place(COPY + server, world.scheduler.span(100, 3 * MILLI));
      world.otherServers.add(
          new Server(
              world, server.node(), server.organization(), COPY + server, server.disk().backUp()));
    }
  }

  /** From its next link on. */
  void showCopy(Tablet tablet) {
    apart.add(tablet.toString());
  }

  void end() {
    apart.clear();
    world.otherServers.forEach(Server::die);
    world.usesServers = run -> true;
    world.rolledBackAt = world.scheduler.now();
  }

  /**
   * In every run: no device has a signed denial from a cluster that has kept its acks, even through
   * a lying gateway, and every proof that is kept checks out.
   */
  static void checkProofs(Tablet.Run run, Runnable done) {
    World world = run.tablet().world;
    if (!run.image.disk().hasRot()) {
      for (ContradictedReceipts proof :
          run.core.with(parts -> new LossProofs(parts.engine).all())) {
        boolean isSigned = proof.getDenialsCount() > 0;
        if (isSigned && world.scenario.host().keepsAcks()) {
          throw new Violation("false alarm: " + run.tablet() + " can prove a loss");
        } else if (run.core.with(parts -> parts.holds.attestations.eras()).stream()
            .noneMatch(
                era ->
                    LossProof.hasReceipts(proof, era.map(), run.core.verifiedStore().verifier())
                        && isSigned == LossProof.hasDenials(proof, era.map()))) {
          throw new Violation(run.tablet() + " keeps a proof of a loss that does not check out");
        } else if (isSigned) {
          world.note("loss proved", run.tablet());
        }
      }
    }
    done.run();
  }
}
