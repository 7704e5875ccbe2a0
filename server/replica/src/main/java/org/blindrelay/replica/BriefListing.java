package org.blindrelay.replica;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Listing;

/**
 * A replica's reply to a brief ask. A space is unchanged only if its own listing would be empty and
 * name no damage. One that is unknown, or closed to the reader, counts as changed, which tells a
 * stranger nothing.
 */
final class BriefListing {
  final Listing.Builder listing = Listing.newBuilder().setStatus(Listing.Status.BRIEF);

  /** The spaces that the reader may read. */
  final Set<Hash> readable = new LinkedHashSet<>();

  /** The end of the log of each space that it vouches for. */
  final Map<Hash, Long> shown = new LinkedHashMap<>();

  BriefListing(Store store, Responder responder, Ask ask, int slot) {
    Briefs.Digest unchanged = new Briefs.Digest();
    for (int index = 0; index < ask.getPrefixesCount(); index++) {
      long position = Briefs.position(ask, index, slot);
      Hash id = store.spaceStartingWith(ask.getPrefixes(index));
      SpaceStore space = id != null && responder.mayRead(id) ? store.space(id) : null;
      if (space != null) {
        readable.add(space.id());
      }
      if (position > 0
          && space != null
          && space.end().position() == position
          && space.damage(1).isEmpty()) {
        unchanged.add(space.id(), space.end());
        shown.put(space.id(), position);
      } else if (position > 0) {
        listing.addChanged(index);
      }
    }
    listing.setRoot(unchanged.bytes());
  }
}
