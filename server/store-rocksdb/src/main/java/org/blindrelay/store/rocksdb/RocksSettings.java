package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.blindrelay.store.rocksdb.legacy.GapFilter;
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
import org.rocksdb.WALRecoveryMode;

/**
 * RocksDB's options. Each bound here keeps memory, or the time to reopen, flat as a store grows.
 */
final class RocksSettings implements AutoCloseable {
  /** What opening may have to replay, unless flushes had fallen behind. */
  static final long MEMTABLE_BYTES = 12L << 20;

  private static final int MAX_MEMTABLES = 3;
  private static final long BLOCK_CACHE_BYTES = 128L << 20;

  /** Of the cache, what filters and indexes keep however many data blocks pass through. */
  private static final double FILTER_SHARE = 0.7;

  private static final int MAX_OPEN_FILES = 1024;
  private static final long MIN_BLOB_BYTES = 128;

  /** Far more than {@link Compactions} lets wait. At twice as many, writes stop. */
  private static final int TABLES_THAT_SLOW_WRITES = 2 * Compactions.MAX_WAITING_TABLES;

  /** The families whose compactions are costly, and run only when {@link Compactions} says. */
  static final List<Family> GROWING = List.of(Family.INDEX, Family.ADDRESSES);

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final Cache cache = own(new LRUCache(BLOCK_CACHE_BYTES, 3, false, FILTER_SHARE));

  DBOptions database() {
    return own(new DBOptions())
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Version 0.1 left a write-ahead log. A prefix of it goes into tables at the first opening.
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        .setAvoidFlushDuringRecovery(false)
        // Tables of one family that were ahead of another's would fit no prefix of the log.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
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

  /** The same, for opening a store in which version 0.1 may have left a torn log. */
  DBOptions recovering(Path dir) throws IOException {
    return database().setWalFilter(own(new GapFilter(GapFilter.blankLogs(dir))));
  }

  List<ColumnFamilyDescriptor> families(List<Family> families) {
    return families.stream()
        .map(
            family ->
                new ColumnFamilyDescriptor(
                    family.storedName(),
                    options(family).setDisableAutoCompactions(GROWING.contains(family))))
        .toList();
  }

  private ColumnFamilyOptions options(Family family) {
    return switch (family) {
      // Most lookups by id are for something new, so a filter spares the search of the memtable.
      case INDEX ->
          family().setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
      case BLOBS -> family().setEnableBlobFiles(true).setMinBlobSize(MIN_BLOB_BYTES);
      case PRIVATE, ADDRESSES, POSITION, GUARD, GUARD_V0_4, GUARD_V0_5 -> family();
    };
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
        .setLevel0SlowdownWritesTrigger(TABLES_THAT_SLOW_WRITES)
        .setLevel0StopWritesTrigger(2 * TABLES_THAT_SLOW_WRITES)
        // Hashes and ciphertext do not compress.
        .setCompressionType(CompressionType.NO_COMPRESSION);
  }

  <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
  }
}
