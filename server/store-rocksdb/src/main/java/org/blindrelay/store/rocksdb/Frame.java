package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One piece of the log. A batch is a frame for each of its bodies, and then one for its rows.
 *
 * @param offset where the payload starts, after the header
 */
record Frame(boolean isBody, int offset, int length, int checksum) {
  /** Twice the length plus one for a body, the complement of that, and the payload's checksum. */
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  static int checksum(byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload, 0, payload.length);
    return (int) crc.getValue();
  }

  /** Reads the header that starts here. Throws if there is none. */
  static Frame read(RangeReader file, int at) throws IOException {
    Frame frame = find(file, at);
    if (frame == null) {
      throw new IOException("no whole frame starts at byte " + at);
    }
    return frame;
  }

  /** The same, or null. */
  static @Nullable Frame find(RangeReader file, int at) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(file.read(at, HEADER_BYTES));
    int word = header.getInt();
    int offset = at + HEADER_BYTES;
    if (header.getInt() != ~word || offset + (long) (word >>> 1) > file.size) {
      return null;
    }
    return new Frame((word & 1) == 1, offset, word >>> 1, header.getInt());
  }

  byte[] header() {
    int word = length << 1 | (isBody ? 1 : 0);
    return ByteBuffer.allocate(HEADER_BYTES).putInt(word).putInt(~word).putInt(checksum).array();
  }

  int end() {
    return offset + length;
  }
}
