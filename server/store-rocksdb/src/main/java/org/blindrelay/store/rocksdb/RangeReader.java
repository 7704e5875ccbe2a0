package org.blindrelay.store.rocksdb;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Reads ranges of a file from front to back, with one system call for many small ones. */
final class RangeReader {
  private static final int WINDOW_BYTES = 64 << 10;

  /** A reader that has skipped more than this will likely skip again, as from header to header. */
  private static final int NARROW_WINDOW_BYTES = 4 << 10;

  final long size;
  private final DiskFile file;
  private final int tries;
  private final long pauseMillis;
  private final ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES).limit(0);
  private long windowOffset;
  private long readUpTo;

  RangeReader(DiskFile file) throws IOException {
    this(file, 1, 0);
  }

  /** One that tries each read so many times, for a caller to whom a failure is final. */
  RangeReader(DiskFile file, int tries, long pauseMillis) throws IOException {
    this.tries = tries;
    this.pauseMillis = pauseMillis;
    this.file = file;
    this.size = file.size();
  }

  byte[] read(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset + length > size) {
      throw new EOFException("the file is too short");
    }
    byte[] bytes = new byte[length];
    boolean inWindow = offset >= windowOffset && offset + length <= windowOffset + window.limit();
    if (inWindow || (length < WINDOW_BYTES && moveWindow(offset, length))) {
      window.get((int) (offset - windowOffset), bytes);
    } else {
      insist(bytes, offset);
    }
    readUpTo = offset + length;
    return bytes;
  }

  private void insist(byte[] bytes, long offset) throws IOException {
    for (int left = tries - 1; ; left--) {
      try {
        file.read(ByteBuffer.wrap(bytes), offset);
        return;
      } catch (IOException e) {
        if (left == 0 || e instanceof ClosedChannelException) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
      }
    }
  }

  private boolean moveWindow(long offset, int length) {
    boolean skipped = offset - readUpTo > NARROW_WINDOW_BYTES;
    int bytes = skipped ? Math.max(length, NARROW_WINDOW_BYTES) : WINDOW_BYTES;
    windowOffset = offset;
    try {
      file.read(window.clear().limit((int) Math.min(bytes, size - offset)), offset);
      return true;
    } catch (IOException e) {
      window.limit(0); // The bad sector may lie beyond the range that is wanted.
      return false;
    }
  }
}
