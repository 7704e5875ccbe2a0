package org.blindrelay.replica.cold;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.Store;

/**
 * Deletes an erased header's packs. Each try asks the buckets which there are, since the replica
 * that wrote them may have been lost or restored. A pack is downloaded again only if some of it
 * must come back to the disk.
 */
final class PackDeletion {
  private final ColdTier tier;
  private final Store store;
  private final ColdParts cold;
  private final ColdKeeper.Owner owner;
  private final Executor shard;
  private final Prefix prefix;
  private final Consumer<Boolean> done;
  private final Deque<PackKey> left = new ArrayDeque<>();
  private final List<Hash> keptParts = new ArrayList<>();
  private final Map<PackKey, List<Hash>> contents = new HashMap<>();
  private boolean hasFailed;

  /**
   * @param shard runs a task on the replica's loop, unless the replica has stopped
   * @param done is told there whether nothing is left to try again
   */
  PackDeletion(
      ColdTier tier,
      Store store,
      ColdKeeper.Owner owner,
      Executor shard,
      Prefix prefix,
      Consumer<Boolean> done) {
    this.tier = tier;
    this.store = store;
    this.cold = new ColdParts(store, prefix.space());
    this.owner = owner;
    this.shard = shard;
    this.prefix = prefix;
    this.done = done;
  }

  void tryOnce() {
    hasFailed = false;
    keptParts.clear();
    owner.checkErasuresSaved(
        prefix.space(), saved -> shard.execute(saved ? this::list : () -> done.accept(false)));
  }

  private void paced(Consumer<IntConsumer> job) {
    tier.loop.execute(() -> tier.moves.add(job));
  }

  private void list() {
    paced(
        ended ->
            tier.buckets.list(
                prefix,
                (packs, byBoth) -> {
                  ended.accept(0);
                  shard.execute(
                      () -> {
                        left.addAll(packs);
                        goOn(byBoth);
                      });
                }));
  }

  private void goOn(boolean succeeded) {
    hasFailed |= !succeeded;
    PackKey key = left.poll();
    if (key == null) {
      // What was kept for another item may have been erased meanwhile.
      done.accept(!hasFailed && keptParts.stream().allMatch(part -> cold.packOf(part) != null));
      return;
    }
    List<Hash> parts = contents.get(key);
    if (parts != null && parts.stream().noneMatch(part -> isNeeded(key, part))) {
      delete(key);
    } else if (parts == null || !keepIfAllNeeded(key, parts)) {
      read(key);
    }
  }

  private void read(PackKey key) {
    paced(
        ended ->
            tier.buckets.readIfThere(
                key,
                copy -> {
                  ended.accept(copy.pack() == null ? 0 : copy.pack().bytes());
                  shard.execute(() -> spareAndDelete(key, copy));
                }));
  }

  /** A pack stays if other items need all of it. If they need some, that comes back to the disk. */
  private void spareAndDelete(PackKey key, Copy copy) {
    Pack pack = copy.pack();
    if (pack != null) {
      List<Hash> parts = pack.parts().stream().map(Part::id).toList();
      contents.put(key, parts);
      if (keepIfAllNeeded(key, parts)) {
        return;
      }
      pack.parts().stream()
          .filter(part -> isNeeded(key, part.id()))
          .forEach(store.space(key.space())::addPart);
    } else if (!copy.isBad()) {
      goOn(false);
      return;
    }
    delete(key);
  }

  private boolean isNeeded(PackKey key, Hash part) {
    return key.equals(cold.packOf(part));
  }

  private boolean keepIfAllNeeded(PackKey key, List<Hash> parts) {
    boolean keeps = parts.stream().allMatch(part -> isNeeded(key, part));
    if (keeps) {
      keptParts.addAll(parts);
      shard.execute(() -> goOn(true));
    }
    return keeps;
  }

  private void delete(PackKey key) {
    owner.whenDurable(
        () ->
            tier.loop.execute(
                () -> tier.buckets.delete(key, both -> shard.execute(() -> goOn(both)))));
  }
}
