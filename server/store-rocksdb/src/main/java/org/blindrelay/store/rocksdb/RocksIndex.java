package org.blindrelay.store.rocksdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.NativeLibraries;
import org.blindrelay.store.rocksdb.legacy.BlobSweep;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/**
 * Every row but the bodies, in RocksDB with no write-ahead log. All its families are flushed
 * together, and only after the log has been fsynced. So what it holds on disk is a prefix of the
 * log's batches, and {@link #position} says which. Thread-safe, but for {@link #close}.
 *
 * <p>Rows wait in a {@link RowBuffer}, and reach RocksDB thousands at a time, sorted, in one batch
 * that ends where one of the log's does. A head or a counter that each item rewrites goes just
 * once.
 */
final class RocksIndex implements Closeable {
  /** The version in pom.xml. RocksDB cannot tell its own before it is loaded. */
  static final String ROCKSDB_VERSION = "11.8.1";

  /** Readers wait while these go to RocksDB, for some milliseconds. */
  private static final int MAX_BUFFERED_ROWS = 2048;

  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** About what a row takes in a memtable besides its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 26;

  private static final Pattern DATA_FILE =
      Pattern.compile("[0-9a-f]\\.(sst|blob|log|segment|packed)$");

  static {
    String inJar = Environment.getJniLibraryFileName("rocksdb");
    NativeLibraries.folder(
            "rocksdb-" + ROCKSDB_VERSION,
            Environment.getJniLibraryFileName("rocksdbjni"),
            () -> RocksDB.class.getResourceAsStream("/" + inJar))
        .ifPresentOrElse(
            folder -> RocksDB.loadLibrary(List.of(folder.toString())), RocksDB::loadLibrary);
  }

  private final RocksSettings settings = new RocksSettings();
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions unlogged = settings.own(new WriteOptions()).setDisableWAL(true);
  private final RocksDB db;
  private final Map<Family, Opened> byFamily = new EnumMap<>(Family.class);
  private final BlobSweep sweep;
  private final boolean hasBlobs;
  private volatile @Nullable SegmentLog log;

  /** Guards itself and {@link #unflushedBytes}. */
  private final RowBuffer buffer = new RowBuffer();

  /** By family, what its memtable would hold had it been given every write. It bounds a replay. */
  private final Map<Family, long[]> unflushedBytes = new EnumMap<>(Family.class);

  private record Opened(ColumnFamilyHandle handle, int id) {}

  private final class LogFirst extends AbstractEventListener {
    LogFirst() {
      super(EnabledEventCallback.ON_FLUSH_BEGIN);
    }

    @Override
    public void onFlushBegin(RocksDB unused, FlushJobInfo flush) {
      SegmentLog followed = log;
      try {
        if (followed != null) {
          followed.sync();
        }
      } catch (IOException e) {
        db.cancelAllBackgroundWork(false); // The one way to keep this flush from taking effect.
      }
    }
  }

  /** Locks the directory. Unless it is to upgrade the store, that stays open to release 0.2. */
  RocksIndex(Path dir, boolean upgrade) throws RocksDBException, IOException {
    List<Family> wanted;
    try {
      requireIndexOrNothing(dir);
      requireManifest(dir);
      wanted = upgrade ? List.of(Family.values()) : Family.in(dir);
      if (!wanted.contains(Family.POSITION)) {
        throw new BlindrelayException(
            ("opening " + dir + " would shut out release 0.1, which made it; back it up with")
                + " that release, or start the node with this one first");
      }
      db =
          RocksDB.open(
              settings.recovering(dir).setListeners(List.of(settings.own(new LogFirst()))),
              dir.toString(),
              settings.families(wanted),
              families);
    } catch (RocksDBException | IOException | BlindrelayException e) {
      settings.close();
      throw e;
    }
    for (Family family : wanted) {
      ColumnFamilyHandle handle = families.get(byFamily.size());
      byFamily.put(family, new Opened(handle, handle.getID()));
    }
    sweep = new BlobSweep(dir, db, handle(Family.BLOBS));
    hasBlobs = db.getColumnFamilyMetaData(handle(Family.BLOBS)).fileCount() > 0;
  }

