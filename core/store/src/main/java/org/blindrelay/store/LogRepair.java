package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Store.POSITION_BYTES;
import static org.blindrelay.store.TopicRow.positionIn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Checks one log of a device against its bodies, which are authenticated where its index is not,
 * and cuts it back. It trusts no row of the index, and marks nothing by reading.
 */
public final class LogRepair {
  private final Store store;
  private final Engine engine;
  private final Hash id;

  /** The topics of the unreadable items that were cut off, by their old positions. */
  private final Map<Long, List<Topic>> cutTopics = new HashMap<>();

  public LogRepair(Store store, Hash space) {
    this.store = store;
    this.engine = store.engine();
    this.id = space;
    store.dropTails();
  }

  private SpaceStore space() {
    return store.space(id);
  }

  /** The item whose body lies at a position, or null if there is none that can be read. */
  public @Nullable Item item(long position) {
    byte[] body = engine.getUnlessDamaged(BODIES, space().bodyKey(position));
    return body == null ? null : Item.parseStored(id, body);
  }

  /** The entry at a position, or null unless the row of its id leads back there. */
  public @Nullable LogEntry entry(long position) {
    byte[] row = engine.get(INDEX, space().key(Row.LOG).fixed(position, POSITION_BYTES).toBytes());
    try {
      LogEntry entry = row == null ? null : LogEntry.decode(position, new Decoder(row));
      return entry != null && space().position(entry.id()) == position ? entry : null;
    } catch (FormatException e) {
      return null;
    }
  }

  /** Whether an entry says what its item does, and each of the item's topics leads to it. */
  public boolean agree(LogEntry entry, Item item) {
    long position = entry.position();
    return entry.id().equals(item.id())
        && entry.bytes() == item.encoded().length
        && entry.partCount() == item.parts().size()
        && item.topics().stream()
            .allMatch(topic -> space().positions(topic, position - 1, 1).contains(position));
  }

  /**
   * Deletes the items after a place, and every cursor into another store. Parts stay.
   *
   * @param kept {@link Cursor#START} if {@link #hasMoved}
   * @param unreadable the positions of items that {@link #addUnreadable} may be given
   */
  public void cut(Cursor kept, Set<Long> unreadable) {
    long last = kept.position();
    for (Engine.Table table : List.of(INDEX, BODIES)) {
      delete(table, Row.LOG, key -> positionIn(key) > last);
    }
    delete(INDEX, Row.ID, key -> !isKept(key, last));
    delete(INDEX, Row.TOPIC, key -> cutTopicRow(key, last, unreadable));
    delete(INDEX, Row.CACHE, key -> !space().knows(suffix(key).hash()));
    for (Row row : List.of(Row.MOVED, Row.CURSOR, Row.BRANCH, Row.ROOT)) {
      delete(INDEX, row, key -> true);
    }
    for (Store.Damage damage : space().damage(Integer.MAX_VALUE)) {
      if (!damage.isPart() && !space().knows(damage.id())) {
        space().writeSound(new Batch(), damage.id(), true);
      }
    }
    space().endAt(kept);
    store.reload();
  }

  /** Returns whether nothing is left of it. */
  private boolean cutTopicRow(byte[] key, long last, Set<Long> unreadable) {
    byte[] value = engine.get(INDEX, key);
    TopicRow row = value == null ? new TopicRow(positionIn(key)) : new TopicRow(key, value);
    row.forEach(
        position -> {
          if (unreadable.contains(position)) {
            cutTopics
                .computeIfAbsent(position, unused -> new ArrayList<>())
                .add(suffix(key).topic());
          }
        });
    if (row.first <= last && row.cutAfter(last)) {
      engine.write(new Batch().put(INDEX, key, row.value()));
    }
    return row.first > last;
  }

  /** Whether bodies may lie under the keys of other positions. */
  public boolean hasMoved() {
    return space().hasMoved();
  }

  /** Gives an item that was cut off a place again, where its documents will miss it. */
  public void addUnreadable(Hash item, long oldPosition) {
    space().markDamaged(item);
    Batch batch = new Batch();
    new TopicIndex(space(), engine, false)
        .add(batch, cutTopics.getOrDefault(oldPosition, List.of()), space().position(item));
    engine.write(batch);
    store.reload();
  }

  private boolean isKept(byte[] idKey, long last) {
    Hash item = suffix(idKey).hash();
    long position = space().position(item);
    LogEntry entry = position <= last ? entry(position) : null;
    return entry != null && entry.id().equals(item);
  }

  private void delete(Engine.Table table, Row row, Predicate<byte[]> goes) {
    Deletion.inPages(engine, table, space().key(row).toBytes(), goes, () -> {});
  }

  private Decoder suffix(byte[] key) {
    return Store.rest(key, space().key(Row.ID).toBytes());
  }
}
