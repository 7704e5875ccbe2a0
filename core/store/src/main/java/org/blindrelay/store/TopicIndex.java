package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Store.POSITION_BYTES;
import static org.blindrelay.store.TopicRow.positionIn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Finds one space's items by topic.
 *
 * <p>A server is asked for single documents in few of its spaces. So it gives a bundle of several
 * documents one row that lists them, and sorts those lists into rows by topic only when asked. Each
 * question sorts a bounded share and searches the rest, so that none waits for a whole history.
 *
 * <p>A device is asked for all its documents. It writes rows by topic at once, but items that
 * arrive close together share a {@link TopicRow}.
 */
final class TopicIndex {
  private static final int MAX_SORTED_AT_ONCE = 1024;
  private static final int MAX_SORTED_FOR_LIST = 16_384;
  private static final int MAX_OPEN_ROWS = 128;
  private static final byte[] EMPTY = {};

  /** What the topics of access records and snapshots start with. They are never put off. */
  private static final byte[] RESERVED = new byte[5];

  private final SpaceStore space;
  private final Engine engine;
  private final boolean putsOff;
  private final TopicCache cache = new TopicCache();

  /** Rows that were written for the log's last block, and so can take more. */
  private final Map<Topic, TopicRow> open = new HashMap<>();

  private long openBlock;
  private boolean mayHaveUnsorted = true;

  /** A device asks for a space's new access records at each step, and seldom has any. */
  private long noRecordFoundAfter = Long.MAX_VALUE;

  private long lastRecordAdded;

  TopicIndex(SpaceStore space, Engine engine, boolean putsOff) {
    this.space = space;
    this.engine = engine;
    this.putsOff = putsOff;
  }

  /** For the new last item of a device's log. */
  void append(Batch batch, List<Topic> topics, long position) {
    if (openBlock != TopicRow.startOfBlock(position)) {
      openBlock = TopicRow.startOfBlock(position);
      open.clear();
    }
    for (Topic topic : topics) {
      byte[] bytes = topic.toBytes();
      TopicRow row = open.get(topic);
      if (row != null) {
        row.add(position);
      } else {
        row = new TopicRow(position);
        if (open.size() < MAX_OPEN_ROWS && !isReserved(bytes)) {
          open.put(topic, row);
        }
      }
      batch.put(INDEX, key(bytes, row.first), row.value());
      added(topic, position);
    }
  }

  /** For any item, even one that has its rows already. */
  void add(Batch batch, List<Topic> topics, long position) {
    Encoder unsorted = new Encoder();
    for (Topic topic : topics) {
      byte[] bytes = topic.toBytes();
      if (putsOff && topics.size() > 1 && !isReserved(bytes)) {
        unsorted.raw(bytes);
      } else {
        byte[] key = key(bytes, position);
        if (putsOff || engine.get(INDEX, key) == null) {
          batch.put(INDEX, key, EMPTY);
        }
        added(topic, position);
      }
    }
    byte[] list = unsorted.toBytes();
    if (list.length > 0) {
      batch.put(INDEX, space.key(Row.UNSORTED).fixed(position, POSITION_BYTES).toBytes(), list);
      mayHaveUnsorted = true;
    }
  }

  private void added(Topic topic, long position) {
    cache.add(topic, position);
    if (topic.equals(Topic.ACCESS)) {
      lastRecordAdded = Math.max(lastRecordAdded, position);
    }
  }

  /** For topics that are never put off. */
  void remove(Batch batch, List<Topic> topics, long position) {
    for (Topic topic : topics) {
      batch.delete(INDEX, key(topic.toBytes(), position));
      cache.clear();
    }
  }

  List<Long> positions(Topic topic, long after, int limit) {
    if (!putsOff && topic.equals(Topic.ACCESS)) {
      return records(after, limit);
    }
    List<Long> cached =
        putsOff || mayHaveUnsorted
            ? null
            : cache.positions(topic, after, limit, engine, () -> space.key(Row.TOPIC).toBytes());
    return cached != null ? cached : search(topic, after, limit);
  }

  private List<Long> records(long after, int limit) {
    if (after >= Math.max(noRecordFoundAfter, lastRecordAdded)) {
      return new ArrayList<>();
    }
    List<Long> found = search(Topic.ACCESS, after, limit);
    if (found.isEmpty()) {
      noRecordFoundAfter = Math.min(noRecordFoundAfter, after);
    }
    return found;
  }

