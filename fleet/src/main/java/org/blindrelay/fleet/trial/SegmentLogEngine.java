package org.blindrelay.fleet.trial;

import java.nio.file.Path;
import java.util.Arrays;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The segment is the only log: it takes whole batches, and RocksDB indexes it with no log of its
 * own. A sync takes one fsync. Memtables are flushed only just after a sync, and opening replays
 * what follows the last flush. Index rows stay in the segment for good.
 */
final class SegmentLogEngine implements Engine {
  private static final long CHECKPOINT_BYTES = 128L << 20;
  private static final long CHECKPOINT_ROWS = 600_000;
  private static final int HEADER_BYTES = 8;
  private static final byte[] APPLIED = {(byte) 0xf0};

  private final Cache cache = new LRUCache(128L << 20, 3);
  private final Filter filter = new BloomFilter(10);
  private final Options options = new Options();
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final RocksDB db;
  private final Segment segment;
  private long checkpointed;
  private long rowsSinceCheckpoint;

  SegmentLogEngine(Path dir) {
    options
        .setCreateIfMissing(true)
        .setAvoidFlushDuringShutdown(true)
        .setMaxBackgroundJobs(4)
        .setBytesPerSync(1L << 20)
        .setAllowFAllocate(false)
        .setWriteBufferSize(128L << 20)
        .setMaxWriteBufferNumber(3)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
    try {
      db = RocksDB.open(options, dir.toString());
      segment = new Segment(dir.resolve("segment"));
      byte[] applied = db.get(APPLIED);
      replay(applied == null ? 0 : new Decoder(applied).varint());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private void replay(long from) throws RocksDBException {
    long at = from;
    while (at < segment.end()) {
      Decoder header = new Decoder(segment.read(at, HEADER_BYTES));
      long length = header.fixed(4);
      if (length == 0 || at + HEADER_BYTES + length > segment.end()) {
        break;
      }
      byte[] record = segment.read(at + HEADER_BYTES, (int) length);
      if (Segment.checksum(record) != header.fixed(4)) {
        break;
      }
      index(at + HEADER_BYTES, record);
      at += HEADER_BYTES + length;
    }
    segment.truncate(at);
    checkpoint(true);
  }

  @Override
  public void write(Batch batch) {
    Encoder out =
        new Encoder(batch.writes().stream().mapToInt(write -> 80 + length(write.value())).sum());
    for (Batch.Write write : batch.writes()) {
      byte[] value = write.value();
      out.bytes(prefixed(write.table(), write.key())).u8(value == null ? 0 : 1);
      if (value != null) {
        out.bytes(value);
      }
    }
    byte[] record = out.toBytes();
    segment.append(
        new Encoder(HEADER_BYTES)
            .fixed(record.length, 4)
            .fixed(Segment.checksum(record), 4)
            .toBytes());
    long offset = segment.end();
    segment.append(record);
    try {
      index(offset, record);
      if (segment.end() - checkpointed > CHECKPOINT_BYTES
          || rowsSinceCheckpoint > CHECKPOINT_ROWS) {
        checkpoint(false);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private void index(long offset, byte[] record) throws RocksDBException {
    try (WriteBatch rows = new WriteBatch()) {
      for (Decoder in = new Decoder(record); in.remaining() > 0; rowsSinceCheckpoint++) {
        byte[] key = in.bytes();
        if (in.u8() == 0) {
          rows.delete(key);
        } else {
          byte[] value = in.bytes();
          rows.put(
              key,
              key[0] == tag(Table.BODIES)
                  ? Segment.pointer(offset + in.position() - value.length, value)
                  : value);
        }
      }
      db.write(unlogged, rows);
    }
  }

  private void checkpoint(boolean wait) throws RocksDBException {
    segment.sync();
    checkpointed = segment.end();
    rowsSinceCheckpoint = 0;
    db.put(unlogged, APPLIED, new Encoder().varint(checkpointed).toBytes());
    try (FlushOptions flush = new FlushOptions()) {
      db.flush(flush.setWaitForFlush(wait).setAllowWriteStall(true));
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      byte[] value = db.get(prefixed(table, key));
      return value == null || table != Table.BODIES ? value : segment.follow(value);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    try (Slice end = new Slice(prefixed(table, to));
        ReadOptions bounds = new ReadOptions().setIterateUpperBound(end);
        RocksIterator rows = db.newIterator(bounds)) {
      for (rows.seek(prefixed(table, from)); rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (!visitor.row(
            Arrays.copyOfRange(key, 1, key.length),
            table == Table.BODIES ? segment.follow(rows.value()) : rows.value())) {
          break;
        }
      }
    }
  }

  @Override
  public void sync() {
    segment.sync();
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void close() {
    db.close();
    segment.close();
    unlogged.close();
    options.close();
    filter.close();
    cache.close();
  }

  private static int length(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  private static int tag(Table table) {
    return table.name().charAt(0);
  }

  private static byte[] prefixed(Table table, byte[] key) {
    return new Encoder(key.length + 1).u8(tag(table)).raw(key).toBytes();
  }

  private static StoreException failure(RocksDBException e) {
    return new StoreException("cannot use the index", e);
  }
}
