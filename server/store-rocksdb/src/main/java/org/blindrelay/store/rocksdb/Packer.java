package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Rewrites a segment without its rows and its deleted bodies. Bodies keep their ordinals, so the
 * index is not touched. It needs room for one segment at most, and takes at most half of what is
 * free. The index must already hold the whole segment on disk. Not thread-safe.
 */
final class Packer {
  /** A rewrite must free this much of a file. */
  private static final double WORTHWHILE_SHARE = 0.05;

  /** So that no fsync of the log waits behind much of a rewrite. */
  private static final int BYTES_PER_SYNC = 4 << 20;

  record Extent(int offset, int length) {
    static final Extent NONE = new Extent(0, 0);
  }

  private final Segments segments;
  private final LongSupplier freeBytes;
  private final BooleanSupplier cancelled;
  private final Path partial;
  private final ByteBuffer buffer = ByteBuffer.allocate(256 << 10);

  Packer(Segments segments, LongSupplier freeBytes, BooleanSupplier cancelled) throws IOException {
    this.segments = segments;
    this.freeBytes = freeBytes;
    this.cancelled = cancelled;
    this.partial = segments.folder.resolve("partial");
    Files.deleteIfExists(partial);
  }

  /** Whether a segment would shrink by enough if it kept only so many bytes. */
  static boolean isWorthwhile(Segment segment, long keptBytes) throws IOException {
    return keptBytes < Files.size(segment.path()) * (1 - WORTHWHILE_SHARE);
  }

  /** Where each body is, by ordinal, going by a segment's frames. Throws if they are damaged. */
  List<Extent> framedBodies(Segment segment) throws IOException {
    return framedBodies(segment, 0);
  }

  private List<Extent> framedBodies(Segment segment, int from) throws IOException {
    List<Extent> bodies = new ArrayList<>();
    try (DiskFile file = segments.open(segment.path(), READ)) {
      RangeReader source = new RangeReader(file);
      for (int at = from; at < source.size; ) {
        Frame frame = Frame.read(source, at);
        if (frame.isBody()) {
          bodies.add(new Extent(frame.offset(), frame.length()));
        }
        at = frame.end();
      }
    }
    return bodies;
  }

  /** The same for so many bodies of a packed segment, leaving out those that damage hides. */
  List<Extent> packedBodies(Segment segment, int count) throws IOException {
    List<Extent> bodies = new ArrayList<>();
    try (DiskFile file = segments.open(segment.path(), READ)) {
      RangeReader source = new RangeReader(file);
      for (int ordinal = 0; ordinal < count; ordinal++) {
        Extent entries = new Extent(ordinal * Integer.BYTES, 2 * Integer.BYTES);
        ByteBuffer table = ByteBuffer.wrap(Arrays.copyOf(readOrNothing(source, entries), 8));
        int start = table.getInt();
        int end = table.getInt();
        bodies.add(start > 0 && end > start ? new Extent(start, end - start) : Extent.NONE);
      }
    }
    return bodies;
  }

  /** Whether any frame from an offset on holds a body. Throws if they are damaged. */
  boolean hasBodyFrom(Segment segment, int offset) throws IOException {
    return !framedBodies(segment, offset).isEmpty();
  }

  /** All that follows a packed segment's table. */
  long packedBodyBytes(Segment segment) throws IOException {
    try (DiskFile file = segments.open(segment.path(), READ)) {
      ByteBuffer firstStart = ByteBuffer.allocate(Integer.BYTES);
      file.read(firstStart, 0);
      return file.size() - firstStart.getInt(0);
    }
  }

  static long packedBytes(List<Extent> bodies) {
    return tableBytes(bodies) + bodies.stream().mapToLong(Extent::length).sum();
  }

  /**
   * Replaces a segment with one of these bodies, unless it is cancelled, or room is short, or one
   * is unreadable. Returns whether it did.
   */
  boolean pack(Segment segment, List<Extent> bodies) throws IOException {
    try (DiskFile file = segments.open(segment.path(), READ)) {
      if (packedBytes(bodies) <= freeBytes.getAsLong() / 2 && copy(new RangeReader(file), bodies)) {
        Segment packed = Segment.fresh(segments.folder, segment.number(), true);
        Files.move(partial, packed.path(), ATOMIC_MOVE);
        segments.put(packed);
        return true;
      }
      return false;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static int tableBytes(List<Extent> bodies) {
    return (bodies.size() + 1) * Integer.BYTES;
  }

  /** Returns false if it was cancelled, or a body could not be read: the fault may pass. */
  private boolean copy(RangeReader source, List<Extent> bodies) throws IOException {
    try (DiskFile file = segments.open(partial, CREATE_NEW, WRITE)) {
      ByteBuffer table = ByteBuffer.allocate(tableBytes(bodies));
      Appender out = new Appender(file, table.capacity(), buffer);
      long syncedTo = 0;
      for (Extent body : bodies) {
        byte[] bytes = readOrNothing(source, body);
        if (cancelled.getAsBoolean() || bytes.length != body.length) {
          return false;
        }
        table.putInt((int) out.offset());
        out.append(bytes);
        if (out.offset() - syncedTo > BYTES_PER_SYNC) {
          out.sync();
          syncedTo = out.offset();
        }
      }
      file.write(table.putInt((int) out.offset()).flip(), 0);
      out.sync();
      return true;
    }
  }

  private static byte[] readOrNothing(RangeReader source, Extent body) throws IOException {
    try {
      return body.length == 0 ? new byte[0] : source.read(body.offset, body.length);
    } catch (ClosedChannelException interrupted) {
      throw interrupted;
    } catch (IOException badSector) {
      return new byte[0];
    }
  }
}
