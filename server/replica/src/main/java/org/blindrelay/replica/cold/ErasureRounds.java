package org.blindrelay.replica.cold;

import java.util.function.LongSupplier;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Condemns every erased header and document again once in each scrub period, since a write that
 * timed out may land after all replicas have looked for it.
 */
final class ErasureRounds {
  private final VerifiedStore verifiedStore;
  private final Store store;
  private final String note;
  private final LongSupplier clock;
  private long lastEnd;
  private @Nullable Hash space;

  /** {@code note} names the row that says when the last round ended. */
  ErasureRounds(VerifiedStore verifiedStore, String note, LongSupplier clock) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.note = note;
    this.clock = clock;
    byte[] saved = store.meta(note);
    lastEnd = saved == null ? 0 : new Decoder(saved).varint();
  }

  /** Takes the next space, if a round is due and earlier deletions are done. */
  void step(long periodMillis) {
    long now = clock.getAsLong();
    if (Math.abs(now - lastEnd) < periodMillis || ColdParts.condemnedAfter(store, null) != null) {
      return;
    }
    Hash next = store.spaceAfter(space);
    space = next;
    if (next != null) {
      ErasureIndex erasures = verifiedStore.access(next).erasures();
      ColdParts cold = new ColdParts(store, next);
      erasures.forEachHeader(cold::condemn);
      erasures.documents().forEach(cold::search);
    } else {
      lastEnd = now;
      byte[] row = new Encoder().varint(now).toBytes();
      store.engine().write(store.putMeta(Batch.recomputable(), note, row));
    }
  }
}
