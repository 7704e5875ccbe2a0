package org.blindrelay.replica;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the small bodies that were lately sent to a reader, whose shipmates will ask for them
 * next. They are written round a ring outside the heap, over the oldest, so they make no work for
 * the collector.
 *
 * <p>Each key has one slot, which it takes from whatever was there. Not thread-safe.
 */
final class RecentBodies {
  /** A hit spares a lookup and a system call. A miss costs a copy, and for more that is dearer. */
  private static final int MAX_BODY_BYTES = 8 * 1024;

  private static final int SLOT_BITS = 16;
  private static final int SLAB_BYTES = 64 * 1024;
  private static final int LENGTH_BYTES = 4;

  /** The ring, whose slabs are made when it first reaches them. */
  private final ByteBuffer[] slabs;

  private final long capacity;

  /** Where each slot's record starts, counted in bytes ever written. Zero stands for none. */
  private long[] starts = {};

  private long written = 1;

  RecentBodies(long maxBytes) {
    this.slabs = new ByteBuffer[(int) (maxBytes / SLAB_BYTES)];
    this.capacity = (long) slabs.length * SLAB_BYTES;
  }

  byte @Nullable [] get(byte[] key) {
    long start = starts.length == 0 ? 0 : starts[RecentRows.slot(key, SLOT_BITS)];
    if (start == 0 || start < written - capacity) {
      return null;
    }
    Decoder lengths = new Decoder(read(start, 2 * LENGTH_BYTES));
    long keyStart = start + 2 * LENGTH_BYTES;
    return Arrays.equals(key, read(keyStart, (int) lengths.fixed(LENGTH_BYTES)))
        ? read(keyStart + key.length, (int) lengths.fixed(LENGTH_BYTES))
        : null;
  }

  void put(byte[] key, byte[] body) {
    if (starts.length == 0) {
      starts = new long[1 << SLOT_BITS];
    }
    if (capacity > 0 && body.length <= MAX_BODY_BYTES) {
      starts[RecentRows.slot(key, SLOT_BITS)] = written;
      Encoder head = new Encoder().fixed(key.length, LENGTH_BYTES).fixed(body.length, LENGTH_BYTES);
      write(head.raw(key).toBytes());
      write(body);
    }
  }

  void forget(byte[] key) {
    if (starts.length > 0) {
      starts[RecentRows.slot(key, SLOT_BITS)] = 0;
    }
  }

  private void write(byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int offset = (int) (written % SLAB_BYTES);
      int length = Math.min(bytes.length - done, SLAB_BYTES - offset);
      slab(written).put(offset, bytes, done, length);
      done += length;
      written += length;
    }
  }

  private byte[] read(long start, int size) {
    byte[] bytes = new byte[size];
    for (int done = 0; done < size; ) {
      int offset = (int) ((start + done) % SLAB_BYTES);
      int length = Math.min(size - done, SLAB_BYTES - offset);
      slab(start + done).get(offset, bytes, done, length);
      done += length;
    }
    return bytes;
  }

  private ByteBuffer slab(long place) {
    int index = (int) (place / SLAB_BYTES % slabs.length);
    if (slabs[index] == null) {
      slabs[index] = ByteBuffer.allocateDirect(SLAB_BYTES);
    }
    return slabs[index];
  }
}
