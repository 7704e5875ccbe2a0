package org.blindrelay.store;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * A copy in memory of a space's rows by topic, for work that goes over all its documents. One scan
 * reads sixteen rows in the time of a search. So the copy is tried only once as much has been spent
 * on searches, and is given up if the space has more rows than that pays for.
 */
final class TopicCache {
  private static final int FIRST_TRY_SEARCHES = 4096;
  private static final int ROWS_PER_SEARCH = 16;

  /** A row takes about 160 bytes, so this is a sixth of the heap at most. */
  private static final long MAX_ROWS = Math.min(1 << 19, Runtime.getRuntime().maxMemory() >> 10);

  private @Nullable SoftReference<Map<Topic, List<Long>>> rows;
  private long searches;
  private long nextTry = FIRST_TRY_SEARCHES;

  /** Null if the store must be searched. The keys of the rows start with the prefix. */
  @Nullable List<Long> positions(
      Topic topic, long after, int limit, Engine engine, Supplier<byte[]> prefix) {
    Map<Topic, List<Long>> all = all();
    if (all == null && ++searches == nextTry) {
      all = read(engine, prefix.get(), Math.min(MAX_ROWS, ROWS_PER_SEARCH * nextTry));
      rows = new SoftReference<>(all);
      nextTry *= 2;
    }
    if (all == null) {
      return null;
    }
    List<Long> own = all.getOrDefault(topic, List.of());
    int from = Math.abs(Collections.binarySearch(own, after) + 1);
    return new ArrayList<>(own.subList(from, from + Math.min(limit, own.size() - from)));
  }

  /** Call it for each row that is written. */
  void add(Topic topic, long position) {
    Map<Topic, List<Long>> all = all();
    if (all != null) {
      put(all, topic, position);
    }
  }

  void clear() {
    rows = null;
  }

  private @Nullable Map<Topic, List<Long>> all() {
    return rows == null ? null : rows.get();
  }

  private static @Nullable Map<Topic, List<Long>> read(Engine engine, byte[] prefix, long maxRows) {
    Map<Topic, List<Long>> all = new HashMap<>();
    long[] count = {0};
    engine.scan(
        Engine.Table.INDEX,
        prefix,
        (key, value) -> {
          Topic topic = Store.rest(key, prefix).topic();
          new TopicRow(key, value)
              .forEach(
                  position -> {
                    put(all, topic, position);
                    count[0]++;
                  });
          return count[0] <= maxRows;
        });
    return count[0] <= maxRows ? all : null;
  }

  private static void put(Map<Topic, List<Long>> all, Topic topic, long position) {
    List<Long> own = all.computeIfAbsent(topic, unused -> new ArrayList<>(1));
    int at = Collections.binarySearch(own, position);
    if (at < 0) {
      own.add(-at - 1, position);
    }
  }
}
