package org.blindrelay.replica;

import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;

/**
 * Has the watchers of a crowded space take turns. Each that is told of news reads a quorum, so
 * telling thousands at once would stall the space's three shards. A later push replaces one that
 * still waits, and keeps its turn, so the load is bounded however many read or write. See
 * journal/notice-board.md.
 */
final class PacedPushes<W> {
  private static final int STEP_MILLIS = 100;

  private final Loop loop;
  private final int perStep;
  private final Map<Hash, Map<W, Consumer<W>>> waiting = new HashMap<>();

  PacedPushes(Loop loop, int perSecond) {
    this.loop = loop;
    this.perStep = Math.max(1, perSecond * STEP_MILLIS / 1000);
  }

  void add(Hash space, Collection<W> watchers, Consumer<W> push) {
    if (!waiting.containsKey(space)) {
      loop.after(STEP_MILLIS, () -> step(space));
    }
    Map<W, Consumer<W>> line = waiting.computeIfAbsent(space, unused -> new LinkedHashMap<>());
    watchers.forEach(watcher -> line.put(watcher, push));
  }

  private void step(Hash space) {
    Iterator<Map.Entry<W, Consumer<W>>> line =
        waiting.getOrDefault(space, Map.of()).entrySet().iterator();
    for (int told = 0; told < perStep && line.hasNext(); told++) {
      Map.Entry<W, Consumer<W>> first = line.next();
      first.getValue().accept(first.getKey());
      line.remove();
    }
    if (line.hasNext()) {
      loop.after(STEP_MILLIS, () -> step(space));
    } else {
      waiting.remove(space);
    }
  }
}
