package org.blindrelay.replica.cold;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/** Goes round the erased headers, so that one whose packs cannot be deleted holds up nothing. */
final class Deletions {
  private static final int AGAIN_MILLIS = 10_000;

  private final Packs packs;
  private final Store store;
  private final Loop loop;
  private final ColdKeeper.Owner owner;
  private final Runnable tried;
  private final Map<Prefix, PackDeletion> begun = new HashMap<>();
  private @Nullable Prefix last;
  private long restsUntil = Long.MIN_VALUE;

  Deletions(Packs packs, Store store, Loop loop, ColdKeeper.Owner owner, Runnable tried) {
    this.packs = packs;
    this.store = store;
    this.loop = loop;
    this.owner = owner;
    this.tried = tried;
  }

  /** Null for a while after a failure, and once at the end of the queue. */
  @Nullable Prefix next() {
    if (loop.nowMillis() < restsUntil) {
      return null;
    }
    Prefix next = ColdParts.condemnedAfter(store, last);
    if (next == null) {
      last = null;
    }
    return next;
  }

  void tryOnce(Prefix prefix) {
    last = prefix;
    begun.computeIfAbsent(prefix, this::newDeletion).tryOnce();
  }

  private PackDeletion newDeletion(Prefix prefix) {
    return new PackDeletion(
        packs,
        store,
        owner,
        task -> loop.execute(() -> owner.ifRunning(task)),
        prefix,
        all -> ended(prefix, all));
  }

  private void ended(Prefix prefix, boolean fromBoth) {
    if (fromBoth) {
      begun.remove(prefix);
      ColdParts.deleted(store, prefix);
    } else {
      restsUntil = loop.nowMillis() + AGAIN_MILLIS;
    }
    tried.run();
  }
}
