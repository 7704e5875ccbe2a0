package org.blindrelay.replica.cold;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Goes round the erased headers and documents, so that one whose packs cannot be deleted holds up
 * nothing.
 */
final class Deletions {
  private static final int AGAIN_MILLIS = 10_000;

  private final Packs packs;
  private final VerifiedStore verifiedStore;
  private final Store store;
  private final Loop loop;
  private final ColdKeeper.Owner owner;
  private final Runnable tried;
  private final Map<Prefix, Runnable> begun = new HashMap<>();
  private @Nullable Prefix last;
  private long restsUntil = Long.MIN_VALUE;

  Deletions(
      Packs packs, VerifiedStore verifiedStore, Loop loop, ColdKeeper.Owner owner, Runnable tried) {
    this.packs = packs;
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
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
    begun.computeIfAbsent(prefix, this::begin).run();
  }

  /** Returns what makes one try. */
  private Runnable begin(Prefix prefix) {
    Executor shard = task -> loop.execute(() -> owner.ifRunning(task));
    Consumer<Boolean> done = all -> ended(prefix, all);
    return prefix.document() == null
        ? new PackDeletion(packs, store, owner, shard, prefix, done)::tryOnce
        : new HeaderSearch(packs, verifiedStore, owner, shard, prefix, done)::tryOnce;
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
