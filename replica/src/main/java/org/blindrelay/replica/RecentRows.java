package org.blindrelay.replica;

import java.util.Arrays;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * Remembers small index rows that were lately read or written, and that a row was absent. A crew
 * uploads, offers and reads the same few items within seconds, and most lookups are of those.
 *
 * <p>Each key has one slot, which it takes from whatever was there. Not thread-safe, and no row
 * that is read through it may be written around it: a shard's partitions are its alone.
 */
final class RecentRows extends ForwardingEngine {
  private static final int SLOT_BITS = 15;
  private static final int MAX_VALUE_BYTES = 96;

  private final byte[][] keys = new byte[1 << SLOT_BITS][];
  private final byte[][] values = new byte[1 << SLOT_BITS][];

  RecentRows(Engine engine) {
    super(engine);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (table != Table.INDEX) {
      return super.get(table, key);
    }
    int slot = slot(key);
    if (Arrays.equals(keys[slot], key)) {
      return values[slot];
    }
    byte[] value = super.get(table, key);
    remember(slot, key, value);
    return value;
  }

  @Override
  public void write(Batch batch) {
    super.write(batch);
    for (Batch.Write write : batch.writes()) {
      if (write.table() == Table.INDEX) {
        remember(slot(write.key()), write.key(), write.value());
      }
    }
  }

  @SuppressWarnings("NullAway") // It does not follow nulls into arrays.
  private void remember(int slot, byte[] key, byte @Nullable [] value) {
    boolean fits = value == null || value.length <= MAX_VALUE_BYTES;
    keys[slot] = fits ? key : null;
    values[slot] = fits ? value : null;
  }

  private static int slot(byte[] key) {
    return (Arrays.hashCode(key) * 0x9e3779b9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
