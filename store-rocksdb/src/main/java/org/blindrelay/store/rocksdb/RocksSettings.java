package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;

/**
 * RocksDB's options. Each bound here keeps memory, or the time to reopen, flat as a store grows.
 */
final class RocksSettings implements AutoCloseable {
  private static final long MAX_LOG_BYTES = 128L << 20;
  private static final long MEMTABLE_BYTES = 48L << 20;
  private static final int MAX_MEMTABLES = 3;
  private static final long BLOCK_CACHE_BYTES = 128L << 20;

  /** Of the cache, what filters and indexes keep however many data blocks pass through. */
  private static final double FILTER_SHARE = 0.7;

  private static final int MAX_OPEN_FILES = 1024;
  private static final long MIN_BLOB_BYTES = 128;

  /** A storm flushes small tables every second or two, and each compaction rewrites a level. */
  private static final int FLUSHES_PER_COMPACTION = 12;

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final Cache cache = own(new LRUCache(BLOCK_CACHE_BYTES, 3, false, FILTER_SHARE));

  DBOptions database() {
    return own(new DBOptions())
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setMaxTotalWalSize(MAX_LOG_BYTES)
        // One write call for each sync instead of one for each batch.
        .setManualWalFlush(true)
        // Recovery keeps a prefix of the log, and fsyncs it into tables before anyone can read it.
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        .setAvoidFlushDuringRecovery(false)
        // Tables of one family that were ahead of another's would fit no prefix of a damaged log.
        .setAtomicFlush(true)
        .setMaxOpenFiles(MAX_OPEN_FILES)
        .setSkipStatsUpdateOnDbOpen(true)
        .setMaxManifestFileSize(8L << 20)
        .setMaxBackgroundJobs(4)
        // Large flushes reach the disk bit by bit, so that no fsync of the log waits behind one.
        .setBytesPerSync(1L << 20)
        .setAllowFAllocate(false)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(1L << 20)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  /** The same, for opening a store whose log may be torn. */
  DBOptions recovering(Path dir) throws IOException {
    return database().setWalFilter(own(new GapFilter(GapFilter.blankLogs(dir))));
  }

  /** The column families for the index, the bodies and the private rows, in that order. */
  List<ColumnFamilyDescriptor> families() {
    // Bodies are written once, so blob files are never rewritten.
    ColumnFamilyOptions bodies = family().setEnableBlobFiles(true).setMinBlobSize(MIN_BLOB_BYTES);
    // Most lookups by id are for something new, so a filter spares the search of the memtable.
    ColumnFamilyOptions index =
        family().setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
    return List.of(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, index),
        new ColumnFamilyDescriptor("bodies".getBytes(StandardCharsets.US_ASCII), bodies),
        new ColumnFamilyDescriptor("private".getBytes(StandardCharsets.US_ASCII), family()));
  }

  private ColumnFamilyOptions family() {
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(own(new BloomFilter(10)))
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    return own(new ColumnFamilyOptions())
        .setTableFormatConfig(tables)
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setMaxWriteBufferNumber(MAX_MEMTABLES)
        .setLevel0FileNumCompactionTrigger(FLUSHES_PER_COMPACTION)
        .setLevel0SlowdownWritesTrigger(4 * FLUSHES_PER_COMPACTION)
        .setLevel0StopWritesTrigger(6 * FLUSHES_PER_COMPACTION)
        // Hashes and ciphertext do not compress.
        .setCompressionType(CompressionType.NO_COMPRESSION);
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
  }
}
