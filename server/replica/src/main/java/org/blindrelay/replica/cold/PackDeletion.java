package org.blindrelay.replica.cold;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.ErasureQueue;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Deletes an erased header's packs. Each try asks the buckets which there are, since the replica
 * that wrote them may have been lost or restored. A pack is downloaded again only if some of it
 * must come back to the disk.
 */
final class PackDeletion {
  private final Packs packs;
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
      Packs packs,
      Store store,
      ColdKeeper.Owner owner,
      Executor shard,
      Prefix prefix,
      Consumer<Boolean> done) {
    this.packs = packs;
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

  private void list() {
    packs.list(
        prefix,
        (found, byBoth) ->
            shard.execute(
                () -> {
                  left.addAll(found);
                  goOn(byBoth);
                }));
  }

  private void goOn(boolean succeeded) {
    hasFailed |= !succeeded;
    PackKey key = left.poll();
    if (key == null) {
      done.accept(!hasFailed && (keptParts.isEmpty() || keptPartsStay()));
      return;
    }
    List<Hash> parts = contents.get(key);
    if (parts != null && keepIfAllHeld(parts)) {
      return;
    }
    if (parts != null && parts.stream().noneMatch(part -> isNeeded(key, part))) {
      delete(key, parts);
    } else {
      read(key);
    }
  }

  /** They may have been erased meanwhile, or only await the sweep. */
  private boolean keptPartsStay() {
    return keptParts.stream().allMatch(this::isHeld)
        && new ErasureQueue(store).itemsWithRoots(prefix.space(), 1).isEmpty();
  }

  private void read(PackKey key) {
    packs.read(
        key,
        read ->
            shard.execute(
                () -> read.ifPresentOrElse(pack -> spareAndDelete(key, pack), () -> goOn(false))));
  }

  /** A pack stays if other items need all of it. If they need some, that must be on the disk. */
  private void spareAndDelete(PackKey key, Packs.Contents pack) {
    if (!pack.parts().isEmpty()) {
      contents.put(key, pack.parts());
      if (keepIfAllHeld(pack.parts())) {
        return;
      }
    }
    if (pack.parts().stream().allMatch(part -> !isNeeded(key, part) || spare(part, pack.bytes()))) {
      delete(key, pack.parts());
    } else {
      goOn(false);
    }
  }

  private boolean spare(Hash id, @Nullable Pack pack) {
    SpaceStore space = store.space(prefix.space());
    Part part = pack == null ? null : pack.part(id);
    if (part != null) {
      space.addPart(part);
      return true;
    }
    byte[] body = space.part(id);
    return body != null && Part.isEncodingOf(id, body);
  }

  private boolean isNeeded(PackKey key, Hash part) {
    return packs.areOwn() ? key.equals(cold.packOf(part)) : isHeld(part);
  }

  /** What this replica holds in any form, a peer or a backup may have only in a pack. */
  private boolean isHeld(Hash part) {
    SpaceStore space = store.space(prefix.space());
    return space.holdsPart(part) || space.isDamaged(part);
  }

  private boolean keepIfAllHeld(List<Hash> parts) {
    boolean keeps = parts.stream().allMatch(this::isHeld);
    if (keeps) {
      keptParts.addAll(parts);
      shard.execute(() -> goOn(true));
    }
    return keeps;
  }

  /** While the buckets were asked, another erasure may have come, and taken these parts. */
  private void delete(PackKey key, List<Hash> parts) {
    List<Hash> gone = parts.stream().filter(part -> !isHeld(part)).toList();
    Consumer<Boolean> deleteIfSaved =
        saved -> {
          if (saved && gone.stream().noneMatch(this::isHeld)) {
            owner.whenDurable(() -> packs.delete(key, both -> shard.execute(() -> goOn(both))));
          } else {
            goOn(false);
          }
        };
    owner.checkErasuresSaved(
        prefix.space(), saved -> shard.execute(() -> deleteIfSaved.accept(saved)));
  }
}
