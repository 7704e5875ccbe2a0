package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The items of a space that catch-up had to pass over, and that this replica has never had. It
 * stores what follows them, but a receipt covers all that an item needs, so it signs none for that.
 */
final class Gaps {

  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final Set<Hash> gaps = new HashSet<>();
  private final Set<Hash> sound = new HashSet<>();
  private long firstPosition = Long.MAX_VALUE;

  Gaps(VerifiedStore verifiedStore, SpaceStore space) {
    this.verifiedStore = verifiedStore;
    this.space = space;
    for (Store.Damage damage : space.damage(Integer.MAX_VALUE)) {
      long position = space.position(damage.id());
      if (position != 0 && space.entry(position).bytes() == 0) {
        gaps.add(damage.id());
        firstPosition = Math.min(firstPosition, position);
      }
    }
  }

  /** A gap in a stored item's past, or null if there is none. */
  @Nullable Hash before(Hash item) {
    if (gaps.isEmpty()) {
      return null;
    }
    Set<Hash> seen = new HashSet<>();
    Deque<Hash> next = new ArrayDeque<>(List.of(item));
    while (!next.isEmpty()) {
      Hash id = next.remove();
      if (gaps.contains(id) && !space.holds(id)) {
        return id;
      }
      long position = space.position(id);
      if (position >= firstPosition && !sound.contains(id) && seen.add(id)) {
        Item stored = verifiedStore.item(space.id(), position);
        next.addAll(stored == null ? List.of() : stored.needs());
      }
    }
    sound.addAll(seen);
    return null;
  }
}
