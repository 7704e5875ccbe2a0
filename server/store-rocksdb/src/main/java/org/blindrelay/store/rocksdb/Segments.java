package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.store.DamagedException;

/** A store's segments: which file holds each, and reading bodies from them. Thread-safe. */
final class Segments implements Closeable {
  private static final int MAX_OPEN_FILES = 256;

  private record Open(Segment segment, DiskFile file) {}

  final Path folder;
  private final DiskFile.Opener disk;
  private final NavigableMap<Integer, Segment> all = new TreeMap<>();

  private final Set<Segment> damaged = ConcurrentHashMap.newKeySet();

  /** The one that was read longest ago comes first. */
  private final Map<Integer, Open> open = new LinkedHashMap<>(16, 0.75f, true);

  Segments(Path dir, DiskFile.Opener disk) throws IOException {
    this.folder = Files.createDirectories(dir.resolve(Segment.FOLDER));
    this.disk = disk;
    DiskFile.sync(dir);
    for (Segment found : Segment.list(folder)) {
      // A crash while packing may leave two files. Each has every body that is still wanted.
      Segment twin = all.get(found.number());
      if (twin == null || Files.size(found.path()) < Files.size(twin.path())) {
        put(found);
      } else {
        Files.delete(found.path());
      }
    }
  }

  DiskFile open(Path path, OpenOption... options) throws IOException {
    return disk.open(path, options);
  }

  /** Those with numbers from the first up to but not including the second, in order. */
  synchronized List<Segment> between(int from, int to) {
    return List.copyOf(all.subMap(from, to).values());
  }

  synchronized int lastNumber() {
    return all.isEmpty() ? 0 : all.lastKey();
  }

  /** Adds a file once its name is durable, and deletes the one that it replaces. */
  void put(Segment segment) throws IOException {
    DiskFile.sync(folder);
    Segment old;
    synchronized (this) {
      old = all.put(segment.number(), segment);
      closeFile(segment.number());
    }
    if (old != null) {
      Files.delete(old.path());
    }
  }

  void delete(Segment segment) throws IOException {
    synchronized (this) {
      all.remove(segment.number());
      closeFile(segment.number());
    }
    Files.delete(segment.path());
  }

  /** Throws {@link DamagedException} if the body is changed, gone or on a bad sector. */
  byte[] read(BodyAddress address) throws IOException {
    while (true) {
      Open source = source(address.segment());
      try {
        return read(source, address);
      } catch (ClosedByInterruptException e) {
        forget(source);
        throw e;
      } catch (ClosedChannelException closedByAnotherThread) {
        forget(source);
      } catch (IOException e) {
        damaged.add(source.segment);
        throw damaged(address.segment(), e);
      }
    }
  }

  /** Whether a read from it has failed since the store was opened. */
  boolean isDamaged(Segment segment) {
    return damaged.contains(segment);
  }

  private static byte[] read(Open source, BodyAddress address) throws IOException {
    long offset = address.offset();
    if (source.segment.isPacked()) {
      ByteBuffer start = ByteBuffer.allocate(Integer.BYTES);
      source.file.read(start, (long) address.ordinal() * Integer.BYTES);
      offset = Integer.toUnsignedLong(start.getInt());
    }
    byte[] body = new byte[address.length()];
    source.file.read(ByteBuffer.wrap(body), offset);
    if (Frame.checksum(body) != address.checksum()) {
      throw new IOException("it fails its checksum");
    }
    return body;
  }

  /** Failing to open a file that is there, as for want of descriptors, is not damage. */
  private synchronized Open source(int number) throws IOException {
    Open source = open.get(number);
    if (source == null) {
      try {
        Segment segment = all.get(number);
        if (segment == null) {
          throw new NoSuchFileException("its file is gone");
        }
        source = new Open(segment, disk.open(segment.path(), READ));
      } catch (NoSuchFileException e) {
        throw damaged(number, e);
      }
      open.put(number, source);
      if (open.size() > MAX_OPEN_FILES) {
        closeFile(open.keySet().iterator().next());
      }
    }
    return source;
  }

  private DamagedException damaged(int segment, IOException cause) {
    return new DamagedException(
        "a body in segment " + segment + " of " + folder + " is damaged: " + cause.getMessage(),
        cause);
  }

  private synchronized void forget(Open source) {
    open.remove(source.segment.number(), source);
  }

  private void closeFile(int number) throws IOException {
    Open source = open.remove(number);
    if (source != null) {
      source.file.close();
    }
  }

  @Override
  public void close() throws IOException {
    closeFiles();
  }

  /** Later reads open them again. */
  synchronized void closeFiles() throws IOException {
    for (int number : List.copyOf(open.keySet())) {
      closeFile(number);
    }
  }
}
