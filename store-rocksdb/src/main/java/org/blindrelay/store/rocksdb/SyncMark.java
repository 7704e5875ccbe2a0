package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.blindrelay.store.StoreException;

/**
 * A file beside the log that says how many rows had been fsynced. RocksDB cannot tell damage to its
 * log from an end that was never written, and drops the rest either way.
 *
 * <p>It is written after each fsync, and is not fsynced itself. So it may lag after a power cut,
 * but it is never ahead of a sound log.
 */
final class SyncMark implements AutoCloseable {
  private final Path path;
  private final RandomAccessFile file;

  /** The number, and its complement to show damage. */
  private final ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);

  /** What the last process left, or 0. */
  final long found;

  SyncMark(Path dir) {
    path = dir.resolve("SYNCED");
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
      boolean whole = file.read(bytes.array()) == bytes.capacity();
      found = whole && bytes.getLong(0) == ~bytes.getLong(Long.BYTES) ? bytes.getLong(0) : 0;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** One thread at a time may call. */
  void set(long rows) {
    try {
      file.seek(0);
      file.write(bytes.putLong(0, rows).putLong(Long.BYTES, ~rows).array());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private StoreException failure(IOException cause) {
    return new StoreException("cannot use " + path + " (" + cause + "); check its disk", cause);
  }
}
