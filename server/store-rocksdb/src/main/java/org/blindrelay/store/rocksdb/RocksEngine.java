package org.blindrelay.store.rocksdb;

import static java.util.Comparator.comparingInt;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A server's engine: an append-only log of segments, which keep the bodies for good, and an index
 * in RocksDB. It locks its directory until it is closed or its process ends.
 *
 * <ul>
 *   <li>Each batch goes to the log and then to the index, in the same order for both.
 *   <li>Only the log is fsynced on the way to an ack. The index on disk is never ahead of it.
 *   <li>An fsync counts only if the path still leads to the files that it went to.
 *   <li>Opening replays what the index lacks, and shows nothing that is not durable.
 * </ul>
 *
 * <p>Thread-safe, but for {@link #close}, which must follow all other calls. After a failed write
 * or sync, close it and open it again. It keeps the arrays that it is given, and may return them.
 */
public final class RocksEngine implements Engine {
  /** Enough to flush the index, finish a compaction and pack a segment. */
  private static final long RESERVE_BYTES = 1L << 30;

  private static final int SEGMENT_BYTES = 128 << 20;
  private static final int RETRY_MILLIS = 1000;

  /** Each start and each backup begins a segment, so they may be many without any being full. */
  private static final int MAX_REPLAYED_SEGMENTS = 4;

  /** What tests replace. */
  record Surroundings(
      DiskFile.Opener disk, LongSupplier freeBytes, int segmentBytes, long retryMillis) {}

  private enum Opening {
    PLAIN,
    TO_COPY,
    WHOLE
  }

  private final Path dir;
  private final int segmentBytes;
  private final DiskRoom room;
  private final Deque<Closeable> opened = new ArrayDeque<>();
  private final RocksIndex index;
  private final @Nullable Object lockFile;
  private final Segments segments;
  private final SegmentLog log;
  private final Compactions compactions;
  private final Upkeep upkeep;
  private final long lostRows;
  private final Object writeLock = new Object();
  private final AtomicLong deletedBodies = new AtomicLong();
  private final AtomicLong bytesWritten = new AtomicLong();
  private volatile boolean unusable;

  RocksEngine(Path dir, Surroundings surroundings) {
    this(dir, surroundings, Opening.PLAIN);
  }

  private RocksEngine(Path dir, Surroundings surroundings, Opening how) {
    this.dir = dir;
    this.segmentBytes = surroundings.segmentBytes;
    try {
      DiskFile.sync(Files.createDirectories(dir).resolve(".."));
    } catch (IOException e) {
      throw new StoreException("cannot create the store " + dir + " (" + e + ")", e);
    }
    room = new DiskRoom(dir.toFile(), RESERVE_BYTES);
    try {
      index = own(new RocksIndex(dir, how != Opening.TO_COPY));
      lockFile = identifyLockFile();
      segments = own(new Segments(dir, surroundings.disk));
      SyncMark mark = own(new SyncMark(segments.folder));
      LogPosition indexed = index.position();
      Replay replay =
          new Replay(segments, indexed, mark.found, surroundings.retryMillis, how == Opening.WHOLE);
      for (byte[] batch : replay.batches) {
        index.write(batch);
      }
      lostRows = Math.max(0, mark.found - replay.rows());
      int next = Math.max(indexed.segment(), segments.lastNumber()) + 1;
      log = own(new SegmentLog(segments, mark, next, replay.rows()));
      index.follow(log);
      compactions = own(new Compactions(index, bytesWritten::get));
      compactions.start();
      upkeep = own(new Upkeep(index, segments, indexed.segment(), surroundings.freeBytes));
      if (segments.between(indexed.segment(), next).size() > MAX_REPLAYED_SEGMENTS) {
        upkeep.retireBefore(next);
      }
    } catch (RocksDBException | IOException e) {
      close();
      throw failure(e);
    } catch (RuntimeException | Error e) {
      close(); // Otherwise the directory stays locked, and no later opening could succeed.
      throw e;
    }
  }

  /** Does early what the first opening would do. */
  public static void loadLibrary() {
    RocksIndex.loadLibrary();
  }

  /** Opens the directory, or creates it. */
  public static RocksEngine open(Path dir) {
    return open(dir, Opening.PLAIN);
  }

  /** For an only copy: throws {@link LostRowsException} where {@link #open} would lose rows. */
  public static RocksEngine openWhole(Path dir) {
    return open(dir, Opening.WHOLE);
  }

  /** Opens a store only to make a checkpoint, and leaves it fit for the release that wrote it. */
  public static RocksEngine openToCopy(Path dir) {
    return open(dir, Opening.TO_COPY);
  }

  private static RocksEngine open(Path dir, Opening how) {
    Path absolute = dir.toAbsolutePath();
    return new RocksEngine(
        absolute,
        new Surroundings(
            DiskFile::new, absolute.toFile()::getUsableSpace, SEGMENT_BYTES, RETRY_MILLIS),
        how);
  }

  /** Whether a store failed because its index is damaged, or seemed to be. */
  public static boolean blamesIndex(@Nullable Throwable failure) {
    return failure instanceof StoreException
        && failure.getCause() instanceof RocksDBException cause
        && isDamage(cause);
  }

  /** Opens a store, and reads all of its index to see whether that is damaged. */
  public static boolean hasDamagedIndex(Path dir) {
    try (RocksEngine engine = open(dir)) {
      engine.verifyIndex();
      return false;
    } catch (StoreException e) {
      return blamesIndex(e);
    }
  }

  /** Reads all of the index, and throws what {@link #blamesIndex} if that is damaged. */
  public void verifyIndex() {
    attempt(index::verify);
  }

  /**
   * Visits the keys of the bodies in each segment that is gone, or ends before the index says. It
   * reads all addresses, and one body of each segment.
   */
  public void scanBodiesOfShortSegments(Consumer<byte[]> visitor) {
    Map<Integer, BodyAddress> lastBodies = new HashMap<>();
    BinaryOperator<BodyAddress> later = BinaryOperator.maxBy(comparingInt(BodyAddress::ordinal));
    scanAddresses((key, body) -> lastBodies.merge(body.segment(), body, later));
    attempt(segments::closeFiles); // A deleted file can still be read while it is open.
    lastBodies.values().removeIf(this::isReadable);
    if (!lastBodies.isEmpty()) {
      scanAddresses(
          (key, body) -> {
            if (lastBodies.containsKey(body.segment())) {
              visitor.accept(key);
            }
          });
    }
  }

  private void scanAddresses(BiConsumer<byte[], BodyAddress> visitor) {
    Visitor rows =
        (key, row) -> {
          visitor.accept(key, BodyAddress.decode(row));
          return true;
        };
    attempt(() -> index.scan(Family.ADDRESSES, new byte[0], null, rows));
  }

  private boolean isReadable(BodyAddress body) {
    try {
      attempt(() -> log.read(body));
      return true;
    } catch (DamagedException e) {
      return false;
    }
  }

  private <T extends Closeable> T own(T part) {
    opened.push(part);
    return part;
  }

  /**
   * At least how many fsynced rows were missing when it opened, since its log was damaged. It then
   * holds every batch from before the damage, and none from after.
   */
  public long lostRows() {
    return lostRows;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    checkUsable();
    try {
      if (table != Table.BODIES) {
        return index.get(family(table), key);
      }
      byte[] address = index.get(Family.ADDRESSES, key);
      return address != null ? log.read(BodyAddress.decode(address)) : blob(key);
    } catch (RocksDBException e) {
      throw table == Table.PRIVATE && isDamage(e) ? damaged(e) : failure(e);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private byte @Nullable [] blob(byte[] key) {
    try {
      return index.hasBlobs() ? index.get(Family.BLOBS, key) : null;
    } catch (RocksDBException e) {
      boolean vanished = String.valueOf(e.getMessage()).contains(".blob: No such file");
      throw vanished || isDamage(e) ? damaged(e) : failure(e);
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    checkUsable();
    if (table == Table.BODIES) {
      scanKeys(
          table,
          from,
          to,
          key -> {
            byte[] body = get(table, key);
            return body == null || visitor.row(key, body);
          });
    } else {
      attempt(() -> index.scan(family(table), from, to, visitor));
    }
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    if (table == Table.BODIES) {
      attempt(() -> index.scanBodyKeys(from, to, visitor));
    } else {
      Engine.super.scanKeys(table, from, to, visitor);
    }
  }

  /** Visits keys with their bodies' lengths, and reads no body. It omits those that 0.1.0 wrote. */
  public void scanBodyLengths(byte[] from, byte[] to, BiPredicate<byte[], Integer> visitor) {
    checkUsable();
    Visitor lengths = (key, row) -> visitor.test(key, BodyAddress.decode(row).length());
    attempt(() -> index.scan(Family.ADDRESSES, from, to, lengths));
  }

  @Override
  public void write(Batch batch) {
    synchronized (writeLock) {
      checkUsable();
      boolean done = false;
      try {
        log.checkSound();
        if (!batch.writes().isEmpty()) {
          index.write(append(batch));
        }
        done = true;
      } catch (RocksDBException | IOException e) {
        throw failure(e);
      } finally {
        if (!done) {
          unusable = true; // The log may have a batch that the index lacks.
        }
      }
      if (log.segmentBytes() >= segmentBytes) {
        upkeep.retireBefore(log.seal());
      }
    }
    attempt(log::limitQueue);
  }

  /** Appends a batch to the log, and returns its rows for the index. */
  private List<RowBuffer.Row> append(Batch batch) {
    List<RowBuffer.Row> rows = new ArrayList<>(batch.writes().size() + 1);
    for (Batch.Write write : batch.writes()) {
      boolean isBody = write.table() == Table.BODIES;
      byte[] value = write.value();
      bytesWritten.addAndGet(write.bytes());
      byte[] indexed = isBody && value != null ? log.appendBody(value).encode() : value;
      rows.add(new RowBuffer.Row(family(write.table()), write.key(), indexed));
      if (isBody && value == null) {
        deletedBodies.incrementAndGet();
        if (index.hasBlobs()) {
          rows.add(new RowBuffer.Row(Family.BLOBS, write.key(), null));
        }
      }
    }
    IndexBatch logged = new IndexBatch(rows.size());
    for (RowBuffer.Row row : rows) {
      logged.add(index.id(row.family()), row.key(), row.value());
    }
    LogPosition end =
        log.appendRows(logged.finish(index.id(Family.POSITION)), batch.writes().size());
    rows.add(new RowBuffer.Row(Family.POSITION, IndexBatch.POSITION_KEY, end.encode()));
    return rows;
  }

  @Override
  public void sync() {
    attempt(log::sync);
    checkInPlace();
  }

  /**
   * Fails the store unless its path still leads to the files that it has open. After a mount on top
   * of it, a move or a deletion, no later opening would find what it writes.
   */
  public void checkInPlace() {
    try {
      if (!Objects.equals(lockFile, identifyLockFile())) {
        throw new IOException("another store lies there");
      }
    } catch (IOException e) {
      unusable = true;
      throw new StoreException(dir + " no longer leads to the store that is open (" + e + ")", e);
    }
  }

  /** RocksDB keeps that file open, so no other can get its device and inode. */
  private @Nullable Object identifyLockFile() throws IOException {
    return Files.readAttributes(dir.resolve("LOCK"), BasicFileAttributes.class).fileKey();
  }

  /** Makes the log's rows needless, so that damage to it costs only the bodies that it hits. */
  public void flushIndex() {
    sync();
    attempt(index::flush);
  }

  /** Makes a new directory on the same disk, of hard links, that holds the store as it is now. */
  public void checkpoint(Path to) {
    attempt(() -> upkeep.checkpoint(to.toAbsolutePath(), log, this::seal));
  }

  /** Whether it was written at a storm's rate in the last second. */
  public boolean isInRush() {
    return compactions.isInRush();
  }

  /** How many bodies have been deleted since it was opened. */
  public long deletedBodies() {
    return deletedBodies.get();
  }

  /** Frees the room of deleted bodies, where it is much. This may rewrite all the others. */
  public void releaseRoom() {
    attempt(() -> upkeep.releaseRoom(seal(), false));
  }

  /**
   * Rewrites every file that holds a deleted body. Returns false if some had to stay, for want of
   * room or since a wanted body in it cannot be read.
   */
  public boolean purge() {
    AtomicBoolean complete = new AtomicBoolean();
    attempt(() -> complete.set(upkeep.releaseRoom(seal(), true)));
    return complete.get();
  }

  private int seal() {
    synchronized (writeLock) {
      checkUsable();
      return log.seal();
    }
  }

  /** Makes {@link #releaseRoom} return soon, now and from now on. */
  public void stopReleasingRoom() {
    upkeep.stop();
  }

  @Override
  public boolean hasRoom() {
    return room.hasRoom();
  }

  @Override
  public void close() {
    unusable = true;
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (IOException e) {
        // What was synced is safe, and the rest was never promised.
      }
    }
  }

  private static Family family(Table table) {
    return switch (table) {
      case INDEX -> Family.INDEX;
      case BODIES -> Family.ADDRESSES;
      case PRIVATE -> Family.PRIVATE;
    };
  }

  private interface Work {
    void run() throws RocksDBException, IOException;
  }

  private void attempt(Work work) {
    checkUsable();
    try {
      work.run();
    } catch (RocksDBException | IOException e) {
      throw failure(e);
    }
  }

  private void checkUsable() {
    if (unusable) {
      throw new StoreException("the store " + dir + " was closed or has failed; open it again");
    }
  }

  /** Changed bytes, or a read that failed in a file that could be opened. */
  static boolean isDamage(Exception failure) {
    return failure instanceof RocksDBException e
        && e.getStatus() != null
        && (e.getStatus().getCode() == Status.Code.Corruption
            || String.valueOf(e.getMessage()).contains("While pread"));
  }

  private DamagedException damaged(RocksDBException e) {
    return new DamagedException("a value in " + dir + " is damaged: " + e.getMessage(), e);
  }

  private StoreException failure(Exception e) {
    String advice =
        isDamage(e)
            ? "if that goes on, a node sets it aside to rebuild from its peers, and a mirror does"
                + " likewise at its next start"
            : "check that its disk has room and that no other process has it open";
    String cause = e instanceof RocksDBException ? e.getMessage() : e.toString();
    return new StoreException("cannot use the store " + dir + " (" + cause + "); " + advice, e);
  }
}
