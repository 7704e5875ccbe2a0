package org.blindrelay.store.rocksdb;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Whole reads and writes at given offsets. Tests put a failing disk here. */
class DiskFile implements Closeable {
  interface Opener {
    DiskFile open(Path path, OpenOption... options) throws IOException;
  }

  private final FileChannel channel;

  DiskFile(Path path, OpenOption... options) throws IOException {
    channel = FileChannel.open(path, options);
  }

  /** Makes a file, or the names in a folder, durable. */
  static void sync(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      file.force(true);
    }
  }

  /** Fills the buffer, and flips it. */
  ByteBuffer read(ByteBuffer into, long offset) throws IOException {
    while (into.hasRemaining()) {
      if (channel.read(into, offset + into.position()) < 0) {
        throw new EOFException("the file is too short");
      }
    }
    return into.flip();
  }

  void write(ByteBuffer bytes, long offset) throws IOException {
    for (long at = offset; bytes.hasRemaining(); ) {
      at += channel.write(bytes, at);
    }
  }

  /** An fdatasync. */
  void sync() throws IOException {
    channel.force(false);
  }

  long size() throws IOException {
    return channel.size();
  }

  void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
