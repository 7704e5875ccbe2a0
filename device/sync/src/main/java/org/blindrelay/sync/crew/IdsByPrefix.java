package org.blindrelay.sync.crew;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;

/**
 * The ids that a replica's log may yet have for a rider: those of its items that some replica has
 * not listed, and all that it gains. Two with one prefix do no more harm than a false id does.
 */
final class IdsByPrefix {
  private final Store store;
  private final Hash space;
  private final Map<Long, Hash> ids = new HashMap<>();
  private PositionSet unread = new PositionSet();
  private long length;

  IdsByPrefix(Store store, Hash space) {
    this.store = store;
    this.space = space;
    this.length = store.space(space).end().position();
  }

  void includeAllBut(PositionSet listed) {
    PositionSet others = PositionSet.upTo(length, listed);
    if (others.size() < ReplicaLog.MAX_IDS) {
      unread.addAll(others);
    }
  }

  /** The ids, up to the first that the device lacks. */
  List<Hash> complete(List<Long> prefixes) {
    SpaceStore stored = store.space(space);
    unread.forEachRun((first, count) -> note(stored.log(first - 1, count)));
    unread = new PositionSet();
    note(stored.log(length, ReplicaLog.MAX_IDS));
    length = stored.end().position();
    List<Hash> whole = new ArrayList<>();
    for (long prefix : prefixes) {
      Hash id = ids.get(prefix);
      if (id == null) {
        break;
      }
      whole.add(id);
    }
    return whole;
  }

  private void note(List<LogEntry> entries) {
    entries.forEach(entry -> ids.put(entry.id().longAt(0), entry.id()));
  }
}
