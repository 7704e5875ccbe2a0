package org.blindrelay.store.rocksdb;

import java.nio.ByteBuffer;

/**
 * What the index holds in place of a body. It never changes, even when the segment is packed.
 *
 * @param ordinal how many bodies the segment had before this one, which finds it once packed
 * @param offset where it is until then
 */
record BodyAddress(int segment, int ordinal, int offset, int length, int checksum) {
  static final int BYTES = 5 * Integer.BYTES;

  static BodyAddress decode(byte[] row) {
    ByteBuffer in = ByteBuffer.wrap(row);
    return new BodyAddress(in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putInt(segment).putInt(ordinal);
    return out.putInt(offset).putInt(length).putInt(checksum).array();
  }

  /** Unique within a store. */
  long id() {
    return (long) segment << Integer.SIZE | ordinal;
  }
}
