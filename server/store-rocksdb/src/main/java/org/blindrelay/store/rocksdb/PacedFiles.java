package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads whole files at a limited rate, and returns their CRC-32C. A rate of zero is no limit. */
final class PacedFiles {
  private static final int CHUNK_BYTES = 1 << 20;

  private PacedFiles() {}

  static int checksum(Path file, long bytesPerSecond) throws IOException {
    return read(file, null, bytesPerSecond);
  }

  /** The copy is durable, but for its name. */
  static int copy(Path from, Path to, long bytesPerSecond) throws IOException {
    try (DiskFile target = new DiskFile(to, CREATE, TRUNCATE_EXISTING, WRITE)) {
      int checksum = read(from, target, bytesPerSecond);
      target.sync();
      return checksum;
    }
  }

  private static int read(Path from, @Nullable DiskFile target, long bytesPerSecond)
      throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
    long start = System.nanoTime();
    try (DiskFile source = new DiskFile(from, READ)) {
      for (long at = 0, size = source.size(); at < size; at += chunk.limit()) {
        try {
          source.read(chunk.clear().limit((int) Math.min(CHUNK_BYTES, size - at)), at);
        } catch (IOException e) {
          throw new IOException("cannot read " + from + ": " + e.getMessage(), e);
        }
        checksum.update(chunk.array(), 0, chunk.limit());
        if (target != null) {
          target.write(chunk, at);
        }
        pace(start, at + chunk.limit(), bytesPerSecond);
      }
    }
    return (int) checksum.getValue();
  }

  /** Waits until so many bytes are due. */
  static void pace(long startNanos, long bytes, long bytesPerSecond) {
    if (bytesPerSecond > 0) {
      LockSupport.parkNanos(startNanos + (long) (1e9 * bytes / bytesPerSecond) - System.nanoTime());
    }
  }
}
