package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file beside the log that says how many rows had been fsynced. The log alone cannot tell damage
 * from an end that was never written.
 *
 * <p>It is written after each fsync, and is seldom fsynced itself. So it may lag after a power cut,
 * but it is never ahead of a sound log.
 */
final class SyncMark implements Closeable {
  private final DiskFile file;

  /** The number, and its complement to show damage. */
  private final ByteBuffer bytes = ByteBuffer.allocateDirect(2 * Long.BYTES);

  /** What the last process left, or 0. */
  final long found;

  SyncMark(Path dir) throws IOException {
    file = new DiskFile(dir.resolve("SYNCED"), CREATE, READ, WRITE);
    found = read();
  }

  private long read() {
    try {
      long rows = file.read(bytes, 0).getLong();
      return rows == ~bytes.getLong() ? rows : 0;
    } catch (IOException shortOrDamaged) {
      return 0;
    }
  }

  /** One thread at a time may call. */
  void set(long rows) throws IOException {
    file.write(bytes.clear().putLong(rows).putLong(~rows).flip(), 0);
  }

  void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
