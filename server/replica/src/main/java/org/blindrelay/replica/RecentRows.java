package org.blindrelay.replica;

import java.util.Arrays;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * Remembers small index rows that were lately read or written, and that a row was absent. A crew
 * uploads, offers and reads the same few items within seconds, and most lookups are of those.
 * Bodies are remembered only for {@link #bodyToSend}, so the scrub and a recheck always read the
 * disk.
 *
 * <p>Each key has one slot, which it takes from whatever was there. Not thread-safe, and no row
 * that is read through it may be written around it: a shard's partitions are its alone.
 */
final class RecentRows extends ForwardingEngine {
  private static final int SLOT_BITS = 15;
  private static final int MAX_VALUE_BYTES = 96;

  private final byte[][] keys = new byte[1 << SLOT_BITS][];
  private final byte[][] values = new byte[1 << SLOT_BITS][];
  private final RecentBodies bodies;

  RecentRows(Engine engine, long bodyBytes) {
    super(engine);
    this.bodies = new RecentBodies(bodyBytes);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (table != Table.INDEX) {
      bodies.forget(key); // Whatever this read finds, later ones must not contradict it.
      return super.get(table, key);
    }
    int slot = slot(key, SLOT_BITS);
    if (Arrays.equals(keys[slot], key)) {
      return values[slot];
    }
    byte[] value = super.get(table, key);
    remember(slot, key, value);
    return value;
  }

  @Override
  public byte @Nullable [] bodyToSend(byte[] key) {
    byte[] body = bodies.get(key);
    if (body == null) {
      body = getUnlessDamaged(Table.BODIES, key);
      if (body != null) {
        bodies.put(key, body);
      }
    }
    return body;
  }

  @Override
  public void write(Batch batch) {
    super.write(batch);
    for (Batch.Write write : batch.writes()) {
      if (write.table() != Table.INDEX) {
        bodies.forget(write.key());
        continue;
      }
      int slot = slot(write.key(), SLOT_BITS);
      byte[] value = write.value();
      // Most rows are empty ones that only scans read, and would crowd out the others.
      if (value == null || value.length > 0 || Arrays.equals(keys[slot], write.key())) {
        remember(slot, write.key(), value);
      }
    }
  }

  @SuppressWarnings("NullAway") // It does not follow nulls into arrays.
  private void remember(int slot, byte[] key, byte @Nullable [] value) {
    boolean fits = value == null || value.length <= MAX_VALUE_BYTES;
    keys[slot] = fits ? key : null;
    values[slot] = fits ? value : null;
  }

  static int slot(byte[] key, int bits) {
    return (Arrays.hashCode(key) * 0x9e3779b9) >>> (Integer.SIZE - bits);
  }
}