  /**
   * RocksDB would make a new index, and delete the old one's tables and blob files. The log might
   * then fit onto it, and pass for the whole store.
   */
  private static void requireIndexOrNothing(Path dir) throws RocksDBException, IOException {
    for (Path folder : List.of(dir, dir.resolve(Segment.FOLDER))) {
      if (!Files.notExists(dir.resolve("CURRENT")) || Files.notExists(folder)) {
        return;
      }
      try (Stream<Path> files = Files.list(folder)) {
        if (files.map(Path::toString).anyMatch(DATA_FILE.asPredicate())) {
          throw damage("it has data, but the file CURRENT of its index is gone");
        }
      }
    }
  }

  /** RocksDB would take this for a fault of the disk, which might pass. */
  private static void requireManifest(Path dir) throws RocksDBException, IOException {
    Path current = dir.resolve("CURRENT");
    String name = Files.exists(current) ? Files.readString(current, ISO_8859_1).strip() : "";
    if (name.matches("MANIFEST-\\d+") && Files.notExists(dir.resolve(name))) {
      throw damage("the file " + name + " of its index is gone");
    }
  }

  private static RocksDBException damage(String cause) {
    return new RocksDBException(cause, new Status(Status.Code.Corruption, null, cause));
  }

  /** Calling it runs this class's initializer. */
  static void loadLibrary() {}

  /** Call it before writing any batch that is not yet durable. */
  void follow(SegmentLog followed) {
    log = followed;
  }

  /** The end of the last batch written here. */
  LogPosition position() throws RocksDBException {
    byte[] row = get(Family.POSITION, IndexBatch.POSITION_KEY);
    return row == null ? LogPosition.START : LogPosition.decode(row);
  }

  boolean hasBlobs() {
    return hasBlobs;
  }

  int id(Family family) {
    return Objects.requireNonNull(byFamily.get(family)).id;
  }

  byte @Nullable [] get(Family family, byte[] key) throws RocksDBException {
    RowBuffer.Row row;
    synchronized (buffer) {
      row = buffer.get(family, key);
    }
    return row != null ? row.value() : db.get(handle(family), key);
  }

  void scan(Family family, byte[] from, byte @Nullable [] to, Engine.Visitor visitor)
      throws RocksDBException {
    try (Slice end = to == null ? null : new Slice(to);
        ReadOptions bounds = new ReadOptions()) {
      List<RowBuffer.Row> newer;
      RocksIterator older;
      synchronized (buffer) {
        newer = buffer.between(family, from, to);
        older =
            db.newIterator(
                handle(family),
                end == null ? bounds.setFillCache(false) : bounds.setIterateUpperBound(end));
      }
      try (older) {
        older.seek(from);
        merge(new PriorityQueue<>(newer), older, visitor); // Many scans want only the first row.
      }
    }
  }

  private static void merge(Queue<RowBuffer.Row> newer, RocksIterator older, Engine.Visitor visitor)
      throws RocksDBException {
    byte[] key = keyAt(older);
    while (key != null || !newer.isEmpty()) {
      int order =
          key == null
              ? -1
              : newer.isEmpty() ? 1 : Arrays.compareUnsigned(newer.element().key(), key);
      byte[] next = order <= 0 ? newer.element().key() : Objects.requireNonNull(key);
      byte[] value = order <= 0 ? newer.remove().value() : older.value();
      if (value != null && !visitor.row(next, value)) {
        return;
      }
      if (order >= 0) {
        older.next();
        key = keyAt(older);
      }
    }
  }

