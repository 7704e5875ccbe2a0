package org.blindrelay.store.rocksdb;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the form in which RocksDB itself stores a batch. So they reach it in one native call, and
 * the same bytes go into our log and are replayed without being parsed.
 *
 * <p>The first eight bytes, which RocksDB overwrites, say how many rows the store had written
 * before. The last row is the batch's {@link LogPosition}, so an index knows what it covers.
 */
final class IndexBatch {
  static final byte[] POSITION_KEY = {};

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int DELETE = 4;
  private static final int PUT = 5;

  private final Encoder out;
  private int count;

  IndexBatch(int rows) {
    out = new Encoder(64 * (rows + 1)).raw(new byte[HEADER_BYTES]);
  }

  /** A null value deletes the row. */
  void add(int family, byte[] key, byte @Nullable [] value) {
    if (value == null) {
      row(DELETE, family, key);
    } else {
      row(PUT, family, key).varint(value.length).raw(value);
    }
  }

  private Encoder row(int kind, int family, byte[] key) {
    count++;
    return out.u8(kind).varint(family).varint(key.length).raw(key);
  }

  /** Adds the last row, which {@link #stamp} fills in. */
  byte[] finish(int positionFamily) {
    add(positionFamily, POSITION_KEY, new byte[LogPosition.BYTES]);
    return toBytes();
  }

  byte[] toBytes() {
    byte[] batch = out.toBytes();
    ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
    return batch;
  }

  static void stamp(byte[] batch, long rowsBefore, LogPosition end) {
    ByteBuffer.wrap(batch).putLong(rowsBefore).put(batch.length - LogPosition.BYTES, end.encode());
  }

  static long rowsBefore(byte[] batch) {
    return ByteBuffer.wrap(batch).getLong();
  }
}
