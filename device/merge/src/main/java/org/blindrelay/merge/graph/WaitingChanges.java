package org.blindrelay.merge.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;

/** Changes that lack a dependency. Each is filed once, under one dependency that it lacks. */
public final class WaitingChanges {
  private final Map<Hash, Change> byId = new LinkedHashMap<>();
  private final Map<Hash, List<Change>> byMissing = new HashMap<>();
  private long bytes;

  public void add(Change change, Hash missing) {
    if (byId.putIfAbsent(change.id(), change) == null) {
      byMissing.computeIfAbsent(missing, unused -> new ArrayList<>(1)).add(change);
      bytes += change.footprint();
    }
  }

  public long footprint() {
    return bytes;
  }

  /** Moves those that waited for this change to the queue. They may have to wait again. */
  public void release(Hash arrived, Queue<Change> ready) {
    List<Change> released = isEmpty() ? null : byMissing.remove(arrived);
    if (released != null) {
      for (Change change : released) {
        byId.remove(change.id());
        bytes -= change.footprint();
        ready.add(change);
      }
    }
  }

  public int size() {
    return byId.size();
  }

  public boolean isEmpty() {
    return byId.isEmpty();
  }

  public List<Change> all() {
    return new ArrayList<>(byId.values());
  }
}
