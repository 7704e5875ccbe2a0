package org.blindrelay.store;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store. Keys compare as unsigned bytes.
 *
 * <p>A write is visible at once and durable after the next {@link #sync}. A crash keeps every
 * synced batch, and of the rest some prefix, each batch whole. Any method may throw {@link
 * StoreException}; after a failed write or sync, unsynced batches may be gone.
 */
public interface Engine extends AutoCloseable {
  /** The key spaces, which engines may lay out differently. */
  enum Table {
    /** Small rows of hashes and counters. */
    INDEX,
    /** Items and parts: up to 256 KiB each, written once. */
    BODIES,
    /** What only this device knows: rows of any size. */
    PRIVATE
  }

  /** Receives rows in order. It may read from the engine, but not write. */
  interface Visitor {
    /** Returns whether to go on. */
    boolean row(byte[] key, byte[] value);
  }

  /** Returns the value, or null. Throws {@link DamagedException} if only this row is unreadable. */
  byte @Nullable [] get(Table table, byte[] key);

  /** As {@link #get}, for a caller to whom a damaged row is the same as none. */
  default byte @Nullable [] getUnlessDamaged(Table table, byte[] key) {
    try {
      return get(table, key);
    } catch (DamagedException e) {
      return null;
    }
  }

  /** Visits the rows from {@code from} up to but not including {@code to}. */
  void scan(Table table, byte[] from, byte[] to, Visitor visitor);

  /** Visits the rows whose keys start with the prefix, which must have a byte below 0xff. */
  default void scan(Table table, byte[] prefix, Visitor visitor) {
    scan(table, prefix, Keys.after(prefix), visitor);
  }

  /** As {@link #scan}, for keys alone, so that a damaged value does not stop it. */
  default void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    scan(table, from, to, (key, value) -> visitor.test(key));
  }

  void write(Batch batch);

  /** Returns once everything written so far has been fsynced. */
  void sync();

  /**
   * Drops all that was written since the last {@link #sync}. It does not fail, even when memory has
   * run out, and no later sync or close keeps those writes. Only a device's engines can do this.
   */
  default void rollback() {
    throw new UnsupportedOperationException("this engine cannot roll back");
  }

  /** Syncs, and gives the room that deleted rows took back to the file system, if it can. */
  default void shrink() {
    sync();
  }

  /**
   * Whether a search finds each key of a table, and only once. One rotten key can mislead the
   * searches for its neighbours, those of writes too. It reads every key.
   */
  default boolean isInOrder(Table table) {
    return true;
  }

  /** None if the table {@link #isInOrder}. It reads every key. */
  default List<DisputedRow> disputed(Table table) {
    return List.of();
  }

  /**
   * Makes a table's search tree again, as a write. A key that is there twice keeps its later value.
   * The index cannot tell which that is, and keeps an empty one. A {@link #disputed} row stays
   * under its own key, unless another row has that.
   */
  default void reindex(Table table) {}

  /** Whether the disk has room to take new data safely. Cheap enough to ask before each write. */
  boolean hasRoom();

  @Override
  void close();
}
