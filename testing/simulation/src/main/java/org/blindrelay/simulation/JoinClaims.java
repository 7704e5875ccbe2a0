package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.state.Ahead;

/** Checks a device that takes a space's newest documents before its log. */
final class JoinClaims {
  /** So short that most devices which are added to a space in a storm join it. */
  static final int LONG_HISTORY_ITEMS = 4;

  private static final Pattern NOT_HERE = Pattern.compile("older documents|former member");
  private static final String STALE = "could not get its latest";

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

  /** Of some edits, those to documents that the device does not say that it lacks any of. */
  Set<Edits.Edit> claimed(Set<Edits.Edit> edits) {
    Map<Edits.Place, Boolean> claims = new HashMap<>();
    Set<Edits.Edit> claimed = new HashSet<>(edits);
    claimed.removeIf(edit -> !claims.computeIfAbsent(edit.place(), this::isClaimed));
    if (!claimed.isEmpty()) {
      world.note("documents ahead of the log are checked", run.tablet());
    }
    return claimed;
  }

  private boolean isClaimed(Edits.Place place) {
    try {
      if (!Reader.isMember(run, place.space())) {
        return false;
      }
      String warnings = Reader.open(run, place).warnings().toString();
      return !warnings.contains(STALE) && !(NOT_HERE.matcher(warnings).find() && isRefused(place));
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return false;
    }
  }

  /** A warning alone excuses nothing. */
  private boolean isRefused(Edits.Place place) {
    try {
      run.core.documents().requireInFull(run.core, place.space(), place.name(), "");
      return false;
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return true;
    }
  }

  /** After a rollback, a device that is up to date knows of any loss of what came ahead. */
  void checkLossesAreKnown() {
    for (Hash space : run.core.following().spaces()) {
      if (run.core.outbox().saved().countUnsavedAhead(space) == 0 && !hostHasAll(space)) {
        throw new Violation("loss unnoticed: " + run.tablet() + " has a last copy beside its log");
      }
    }
  }

  /** Whether some server has each bundle that lies only beside the device's log. */
  boolean hostHasAll(Hash space) {
    Ahead ahead = run.core.following().ahead();
    return ahead.documents(space).stream()
        .flatMap(document -> requireNonNull(ahead.find(space, document)).ids().stream())
        .filter(id -> !run.core.verifiedStore().store().space(space).holds(id))
        .map(id -> requireNonNull(world.ledger.get(id)))
        .allMatch(entry -> world.servers.stream().anyMatch(one -> one.canServe(entry.body())));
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
