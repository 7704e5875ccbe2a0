package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Finds the span that holds an id. A snapshot's spans arrive sorted and stay in an array, since
 * putting them in a tree would be most of the cost of a small merge.
 */
final class SpanIndex {
  private final Span[] loaded;
  private final long[] loadedIds;
  private final TreeMap<Long, Span> added = new TreeMap<>();

  /** Takes spans in the order of their ids, and checks that they could be one sequence's. */
  SpanIndex(Span[] loaded) {
    this.loaded = loaded;
    this.loadedIds = new long[loaded.length];
    long end = 0;
    for (int i = 0; i < loaded.length; i++) {
      long id = loaded[i].id;
      check(id >= end, "two elements share an id");
      check(
          id == end || !(Ids.continuesSeed(id) || Ids.continuesSeed(end)),
          "part of a seed is missing");
      loadedIds[i] = id;
      end = id + loaded[i].length;
    }
    check(!Ids.continuesSeed(end), "part of a seed is missing");
  }

  void add(Span span) {
    added.put(span.id, span);
  }

  /** Removes a span that was added. */
  void remove(Span span) {
    added.remove(span.id);
  }

  @Nullable Span find(long id) {
    Map.Entry<Long, Span> floor = added.floorEntry(id);
    if (floor != null && floor.getValue().holds(id)) {
      return floor.getValue();
    }
    int found = Arrays.binarySearch(loadedIds, id);
    int index = found >= 0 ? found : -found - 2;
    return index >= 0 && loaded[index].holds(id) ? loaded[index] : null;
  }
}
