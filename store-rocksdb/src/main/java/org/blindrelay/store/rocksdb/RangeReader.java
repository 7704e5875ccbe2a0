package org.blindrelay.store.rocksdb;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads ranges of a file from front to back, with one system call for many small ones. */
final class RangeReader {
  private static final int WINDOW_BYTES = 64 << 10;

  final long size;
  private final DiskFile file;
  private final ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES).limit(0);
  private long windowOffset;

  RangeReader(DiskFile file) throws IOException {
    this.file = file;
    this.size = file.size();
  }

  byte[] read(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset + length > size) {
      throw new EOFException("the file is too short");
    }
    byte[] bytes = new byte[length];
    boolean inWindow = offset >= windowOffset && offset + length <= windowOffset + window.limit();
    if (inWindow || (length < WINDOW_BYTES && moveWindow(offset))) {
      window.get((int) (offset - windowOffset), bytes);
    } else {
      file.read(ByteBuffer.wrap(bytes), offset);
    }
    return bytes;
  }

  private boolean moveWindow(long offset) {
    windowOffset = offset;
    try {
      file.read(window.clear().limit((int) Math.min(WINDOW_BYTES, size - offset)), offset);
      return true;
    } catch (IOException e) {
      window.limit(0); // The bad sector may lie beyond the range that is wanted.
      return false;
    }
  }
}
