package org.blindrelay.replica.cold;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Condemns every erased header again once in each scrub period, since a write that timed out may
 * land after all replicas have looked for it.
 */
final class ErasureRounds {
  private static final String LAST_END = "cold erasure round";

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final ColdPolicy policy;
  private long lastEnd;
  private @Nullable Hash space;

  ErasureRounds(VerifiedStore verifiedStore, ColdPolicy policy) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.policy = policy;
    byte[] saved = store.meta(LAST_END);
    lastEnd = saved == null ? 0 : new Decoder(saved).varint();
  }

  /** Takes the next space, if a round is due and earlier deletions are done. */
  void step() {
    long now = policy.clock().getAsLong();
    if (Math.abs(now - lastEnd) < policy.scrubPeriodMillis()
        || ColdParts.condemnedAfter(store, null) != null) {
      return;
    }
    Hash next = store.spaceAfter(space);
    space = next;
    if (next != null) {
      verifiedStore.access(next).erasures().forEachHeader(new ColdParts(store, next)::condemn);
    } else {
      lastEnd = now;
      byte[] row = new Encoder().varint(now).toBytes();
      store.engine().write(store.putMeta(Batch.recomputable(), LAST_END, row));
    }
  }
}
