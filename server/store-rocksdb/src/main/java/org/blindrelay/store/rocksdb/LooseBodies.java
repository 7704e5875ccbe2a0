package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.blindrelay.format.Item;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bodies of a store that cannot be opened, in the order of their writing and past any
 * damage. It changes nothing. Deleted bodies may be among them, and spoiled ones too, since a
 * packed segment has no checksums.
 */
public final class LooseBodies {
  private final Segment segment;
  private final DiskFile file;
  private final RangeReader reader;
  private final BiConsumer<byte[], Supplier<byte[]>> visitor;

  private LooseBodies(Segment segment, DiskFile file, BiConsumer<byte[], Supplier<byte[]>> visitor)
      throws IOException {
    this.segment = segment;
    this.file = file;
    this.reader = new RangeReader(file);
    this.visitor = visitor;
  }

  /** The visitor gets each body, and what reads it again. That gives no bytes if it fails. */
  public static void scan(Path store, BiConsumer<byte[], Supplier<byte[]>> visitor) {
    Path folder = store.resolve(Segment.FOLDER);
    try {
      List<Segment> all = Files.notExists(folder) ? List.of() : Segment.list(folder);
      for (Segment segment : all.stream().sorted(Comparator.comparing(Segment::name)).toList()) {
        try (DiskFile file = new DiskFile(segment.path(), READ)) {
          LooseBodies bodies = new LooseBodies(segment, file, visitor);
          if (segment.isPacked()) {
            bodies.scanTable();
          } else {
            bodies.scanFrames();
          }
        }
      }
    } catch (IOException e) {
      throw new StoreException("cannot read " + folder + " (" + e + ")", e);
    }
  }

  /** After damage it tries each byte as the start of a frame. */
  private void scanFrames() {
    for (int at = 0; at + Frame.HEADER_BYTES <= reader.size; ) {
      Frame frame = frameAt(at);
      byte[] payload = frame == null ? null : read(reader, frame.offset(), frame.length());
      if (frame == null || payload == null || Frame.checksum(payload) != frame.checksum()) {
        at++;
      } else {
        if (frame.isBody()) {
          visit(payload, frame.offset());
        }
        at = frame.end();
      }
    }
  }

  private @Nullable Frame frameAt(int at) {
    try {
      return Frame.find(reader, at);
    } catch (IOException badSector) {
      return null;
    }
  }

  /** The table's length is in its first entry, which may be spoiled. Its last names the end. */
  private void scanTable() throws IOException {
    RangeReader table = new RangeReader(file);
    for (int at = 0; at + 2 * Integer.BYTES <= table.size; at += Integer.BYTES) {
      byte[] entries = read(table, at, 2 * Integer.BYTES);
      int start = entries == null ? 0 : ByteBuffer.wrap(entries).getInt(0);
      int end = entries == null ? 0 : ByteBuffer.wrap(entries).getInt(Integer.BYTES);
      if (start > at
          && end > start
          && end - start <= Item.MAX_REDACTED_BYTES
          && end <= table.size) {
        byte[] body = read(reader, start, end - start);
        if (body != null) {
          visit(body, start);
        }
        if (end == table.size) {
          return;
        }
      }
    }
  }

  private void visit(byte[] body, int offset) {
    Path path = segment.path();
    int length = body.length;
    visitor.accept(body, () -> readAgain(path, offset, length));
  }

  private static byte[] readAgain(Path path, int offset, int length) {
    try (DiskFile file = new DiskFile(path, READ)) {
      return file.read(ByteBuffer.allocate(length), offset).array();
    } catch (IOException badSector) {
      return new byte[0];
    }
  }

  private static byte @Nullable [] read(RangeReader from, int offset, int length) {
    try {
      return from.read(offset, length);
    } catch (IOException badSector) {
      return null;
    }
  }
}
