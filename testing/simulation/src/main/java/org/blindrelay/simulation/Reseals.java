package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;

/** Tablets go back to copies with unsealed memos, and so seal erased changes a second time. */
final class Reseals {
  private final World world;
  private final Scheduler dice;

  Reseals(World world) {
    this.world = world;
    this.dice = world.scheduler;
  }

  void wroteMemo(Tablet.Run run) {
    if (dice.chance(0.4)) {
      Tablet tablet = run.tablet();
      Tablet.Image copy = run.image.copy();
      Runnable restore =
          () -> {
            world.note("device restored", tablet);
            tablet.restore(copy, world.endOfFault(5 * MILLI, SECOND));
          };
      dice.after(dice.span(SECOND, 8 * SECOND), world.ifStormy(restore));
    }
  }

  /** Before any follow-up, no disk may have an erased change beside a bundle that proves it so. */
  void demandGone(Calm calm) {
    calm.spread();
    Map<Change, Ledger.Entry> sealedAgain = new LinkedHashMap<>();
    for (Ledger.Entry entry : world.ledger.entries()) {
      for (Change change : entry.item() instanceof Bundle one ? one.changes() : List.<Change>of()) {
        if (world.ledger.listingsOf(change).stream()
            .anyMatch(each -> !each.bundle().equals(entry))) {
          world.note("erased change sealed twice", entry.name());
          sealedAgain.put(change, entry);
        }
      }
    }
    sealedAgain.forEach((change, entry) -> demandGone(calm, change, entry));
  }

  private void demandGone(Calm calm, Change change, Ledger.Entry entry) {
    String what = " keeps an erased change in " + entry.name();
    for (Server server : world.servers) {
      if (!server.isDead() && !world.map.isGone(server.node())) {
        calm.await(() -> !keeps(server.disk(), change), () -> server + what);
      }
    }
    Hash space = change.context().space();
    calm.onEveryTablet(
        (run, done) -> {
          if (Reader.isMember(run, space) && keeps(run.image.disk(), change)) {
            throw new Violation("erasure: " + run.tablet() + what);
          }
          done.run();
        });
  }

  private boolean keeps(Disk disk, Change change) {
    return world.ledger.listingsOf(change).stream()
            .anyMatch(
                each ->
                    disk.bodies().containsAll(List.of(each.erasure().body(), each.bundle().body())))
        && !new Sought(Wire.bytes(change.ciphertext())).on(disk).isEmpty();
  }
}
