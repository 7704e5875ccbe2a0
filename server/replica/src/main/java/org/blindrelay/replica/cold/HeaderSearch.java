package org.blindrelay.replica.cold;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.SpaceStore;

/**
 * Goes through an erased document's {@link HeaderCopy copies of headers}. It deletes those that an
 * erasure lists. An attachment that this replica lacks is stored again, as if a device had sent it
 * late, so that a follow-up lists it. No pack goes on a bucket's word.
 */
final class HeaderSearch {
  private final Packs packs;
  private final VerifiedStore verifiedStore;
  private final ColdKeeper.Owner owner;
  private final Executor shard;
  private final Prefix prefix;
  private final Consumer<Boolean> done;

  /** The last three are as for a {@link PackDeletion}. */
  HeaderSearch(
      Packs packs,
      VerifiedStore verifiedStore,
      ColdKeeper.Owner owner,
      Executor shard,
      Prefix prefix,
      Consumer<Boolean> done) {
    this.packs = packs;
    this.verifiedStore = verifiedStore;
    this.owner = owner;
    this.shard = shard;
    this.prefix = prefix;
    this.done = done;
  }

  void tryOnce() {
    if (packs.areOwn()) {
      new Reading(prefix, this::look, done).start();
    } else {
      shard.execute(() -> done.accept(true)); // A lender passes on no bytes.
    }
  }

  private void look(Found found, Consumer<Boolean> next) {
    Verified verified = new HeaderCopy(found.key, found.pack).header(verifiedStore);
    if (verified == null) {
      next.accept(true);
      return;
    }
    Item header = verified.item();
    if (verifiedStore.access(prefix.space()).erasures().lists(header.id())) {
      delete(found.key, next);
    } else if (stored().knows(header.id()) || !verifiedStore.missingNeeds(header).isEmpty()) {
      next.accept(true);
    } else {
      bringBack(verified, found.pack, next);
    }
  }

  private void delete(PackKey key, Consumer<Boolean> next) {
    Consumer<Boolean> then = deleted -> shard.execute(() -> next.accept(deleted));
    owner.checkErasuresSaved(
        prefix.space(),
        saved -> {
          if (saved) {
            packs.delete(key, then);
          } else {
            then.accept(false);
          }
        });
  }

  private void bringBack(Verified verified, Pack copy, Consumer<Boolean> next) {
    Item header = verified.item();
    BiConsumer<Found, Consumer<Boolean>> keep =
        (found, then) -> then.accept(keep(header, copy) && keep(header, found.pack));
    Consumer<Boolean> end =
        readAll -> {
          if (!admit(verified)) {
            verifiedStore.eraser().discard(prefix.space(), header.parts());
          }
          next.accept(readAll);
        };
    new Reading(new Prefix(prefix.space(), header.id()), keep, end).start();
  }

  /** Stores what a pack has of a header's parts. Returns false if the disk is too full. */
  private boolean keep(Item header, Pack pack) {
    if (!verifiedStore.store().engine().hasRoom()) {
      return false;
    }
    Set<Hash> wanted = new HashSet<>(verifiedStore.missingParts(header));
    for (Part part : pack.parts()) {
      if (wanted.remove(part.id())) {
        stored().addPart(part);
        wanted.addAll(verifiedStore.missingParts(prefix.space(), part.children()));
      }
    }
    return true;
  }

  /** Returns false if it has come otherwise, lacks parts, or is none that its author could make. */
  private boolean admit(Verified verified) {
    if (stored().knows(verified.item().id())) {
      return false;
    }
    try {
      verifiedStore.add(verified, new Batch());
      return true;
    } catch (FormatException e) {
      return false;
    }
  }

  private SpaceStore stored() {
    return verifiedStore.store().space(prefix.space());
  }

  private record Found(PackKey key, Pack pack) {}

  /** Gives the sound packs under a prefix to a visitor in turn, and says whether all went well. */
  private final class Reading {
    private final Prefix under;
    private final BiConsumer<Found, Consumer<Boolean>> visitor;
    private final Consumer<Boolean> ended;
    private final Deque<PackKey> left = new ArrayDeque<>();
    private boolean hasFailed;

    Reading(Prefix under, BiConsumer<Found, Consumer<Boolean>> visitor, Consumer<Boolean> ended) {
      this.under = under;
      this.visitor = visitor;
      this.ended = ended;
    }

    void start() {
      packs.list(under, (keys, byBoth) -> shard.execute(() -> listed(keys, byBoth)));
    }

    private void listed(List<PackKey> keys, boolean byBoth) {
      left.addAll(keys);
      goOn(byBoth);
    }

    private void goOn(boolean succeeded) {
      hasFailed |= !succeeded;
      PackKey key = left.poll();
      if (key == null) {
        ended.accept(!hasFailed);
        return;
      }
      packs.read(
          key,
          read ->
              shard.execute(
                  () ->
                      read.map(Packs.Contents::bytes)
                          .ifPresentOrElse(
                              pack -> visitor.accept(new Found(key, pack), this::goOn),
                              () -> goOn(read.isPresent()))));
    }
  }
}