  private List<Long> search(Topic topic, long after, int limit) {
    byte[] sought = topic.toBytes();
    NavigableSet<Long> found = sortSome(sought, MAX_SORTED_AT_ONCE);
    boolean mayShareRows = !putsOff && !isReserved(sought);
    int[] rows = {0};
    engine.scan(
        INDEX,
        key(sought, mayShareRows ? TopicRow.startOfBlock(after + 1) : after + 1),
        Keys.after(space.key(Row.TOPIC).raw(sought).toBytes()),
        (key, value) -> {
          TopicRow row = new TopicRow(key, value);
          row.forEach(found::add);
          return row.first <= after || ++rows[0] < limit;
        });
    List<Long> positions = new ArrayList<>(found.tailSet(after, false));
    positions.subList(Math.min(limit, positions.size()), positions.size()).clear();
    return positions;
  }

  List<Topic> topics(byte[] start, int limit) {
    sortSome(start, Integer.MAX_VALUE);
    byte[] first = space.key(Row.TOPIC).raw(start).toBytes();
    return between(first, Keys.after(first), limit);
  }

  @Nullable List<Topic> topicsAfter(Topic last, int limit) {
    sortSome(EMPTY, MAX_SORTED_FOR_LIST);
    byte[] first = Keys.after(space.key(Row.TOPIC).id(last).toBytes());
    return mayHaveUnsorted
        ? null
        : between(first, Keys.after(space.key(Row.TOPIC).toBytes()), limit);
  }

  private List<Topic> between(byte[] first, byte[] end, int limit) {
    List<Topic> topics = new ArrayList<>();
    byte[] prefix = space.key(Row.TOPIC).toBytes();
    for (byte[] from = first; ; ) {
      int before = topics.size();
      engine.scan(INDEX, from, end, (key, value) -> !topics.add(Store.rest(key, prefix).topic()));
      if (topics.size() == before || topics.size() == limit) {
        return topics;
      }
      from = Keys.after(space.key(Row.TOPIC).id(topics.get(before)).toBytes());
    }
  }

  /** Adds to the batch the move of items from some positions to others. For devices only. */
  void move(Batch batch, Map<Long, Long> moves) {
    cache.clear();
    open.clear();
    moves.values().forEach(position -> lastRecordAdded = Math.max(lastRecordAdded, position));
    List<byte[]> added = new ArrayList<>();
    byte[] prefix = space.key(Row.TOPIC).toBytes();
    engine.scan(
        INDEX,
        prefix,
        (key, value) -> {
          List<Long> positions = new ArrayList<>();
          new TopicRow(key, value).forEach(positions::add);
          if (positions.stream().anyMatch(moves::containsKey)) {
            batch.delete(INDEX, key);
            byte[] topic = Store.rest(key, prefix).topic().toBytes();
            positions.forEach(old -> added.add(key(topic, moves.getOrDefault(old, old))));
          }
          return true;
        });
    added.forEach(key -> batch.put(INDEX, key, EMPTY));
  }

  /** Sorts about so many topics. Returns the positions of the lists left that have this one. */
  private NavigableSet<Long> sortSome(byte[] sought, int most) {
    NavigableSet<Long> found = new TreeSet<>();
    if (!mayHaveUnsorted || isReserved(sought)) {
      return found;
    }
    Batch batch = Batch.recomputable();
    engine.scan(
        INDEX,
        space.key(Row.UNSORTED).toBytes(),
        (key, list) -> {
          if (batch.writes().size() < most) {
            sort(batch.delete(INDEX, key), list, positionIn(key));
          } else if (contains(list, sought)) {
            found.add(positionIn(key));
          }
          return true;
        });
    if (!batch.writes().isEmpty()) {
      engine.write(batch);
    }
    mayHaveUnsorted = batch.writes().size() >= most;
    return found;
  }

  private void sort(Batch batch, byte[] list, long position) {
    for (int at = 0; at < list.length; at += Topic.BYTES) {
      batch.put(INDEX, key(Arrays.copyOfRange(list, at, at + Topic.BYTES), position), EMPTY);
    }
  }

  private static boolean contains(byte[] list, byte[] topic) {
    for (int at = 0; at < list.length; at += Topic.BYTES) {
      if (list[at] == topic[0]
          && Arrays.equals(Arrays.copyOfRange(list, at, at + Topic.BYTES), topic)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isReserved(byte[] topic) {
    return Keys.startsWith(topic, RESERVED);
  }

  private byte[] key(byte[] topic, long position) {
    return space.key(Row.TOPIC).raw(topic).fixed(position, POSITION_BYTES).toBytes();
  }
}
