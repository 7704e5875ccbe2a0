package org.blindrelay.replica.cold;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.cold.BucketPair.Outcome;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/** Finds the attachments that have come of age. Each has one turn, unless a bucket fails. */
final class Mover implements Walk {
  private static final long MAX_REST_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final ColdPolicy policy;
  private final IntSupplier slot;
  private @Nullable Hash space;
  private long lastPass = Long.MIN_VALUE;

  Mover(VerifiedStore verifiedStore, ColdPolicy policy, IntSupplier slot) {
    this.slot = slot;
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.policy = policy;
  }

  @Override
  public @Nullable Step next() {
    long pass = policy.clock().getAsLong() / Math.min(MAX_REST_MILLIS, Ages.stepMillis(policy));
    if (space == null && pass != lastPass) {
      lastPass = pass;
      space = store.spaceAfter(null);
    }
    Hash current = space;
    if (current == null) {
      return null;
    }
    Ages ages = new Ages(store, current);
    long due = ages.due(store.space(current).end().position(), policy, slot.getAsInt());
    if (due <= ages.moved) {
      space = store.spaceAfter(current);
      return Step.NOTHING;
    }
    Stretch stretch = Stretch.after(verifiedStore, current, ages.moved, due);
    return new Step(
        stretch.groups().stream().filter(group -> !group.isCold()).toList(),
        outcomes -> {
          if (outcomes.contains(Outcome.FAILED)) {
            space = store.spaceAfter(current); // One bad object holds up only its own space.
            lastPass = Long.MIN_VALUE;
          } else {
            ages.passed(stretch.through());
          }
        });
  }
}
