package org.blindrelay.client.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;

/** What pushes have done for an online device's next sync. It saves work, and proves nothing. */
final class Pushes {
  private static final int MAX_IDS_PER_SPACE = 256;

  private Map<Hash, List<Hash>> beforeSync = new HashMap<>();
  private Map<Hash, List<Hash>> sinceSync = new HashMap<>();

  /** Whether a sync completed on this connection, and every push since then could be used. */
  boolean keptUp;

  void stored(Hash space, Hash item) {
    List<Hash> ids = sinceSync.computeIfAbsent(space, unused -> new ArrayList<>());
    if (ids.size() < MAX_IDS_PER_SPACE) {
      ids.add(item);
    }
  }

  /** Forgets the items that the last sync's cursors have passed. */
  void syncStarts() {
    beforeSync = sinceSync;
    sinceSync = new HashMap<>();
  }

  /** Adds, by space, the pushed items that a read need not send again. */
  void addTo(Map<Hash, List<Hash>> hints) {
    for (Map<Hash, List<Hash>> pushed : List.of(beforeSync, sinceSync)) {
      pushed.forEach(
          (space, ids) -> hints.computeIfAbsent(space, unused -> new ArrayList<>()).addAll(ids));
    }
  }
}
