package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Listing;

/** An entry of another store's feed: a space, where its log ends there, and its last few ids. */
record Grown(Hash id, Cursor end, List<Hash> tail) {
  /** Throws {@link FormatException}. */
  static Grown of(Feed.Entry entry) {
    return new Grown(
        Wire.hash(entry.getSpace()), Wire.cursor(entry.getEnd()), Wire.hashes(entry.getTail()));
  }

  /** Like an inbox: there are many, and each takes a round trip but few bytes. */
  boolean isSmall() {
    return end.position() <= tail.size();
  }

  /** While it waited its turn, another source may have supplied the space. */
  void startUnlessHere(Store store, PublicKey source, Pull pull) {
    if (advance(store, source)) {
      pull.start(new ReadMark(end, new PositionSet()), Listing.getDefaultInstance());
    } else {
      pull.start();
    }
  }

  /** Moves the cursor to the source's end if the tail shows that all before it is here already. */
  boolean advance(Store store, PublicKey source) {
    SpaceStore space = store.space(id);
    Cursor saved = space.cursor(source);
    Cursor reached = saved == null ? Cursor.START : saved;
    long behindBy = end.position() - reached.position();
    if (behindBy <= 0 || behindBy > tail.size()) {
      return reached.equals(end);
    }
    for (Hash item : tail.subList(tail.size() - (int) behindBy, tail.size())) {
      if (!space.holds(item)) {
        return false;
      }
      reached = reached.then(item);
    }
    if (reached.equals(end)) {
      space.saveCursor(source, end);
    }
    return reached.equals(end);
  }
}
