package org.blindrelay.fleet.trial;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.StoreException;

/** An append-only file, written with one call for each sync. It never rolls over. One thread. */
final class Segment implements AutoCloseable {
  private final FileChannel file;
  private final ByteBuffer pending = ByteBuffer.allocateDirect(4 << 20);
  private long written;
  private long synced;

  private interface Io<T> {
    T run() throws IOException;
  }

  Segment(Path path) {
    file = io(() -> FileChannel.open(path, CREATE, READ, WRITE));
    written = io(file::size);
  }

  long end() {
    return written + pending.position();
  }

  void append(byte[] bytes) {
    if (pending.remaining() < bytes.length) {
      flush();
    }
    pending.put(bytes);
  }

  static byte[] pointer(long offset, byte[] body) {
    return new Encoder(20).varint(offset).varint(body.length).fixed(checksum(body), 4).toBytes();
  }

  byte[] follow(byte[] pointer) {
    Decoder in = new Decoder(pointer);
    byte[] body = read(in.varint(), in.varint(Integer.MAX_VALUE));
    if (checksum(body) != in.fixed(4)) {
      throw new DamagedException("a body is damaged", new IOException("wrong checksum"));
    }
    return body;
  }

  /** What lies past the end reads as zeros. */
  byte[] read(long offset, int length) {
    if (offset + length > written) {
      flush();
    }
    ByteBuffer into = ByteBuffer.allocate(length);
    for (int got = 0; got >= 0 && into.hasRemaining(); ) {
      got = io(() -> file.read(into, offset + into.position()));
    }
    return into.array();
  }

  void truncate(long length) {
    io(() -> file.truncate(length));
    written = length;
  }

  void sync() {
    flush();
    if (synced < written) {
      synced =
          io(
              () -> {
                file.force(false);
                return written;
              });
    }
  }

  static long checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }

  private void flush() {
    pending.flip();
    while (pending.hasRemaining()) {
      written += io(() -> file.write(pending, written));
    }
    pending.clear();
  }

  @Override
  public void close() {
    io(
        () -> {
          file.close();
          return this;
        });
  }

  private static <T> T io(Io<T> work) {
    try {
      return work.run();
    } catch (IOException e) {
      throw new StoreException("cannot use a segment", e);
    }
  }
}
