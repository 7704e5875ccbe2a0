package org.blindrelay.store.rocksdb;

import java.nio.ByteBuffer;

/**
 * The end of a batch in the log.
 *
 * @param rows how many rows the store has ever written, up to here
 */
record LogPosition(int segment, int offset, long rows) {
  static final LogPosition START = new LogPosition(1, 0, 0);
  static final int BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** Reads the last bytes of the array. */
  static LogPosition decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes, bytes.length - BYTES, BYTES);
    return new LogPosition(in.getInt(), in.getInt(), in.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES).putInt(segment).putInt(offset).putLong(rows).array();
  }
}