  /** Visits the keys of all bodies in a range, wherever they are, and reads none. */
  void scanBodyKeys(byte[] from, byte[] to, Predicate<byte[]> visitor) throws RocksDBException {
    drain();
    try (Slice end = new Slice(to);
        ReadOptions bounds = new ReadOptions().setIterateUpperBound(end);
        RocksIterator addresses = db.newIterator(handle(Family.ADDRESSES), bounds);
        RocksIterator blobs = db.newIterator(handle(Family.BLOBS), bounds)) {
      addresses.seek(from);
      blobs.seek(from);
      for (boolean more = true; more; ) {
        byte[] address = keyAt(addresses);
        byte[] blob = keyAt(blobs);
        int order = address == null ? 1 : blob == null ? -1 : Arrays.compareUnsigned(address, blob);
        byte[] key = order <= 0 ? address : blob;
        more = key != null && visitor.test(key);
        if (more && order <= 0) {
          addresses.next();
        }
        if (more && order >= 0) {
          blobs.next();
        }
      }
    }
  }

  private static byte @Nullable [] keyAt(RocksIterator rows) throws RocksDBException {
    if (rows.isValid()) {
      return rows.key();
    }
    rows.status();
    return null;
  }

  /** Takes one of the log's batches, whose last row is its position. */
  void write(List<RowBuffer.Row> batch) throws RocksDBException {
    synchronized (buffer) {
      boolean isFlushDue = false;
      for (RowBuffer.Row row : batch) {
        buffer.put(row);
        long[] bytes = unflushedBytes.computeIfAbsent(row.family(), unused -> new long[1]);
        bytes[0] += ROW_OVERHEAD_BYTES + row.bytes();
        isFlushDue |= bytes[0] >= RocksSettings.MEMTABLE_BYTES;
      }
      if (isFlushDue) {
        flush(false);
      } else if (buffer.size() >= MAX_BUFFERED_ROWS || buffer.bytes() >= MAX_BUFFERED_BYTES) {
        drain();
      }
    }
  }

  private void drain() throws RocksDBException {
    synchronized (buffer) {
      if (buffer.size() > 0) {
        IndexBatch batch = new IndexBatch(buffer.size());
        for (RowBuffer.Row row : buffer.sorted()) {
          batch.add(id(row.family()), row.key(), row.value());
        }
        write(batch.toBytes());
        buffer.clear();
      }
    }
  }

  /** Takes what {@link IndexBatch} made, past the buffer. */
  void write(byte[] batch) throws RocksDBException {
    try (WriteBatch rows = new WriteBatch(batch)) {
      db.write(unlogged, rows);
    }
  }

  /** Returns once every batch written so far is in the index's files. */
  void flush() throws RocksDBException {
    flush(true);
  }

  private void flush(boolean waits) throws RocksDBException {
    synchronized (buffer) {
      drain();
      unflushedBytes.clear();
    }
    try (FlushOptions options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(waits).setAllowWriteStall(true), families);
    }
  }

  /** How many flushes have left tables that no compaction has merged yet. */
  int flushedTables() throws RocksDBException {
    return Integer.parseInt(db.getProperty(handle(Family.INDEX), "rocksdb.num-files-at-level0"));
  }

  boolean needsCompaction() throws RocksDBException {
    return db.getAggregatedLongProperty("rocksdb.compaction-pending") > 0
        || db.getLongProperty("rocksdb.num-running-compactions") > 0;
  }

  /** One that has begun goes on. */
  void allowCompactions(boolean allowed) throws RocksDBException {
    for (Family family : RocksSettings.GROWING) {
      db.setOptions(
          handle(family),
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(!allowed).build());
    }
  }

  /** Reads all its tables. */
  void verify() throws RocksDBException {
    db.verifyChecksum();
  }

  void checkpoint(Path to) throws RocksDBException {
    drain();
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(to.toString());
    }
  }

  boolean sweepBlobs(LongSupplier freeBytes, boolean thorough) throws RocksDBException {
    return !hasBlobs || sweep.run(freeBytes, thorough);
  }

  void stopSweeping() {
    sweep.cancel();
  }

  private ColumnFamilyHandle handle(Family family) {
    return Objects.requireNonNull(byFamily.get(family)).handle;
  }

  @Override
  public void close() {
    db.cancelAllBackgroundWork(true);
    families.forEach(ColumnFamilyHandle::close);
    db.close();
    sweep.close();
    settings.close();
  }
}
