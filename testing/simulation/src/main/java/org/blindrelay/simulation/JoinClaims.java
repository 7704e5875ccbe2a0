package org.blindrelay.simulation;

import java.util.HashSet;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Violation;

/** Checks a device that takes a space's newest documents before its log. */
final class JoinClaims {
  /** So short that most devices which are added to a space in a storm join it. */
  static final int LONG_HISTORY_ITEMS = 4;

  private final Tablet.Run run;
  private final World world;

  JoinClaims(Tablet.Run run) {
    this.run = run;
    this.world = run.tablet().world;
  }

  /** Whether a sync that ends now says that it has left the space out. */
  boolean leavesOut(Hash space) {
    return run.core.following().coverage().isJoining(space);
  }

  /** P1 for a bundle that leaves out sources: its ack must still cover all that it follows. */
  void checkAck(Item item) {
    if (item instanceof Bundle bundle
        && world.scenario.host().keepsAcks()
        && run.core.following().ahead().hasAny(item.space())) {
      Set<Hash> followed = new HashSet<>();
      bundle.changes().forEach(change -> followed.addAll(change.dependencies()));
      for (Ledger.Entry entry : world.ledger.entries()) {
        if (entry.item() instanceof Bundle other && world.durability.hasTwoFsyncs(entry)) {
          other.changes().forEach(change -> followed.remove(change.id()));
        }
      }
      if (!followed.isEmpty()) {
        throw new Violation("P1: " + run.tablet() + " has an ack for an edit of unsaved work");
      }
      world.note("edit ahead of the log was acked", run.tablet());
    }
  }
}
