package org.blindrelay.reconcile;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ErasureQueue;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Purge;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;

/**
 * Deletes some of the parts that erased items named. Any writer can name any part, so those that
 * another item needs stay: parts go only in a step that has just read the log to its end.
 */
final class PartSweep {
  private static final int MAX_ITEMS = 4096;
  private static final int MAX_PARTS = 1 << 16;
  private static final int ENTRIES_PER_STEP = 2048;
  private static final int ITEMS_PER_STEP = 128;
  private static final int PARTS_PER_STEP = 128;

  /** An erased item, and the stored parts that it has lost. */
  private record Loss(Hash item, List<Hash> parts) {}

  final Hash space;
  private final VerifiedStore verifiedStore;
  private final ErasureQueue queue;
  private final Eraser.Owner owner;
  private final Deque<Hash> unread;
  private final Deque<Loss> losses = new ArrayDeque<>();
  private final Set<Hash> unneeded = new HashSet<>();
  private long position;

  PartSweep(VerifiedStore verifiedStore, ErasureQueue queue, Hash space, Eraser.Owner owner) {
    this.verifiedStore = verifiedStore;
    this.queue = queue;
    this.space = space;
    this.owner = owner;
    this.unread = new ArrayDeque<>(queue.itemsWithRoots(space, MAX_ITEMS));
  }

  Eraser.Left step() {
    SpaceStore stored = verifiedStore.store().space(space);
    if (!unread.isEmpty()) {
      collect(stored);
      return Eraser.Left.WORK;
    }
    Eraser.Left marking = unneeded.isEmpty() ? Eraser.Left.NOTHING : mark(stored);
    return marking == Eraser.Left.NOTHING ? destroy() : marking;
  }

  private void collect(SpaceStore stored) {
    for (int read = 0; read < PARTS_PER_STEP && !unread.isEmpty(); read++) {
      Hash item = unread.remove();
      List<Hash> parts = verifiedStore.reachableParts(space, queue.roots(space, item));
      read += parts.size();
      if (owner.keepsIndexes()) {
        new PartUses(verifiedStore.store(), space).noteErased(parts); // Even those yet to come.
      }
      parts.removeIf(
          part -> !hasTrace(stored, part) || (owner.keepsIndexes() && isIndex(stored, part)));
      losses.add(new Loss(item, parts));
      unneeded.addAll(parts);
    }
    if (unneeded.size() >= MAX_PARTS) {
      unread.clear(); // The next sweep takes them.
    }
  }

  static boolean hasTrace(SpaceStore stored, Hash part) {
    return stored.partChildren(part) != null || stored.isDamaged(part);
  }

  private static boolean isIndex(SpaceStore stored, Hash part) {
    List<Hash> children = stored.partChildren(part);
    return children != null && !children.isEmpty() && !stored.isDamaged(part);
  }

  private Eraser.Left mark(SpaceStore stored) {
    int itemsRead = 0;
    for (LogEntry entry : stored.log(position, ENTRIES_PER_STEP)) {
      // An entry of no bytes is that of an item which has never been here.
      if (entry.partCount() > 0 || entry.bytes() == 0) {
        Item item = verifiedStore.item(space, entry.position());
        if (item != null) {
          verifiedStore.reachableParts(item).forEach(unneeded::remove);
        } else if (!stored.isCache(entry.id())) {
          return Eraser.Left.BLOCKED;
        }
        itemsRead++;
      }
      position = entry.position();
      if (itemsRead == ITEMS_PER_STEP) {
        break;
      }
    }
    return position < stored.end().position() ? Eraser.Left.WORK : Eraser.Left.NOTHING;
  }

  private Eraser.Left destroy() {
    Store store = verifiedStore.store();
    PartUses uses = new PartUses(store, space);
    for (int done = 0; done < PARTS_PER_STEP && !losses.isEmpty(); done++) {
      Loss loss = losses.remove();
      boolean sharesSome = loss.parts.removeIf(part -> !unneeded.contains(part));
      if (!sharesSome || !loss.parts.isEmpty()) {
        owner.destroying(space, loss.item, loss.parts);
        uses.destroy(loss.parts);
      }
      // A crash may have come between an earlier try's deletions and this write.
      store.engine().write(queue.removeRoots(Purge.SOON.request(new Batch()), space, loss.item));
      done += loss.parts.size();
    }
    return losses.isEmpty() ? Eraser.Left.NOTHING : Eraser.Left.WORK;
  }
}
