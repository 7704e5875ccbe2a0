package org.blindrelay.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Stored;

/**
 * An offer, in the middle of an upload, of what is still waiting for the link. A shipmate may have
 * sent it since the first offer. The upload never waits for the reply.
 */
final class Recheck {
  private static final int MAX_IDS = 64;

  private final PutPlan plan;
  private final Predicate<Set<Integer>> isQuorum;
  private final Set<Hash> held = new HashSet<>();
  private final Set<Integer> replied = new HashSet<>();
  private boolean over;

  /** Fills the offer. */
  Recheck(PutPlan plan, Put.Builder offer, Predicate<Set<Integer>> isQuorum) {
    this.plan = plan;
    this.isQuorum = isQuorum;
    List<Hash> items = plan.upcoming(false, MAX_IDS);
    List<Hash> parts = plan.upcoming(true, MAX_IDS);
    offer.setOfferedItems(Wire.bytes(items)).setOfferedParts(Wire.bytes(parts));
    held.addAll(items);
    held.addAll(parts);
  }

  boolean isOver() {
    return over;
  }

  /** Returns whether this reply took anything out of the plan. */
  boolean replied(int node, Stored stored) {
    if (over || stored.getWithheld()) {
      return false;
    }
    Wire.hashes(stored.getMissingItems()).forEach(held::remove);
    Wire.hashes(stored.getMissingParts()).forEach(held::remove);
    replied.add(node);
    over = isQuorum.test(replied);
    return over && plan.drop(held);
  }
}
