package org.blindrelay.merge;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Copies} to which nothing has happened since they were made, as runs of consecutive
 * ids. Most are such, and a record for each character would take 300 times the room of the text.
 */
final class CopyRuns {
  /** So many copies of as many originals, which one change made. */
  record Run(long copy, long original, long length, Context maker) {
    Run part(long from, long to) {
      return new Run(copy + from, original + from, to - from, maker);
    }
  }

  /** Each run by its first copy, and by its first original. No id is in two ranges. */
  private final NavigableMap<Long, Run> runs = new TreeMap<>();

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Takes two ids that it does not have. */
  void add(long copy, long original, Context maker) {
    Run last = find(copy - 1);
    boolean continues =
        last != null
            && last.maker.node == maker.node
            && last.copy + last.length == copy
            && last.original + last.length == original;
    put(
        last != null && continues
            ? last.part(0, last.length + 1)
            : new Run(copy, original, 1, maker));
  }

  /** The copy and the original of which this id is one, or null. */
  @Nullable Run pairOf(long id) {
    Run run = find(id);
    return run == null ? null : run.part(offset(run, id), offset(run, id) + 1);
  }

  /** The same, which it then no longer has. */
  @Nullable Run take(long id) {
    Run run = find(id);
    if (run == null) {
      return null;
    }
    long at = offset(run, id);
    runs.remove(run.copy);
    runs.remove(run.original);
    put(run.part(0, at));
    put(run.part(at + 1, run.length));
    return run.part(at, at + 1);
  }

  /** Adds its ids from first to last. */
  void addBetween(long first, long last, List<Long> ids) {
    Long start = runs.floorKey(first);
    runs.subMap(start == null ? first : start, true, last, true)
        .forEach(
            (from, run) -> {
              for (long id = Math.max(from, first); id < from + run.length && id <= last; id++) {
                ids.add(id);
              }
            });
  }

  private @Nullable Run find(long id) {
    Map.Entry<Long, Run> before = runs.floorEntry(id);
    return before != null && id < before.getKey() + before.getValue().length
        ? before.getValue()
        : null;
  }

  private static long offset(Run run, long id) {
    return id - (id >= run.copy && id < run.copy + run.length ? run.copy : run.original);
  }

  private void put(Run run) {
    if (run.length > 0) {
      runs.put(run.copy, run);
      runs.put(run.original, run);
    }
  }
}
