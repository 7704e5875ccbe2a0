package org.blindrelay.client.auth.quarantine;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Topic;
import org.blindrelay.store.SpaceStore;

/** A space's access as others see it, who lack the records that are not saved. */
final class SavedRecords {
  private static final int MAX_CACHED_SPACES = 32;

  private record Found(Object stamp, Set<Hash> unsaved, SpaceAccess saved) {}

  private final Map<Hash, Found> found = new LruMap<>(MAX_CACHED_SPACES);

  /** {@code unsaved} has positions of the log. */
  SpaceAccess of(SpaceAccess access, SpaceStore store, BitSet unsaved) {
    Set<Hash> records = new HashSet<>();
    for (long at : store.positions(Topic.ACCESS, unsaved.nextSetBit(1) - 1, Integer.MAX_VALUE)) {
      if (unsaved.get(Math.toIntExact(at))) {
        records.add(store.entry(at).id());
      }
    }
    if (records.isEmpty()) {
      return access;
    }
    Found last = found.get(access.space());
    if (last == null || !last.stamp.equals(access.stamp()) || !last.unsaved.equals(records)) {
      last = new Found(access.stamp(), records, access.without(records));
      found.put(access.space(), last);
    }
    return last.saved;
  }
}
