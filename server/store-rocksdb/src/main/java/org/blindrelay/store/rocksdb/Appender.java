package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a file from front to back, with one system call for many small pieces. */
final class Appender {
  private final DiskFile file;
  private final ByteBuffer buffer;
  private long written;

  Appender(DiskFile file, long offset, ByteBuffer buffer) {
    this.file = file;
    this.written = offset;
    this.buffer = buffer.clear();
  }

  long offset() {
    return written + buffer.position();
  }

  void append(byte[] bytes) throws IOException {
    for (int from = 0; from < bytes.length; ) {
      int length = Math.min(bytes.length - from, buffer.remaining());
      buffer.put(bytes, from, length);
      from += length;
      if (!buffer.hasRemaining()) {
        flush();
      }
    }
  }

  void flush() throws IOException {
    long end = offset();
    file.write(buffer.flip(), written);
    buffer.clear();
    written = end;
  }

  void sync() throws IOException {
    flush();
    file.sync();
  }

  void close() throws IOException {
    file.close();
  }
}
