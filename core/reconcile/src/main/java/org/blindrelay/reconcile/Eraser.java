package org.blindrelay.reconcile;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.access.ListingRows;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ErasureQueue;
import org.blindrelay.store.ErasureRows;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Purge;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a store's erasures, the same on servers and devices. Not thread-safe.
 *
 * <ul>
 *   <li>An item that an erasure lists is never stored whole once that erasure is here.
 *   <li>What was here before is queued in the write that stores the erasure, and {@link #step}
 *       replaces it, so a crash only delays that.
 *   <li>From format level 0.6, a listed change goes from any other bundle too.
 *   <li>A part is deleted only if no item that is left needs it.
 * </ul>
 */
public final class Eraser {
  private static final int ITEMS_PER_STEP = 16;

  /** What is left after a step. */
  public enum Left {
    NOTHING,
    WORK,
    /** Only work that waits for damage to be mended. */
    BLOCKED
  }

  /** Looks after what is kept beside the store's items. */
  public interface Owner {
    /** There is something new for {@link #step} to do. */
    default void due() {}

    /** The same, but an upload may still be bringing an item that needs the part. */
    default void dueLater() {}

    /** An erasure of these documents is being carried out. A crash may repeat this call. */
    default void erasing(Hash space, Set<Topic> documents) {}

    /** Adds to the write that leaves an item redacted. It was null if it could not be read. */
    default void replacing(@Nullable Item was, Item now, Batch batch) {}

    /**
     * Whether parts that name others stay for the scrub to reclaim. They hold only ids, and lead to
     * the chunks that an upload is still bringing.
     */
    default boolean keepsIndexes() {
      return false;
    }

    /** Whether a header's parts may be in a cold tier, though this store has no trace of them. */
    default boolean mayHavePartsElsewhere() {
      return false;
    }

    /**
     * These parts of an item, perhaps none, are about to be deleted. It is not called for an item
     * that has parts here if other items need them all.
     */
    default void destroying(Hash space, Hash item, List<Hash> parts) {}
  }

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final ErasureQueue queue;
  private Owner owner = new Owner() {};
  private @Nullable PartSweep sweep;
  private @Nullable ResealSweep reseals;
  private boolean mayHaveWork = true;

  Eraser(VerifiedStore verifiedStore, Store store) {
    this.verifiedStore = verifiedStore;
    this.store = store;
    this.queue = new ErasureQueue(store);
  }

  public void setOwner(Owner owner) {
    this.owner = owner;
  }

  void reload() {
    reseals = null;
    sweep = null;
    mayHaveWork = true;
  }

  /** What to store of an admissible item. It adds to the batch that will store that. */
  Verified arriving(SpaceAccess access, Verified verified, Batch batch) {
    Item item = verified.item();
    if (erasureIn(item) != null) {
      queue.addItem(due(batch), item.space(), item.id());
      if (access.erasures().isFull()) {
        withRows(item, batch);
      }
    }
    if (access.erasures().isEmpty()) {
      return verified;
    } else if (isLevel(item)) {
      queue.addItem(due(batch), item.space(), item.id());
    }
    queueDocuments(item.space(), erasedIn(item, access.erasures()), batch);
    if (!access.erasures().lists(item.id())) {
      return verified;
    }
    Item redacted = access.erasures().redact(item);
    // A source that had it whole may still be sending its parts.
    queueLostParts(item.space(), item.id(), redacted != null, batch);
    if (redacted == null) {
      return verified;
    }
    owner.replacing(item, redacted, batch);
    return verifiedStore.verifier().verify(redacted);
  }

  /** Adds to the batch that will store an erasure the rows that keep its items out of the heap. */
  public Batch withRows(Item erasure, Batch batch) {
    ErasureRows rows = new ErasureRows(store, erasure.space());
    ListingRows.make(
        erasure.id(),
        Objects.requireNonNull(erasureIn(erasure)),
        (id, by, value) -> rows.put(batch, id, by, value));
    return batch;
  }

  /** For an item that is stored or mended without a look at the erasures. It gets that later. */
  Batch unexamined(Item item, Batch batch) {
    boolean mayMatter =
        erasureIn(item) != null
            || verifiedStore.isAccessDamaged(item.space())
            || concerns(verifiedStore.access(item.space()).erasures(), item);
    return mayMatter ? queue.addItem(due(batch), item.space(), item.id()) : batch;
  }

  private static boolean concerns(ErasureIndex erasures, Item item) {
    return !erasures.isEmpty()
        && (erasures.lists(item.id()) || isLevel(item) || !erasedIn(item, erasures).isEmpty());
  }

  private static boolean isLevel(@Nullable Item item) {
    return item instanceof Statement record
        && record.isAccessRecord()
        && new AccessRecord(record).action() instanceof Action.Level;
  }

  /** The erased documents of which an item has changes, or their ids. */
  private static Set<Topic> erasedIn(@Nullable Item item, ErasureIndex erasures) {
    Set<Topic> documents = new TreeSet<>();
    if (item instanceof Bundle bundle) {
      documents.addAll(bundle.erasedDocuments());
      bundle.topics().stream().filter(erasures::isErased).forEach(documents::add);
    }
    return documents;
  }

  /** For a {@link ResealSweep}. A node knows no level but the one that a space's records give. */
  private Batch queueDocuments(Hash space, Set<Topic> documents, Batch batch) {
    if (verifiedStore.access(space).level().allows(FormatFeature.CITING_BUNDLE)) {
      for (Topic document : documents) {
        queue.addDocument(due(batch), space, document);
        if (reseals != null && reseals.space.equals(space)) {
          reseals.keepQueued(document);
        }
      }
    }
    return batch;
  }

  /** An item came again, or its parts did. If it is erased, those parts go again. */
  public void cameAgain(Item item) {
    if (!item.parts().isEmpty() && verifiedStore.access(item.space()).erasures().lists(item.id())) {
      store.engine().write(queueLostParts(item.space(), item.id(), false, new Batch()));
    }
  }

  /**
   * A part is about to be stored, and its item may never follow. If an erasure lists it or its
   * index, the next sweep takes it. That waits, so as not to cut off the upload of another item
   * that needs it.
   */
  public void partArriving(Hash space, Hash part) {
    ErasureIndex erasures = verifiedStore.access(space).erasures();
    if (!erasures.isEmpty() && (erasures.isLost(part) || isErasedChunk(space, erasures, part))) {
      mayHaveWork = true;
      owner.dueLater();
      sweep = null; // It has not seen all that is here now.
      store.engine().write(queue.addRoots(new Batch(), space, part, List.of(part)));
    }
  }

  /** Release 0.4.0 kept the index parts but noted no chunks, so that is made up for once. */
  private boolean isErasedChunk(Hash space, ErasureIndex erasures, Hash part) {
    PartUses uses = new PartUses(store, space);
    if (owner.keepsIndexes() && !uses.areEarlierErasuresNoted()) {
      erasures.forEachLostPart(
          root -> {
            List<Hash> chunks = store.space(space).partChildren(root);
            if (chunks != null) {
              uses.noteErased(verifiedStore.reachableParts(space, chunks));
            }
          });
      uses.markEarlierErasuresNoted();
    }
    return uses.wasErased(part);
  }

  /** Has the parts under these roots deleted, as far as no item needs them. */
  public void discard(Hash space, List<Hash> roots) {
    if (!roots.isEmpty()) {
      sweep = null;
      store.engine().write(queue.addRoots(due(new Batch()), space, roots.get(0), roots));
    }
  }

  /** They may be here without their item, as after an upload that broke off. */
  private Batch queueLostParts(Hash space, Hash item, boolean evenIfAbsent, Batch batch) {
    SpaceStore stored = store.space(space);
    List<Hash> lost = verifiedStore.access(space).erasures().lostParts(item);
    if (lost.stream().anyMatch(root -> evenIfAbsent || PartSweep.hasTrace(stored, root))) {
      sweep = null; // It has not seen all that is here now.
      queue.addRoots(due(batch), space, item, lost);
    }
    return batch;
  }

  private Batch due(Batch batch) {
    mayHaveWork = true;
    owner.due();
    return batch;
  }

  /** What an item erases, or null if it is no erasure. */
  public Action.@Nullable Erase erasureIn(Item item) {
    return item instanceof Statement record
            && record.isAccessRecord()
            && record.author().equals(verifiedStore.organization().recovery().id())
            && new AccessRecord(record).action() instanceof Action.Erase erase
        ? erase
        : null;
  }

  /** Whether anything is queued. With nothing it reads nothing, after its first call. */
  public boolean hasWork() {
    mayHaveWork = mayHaveWork && queue.spaceAfter(null) != null;
    return mayHaveWork;
  }

  /** Does a few milliseconds of work. With none to do it reads nothing, after its first call. */
  public Left step() {
    Left left = Left.NOTHING;
    Hash space = mayHaveWork ? firstSpace() : null;
    for (; space != null; space = queue.spaceAfter(space)) {
      if (!verifiedStore.isAccessDamaged(space) && step(space)) {
        return Left.WORK;
      }
      left = Left.BLOCKED;
    }
    mayHaveWork = left != Left.NOTHING;
    return left;
  }

  /**
   * A sweep that has begun goes on, or an earlier space that is blocked would restart it for ever.
   */
  private @Nullable Hash firstSpace() {
    if (sweep != null && verifiedStore.isAccessDamaged(sweep.space)) {
      sweep = null;
    }
    return sweep != null ? sweep.space : queue.spaceAfter(null);
  }

  /** Returns false if the space must wait. */
  private boolean step(Hash space) {
    List<Hash> items = queue.items(space, ITEMS_PER_STEP);
    if (!items.isEmpty()) {
      items.forEach(item -> examine(space, item));
      return true;
    } else if (!queue.documents(space, 1).isEmpty()) {
      ResealSweep begun =
          reseals != null && reseals.space.equals(space)
              ? reseals
              : new ResealSweep(verifiedStore, queue, space, owner);
      reseals = begun.step() ? begun : null;
      return true;
    }
    PartSweep present =
        sweep != null && sweep.space.equals(space)
            ? sweep
            : new PartSweep(verifiedStore, queue, space, owner);
    Left left = present.step();
    if (left == Left.WORK) {
      sweep = present;
    } else if (present.equals(sweep)) {
      sweep = null;
    }
    return left != Left.BLOCKED;
  }

  private void examine(Hash space, Hash id) {
    SpaceStore stored = store.space(space);
    ErasureIndex erasures = verifiedStore.access(space).erasures();
    long position = stored.position(id);
    Item item = position == 0 ? null : verifiedStore.recheckedItem(space, position);
    Batch batch = queue.removeItem(new Batch(), space, id);
    Action.Erase erase = item == null ? null : erasureIn(item);
    if (erase != null) {
      owner.erasing(space, erase.documents());
      erase.items().forEach(each -> queue.addItem(batch, space, each.item()));
      queueDocuments(space, erase.documents(), batch);
    } else if (isLevel(item)) {
      for (Topic document : erasures.documents()) { // One batch of them all might fill the heap.
        store.engine().write(queueDocuments(space, Set.of(document), new Batch()));
      }
    } else {
      queueDocuments(space, erasedIn(item, erasures), batch);
    }
    boolean isErasedHeader = erasures.tombstone(space, id) != null;
    queueLostParts(space, id, isErasedHeader && owner.mayHavePartsElsewhere(), batch);
    // A bundle that cannot be read is redacted when it is mended.
    Item redacted = item != null ? erasures.redact(item) : erasures.tombstone(space, id);
    if (position == 0 || redacted == null) {
      // Copies that were deleted before the erasure came may still lie in the engine's files.
      store.engine().write(erase == null ? batch : Purge.SOON.request(batch));
      return;
    }

    owner.replacing(item, redacted, batch);
    List<Topic> unlisted = item != null && item.isCache() ? item.topics() : List.of();
    stored.replace(verifiedStore.verifier().verify(redacted), unlisted, Purge.SOON.request(batch));
  }
}
