package org.blindrelay.store;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the small bodies that were lately sent to a reader, whose shipmates will ask for them
 * next. They are written round a ring outside the heap, over the oldest, so they make no work for
 * the collector. A {@link LogTail} keeps their handles. Not thread-safe.
 */
final class BodyRing {
  /** The handle of no body. Any other is a body's start, in bytes ever written, and its length. */
  static final long NONE = 0;

  /** A hit spares a lookup and a system call. A miss costs a copy, and for more that is dearer. */
  private static final int MAX_BODY_BYTES = 8 * 1024;

  private static final int LENGTH_BITS = 14;
  private static final int SLAB_BYTES = 64 * 1024;

  /** Each is made when the ring first reaches it. No body lies in two. */
  private final ByteBuffer[] slabs;

  private long written;

  BodyRing(long maxBytes) {
    this.slabs = new ByteBuffer[(int) (maxBytes / SLAB_BYTES)];
  }

  long put(byte[] body) {
    if (slabs.length == 0 || body.length > MAX_BODY_BYTES) {
      return NONE;
    }
    int room = SLAB_BYTES - offset(written);
    long start = body.length <= room ? written : written + room;
    at(start).put(body);
    written = start + body.length;
    return start << LENGTH_BITS | body.length;
  }

  /** Null once it has been overwritten. */
  byte @Nullable [] get(long handle) {
    long start = handle >>> LENGTH_BITS;
    if (handle == NONE || start < written - (long) slabs.length * SLAB_BYTES) {
      return null;
    }
    byte[] body = new byte[(int) handle & ((1 << LENGTH_BITS) - 1)];
    at(start).get(body);
    return body;
  }

  private ByteBuffer at(long place) {
    int index = (int) (place / SLAB_BYTES % slabs.length);
    if (slabs[index] == null) {
      slabs[index] = ByteBuffer.allocateDirect(SLAB_BYTES);
    }
    ((Buffer) slabs[index]).position(offset(place)); // Android 8 has only Buffer's method.
    return slabs[index];
  }

  private static int offset(long place) {
    return (int) place & (SLAB_BYTES - 1);
  }
}
