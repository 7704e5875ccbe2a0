package org.blindrelay.store.rocksdb;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.blindrelay.store.rocksdb.Packer.Extent;
import org.rocksdb.RocksDBException;

/** The slow work on sealed segments, one job at a time. No write or sync waits for it. */
final class Upkeep implements Closeable {
  private final RocksIndex index;
  private final Segments segments;
  private final LongSupplier freeBytes;
  private final Packer packer;
  private final ExecutorService thread = Executors.newSingleThreadExecutor(daemons("segments"));
  private volatile boolean stopped;

  /** Earlier segments have had their turn. One that missed it waits for {@link #releaseRoom}. */
  private int nextToRetire;

  Upkeep(RocksIndex index, Segments segments, int firstReplayed, LongSupplier freeBytes)
      throws IOException {
    this.index = index;
    this.segments = segments;
    this.freeBytes = freeBytes;
    this.packer = new Packer(segments, freeBytes, () -> stopped);
    this.nextToRetire = firstReplayed;
  }

  static ThreadFactory daemons(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Soon makes the segments before this one needless for a replay, and drops their rows. */
  void retireBefore(int open) {
    thread.execute(() -> retire(open));
  }

  private synchronized void retire(int open) {
    try {
      index.flush();
      for (Segment segment : segments.between(nextToRetire, open)) {
        if (!segment.isPacked() && !stopped) {
          List<Extent> bodies = packer.framedBodies(segment);
          if (Packer.isWorthwhile(segment, Packer.packedBytes(bodies))) {
            packer.pack(segment, bodies);
          }
        }
      }
    } catch (RocksDBException | IOException e) {
      // A failed flush fails the next write. A segment that is not packed only takes more room.
    }
    nextToRetire = open;
  }

  /** The bodies of one segment that the index names. */
  private static final class Wanted {
    final BitSet ordinals = new BitSet();
    long bytes;

    /** Where the last one ends, if the segment is not packed. */
    int end;

    void add(BodyAddress body) {
      end = Math.max(end, body.offset() + body.length());
      ordinals.set(body.ordinal());
      bytes += body.length();
    }
  }

  /**
   * Packs the segments before this one that are damaged or have much to gain, then blob files.
   *
   * @param thorough whether any deleted body is reason enough
   * @return false if it had to leave any such file as it was
   */
  synchronized boolean releaseRoom(int open, boolean thorough)
      throws RocksDBException, IOException {
    boolean complete = true;
    Map<Integer, Wanted> wanted = new HashMap<>();
    forEachBody(body -> wanted.computeIfAbsent(body.segment(), unused -> new Wanted()).add(body));
    index.flush(); // No crash may now bring back a body that the scan did not see.
    for (Segment segment : segments.between(0, open)) {
      Wanted kept = wanted.get(segment.number());
      if (stopped) {
        return false;
      } else if (kept == null) {
        segments.delete(segment);
      } else if (segments.isDamaged(segment)
          || (thorough && mayHaveDeleted(segment, kept))
          || Packer.isWorthwhile(
              segment, kept.bytes + (long) Integer.BYTES * (kept.ordinals.length() + 1))) {
        List<Extent> bodies = locate(segment, kept.ordinals.length());
        for (int ordinal = 0; ordinal < bodies.size(); ordinal++) {
          bodies.set(ordinal, kept.ordinals.get(ordinal) ? bodies.get(ordinal) : Extent.NONE);
        }
        // One that damage hides keeps its segment, until a sound copy has been stored elsewhere.
        complete &=
            bodies.stream().mapToLong(Extent::length).sum() == kept.bytes
                && packer.pack(segment, bodies);
      }
    }
    return index.sweepBlobs(freeBytes, thorough) && complete && !stopped;
  }

  private boolean mayHaveDeleted(Segment segment, Wanted kept) {
    try {
      return segment.isPacked()
          ? packer.packedBodyBytes(segment) != kept.bytes
          : kept.ordinals.cardinality() < kept.ordinals.length()
              || packer.hasBodyFrom(segment, kept.end);
    } catch (IOException damaged) {
      return true;
    }
  }

  /** Where a segment's first bodies are. Asking the index costs a scan, so it comes last. */
  private List<Extent> locate(Segment segment, int count) throws RocksDBException, IOException {
    if (segment.isPacked()) {
      return packer.packedBodies(segment, count);
    }
    try {
      List<Extent> framed = packer.framedBodies(segment);
      return framed.subList(0, Math.min(count, framed.size()));
    } catch (IOException damaged) {
      List<Extent> bodies = new ArrayList<>(Collections.nCopies(count, Extent.NONE));
      forEachBody(
          body -> {
            if (body.segment() == segment.number()) {
              bodies.set(body.ordinal(), new Extent(body.offset(), body.length()));
            }
          });
      return bodies;
    }
  }

  /** Ends early only once stopped, after which nothing is packed or deleted. */
  private void forEachBody(Consumer<BodyAddress> visitor) throws RocksDBException {
    index.scan(
        Family.ADDRESSES,
        new byte[0],
        null,
        (key, row) -> {
          visitor.accept(BodyAddress.decode(row));
          return !stopped;
        });
  }

  /** Links the index's files, and then segments that reach at least as far. */
  synchronized void checkpoint(Path to, SegmentLog log, IntSupplier seal)
      throws RocksDBException, IOException {
    index.checkpoint(to);
    int open = seal.getAsInt();
    log.sync();
    Path folder = Files.createDirectory(to.resolve(Segment.FOLDER));
    try {
      for (Segment segment : segments.between(0, open)) {
        Files.createLink(folder.resolve(segment.name()), segment.path());
      }
    } catch (IOException e) {
      Files.delete(to.resolve("CURRENT")); // So that nobody takes it for a whole store.
      throw e;
    }
  }

  /** Makes all packing return soon, now and from now on. */
  void stop() {
    stopped = true;
    index.stopSweeping();
  }

  /** Waits for the segments that are due. */
  @Override
  public void close() {
    CompletableFuture.runAsync(thread::shutdown, thread).join();
  }
}
