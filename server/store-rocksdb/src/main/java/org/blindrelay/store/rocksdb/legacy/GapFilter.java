package org.blindrelay.store.rocksdb.legacy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.RocksDBException;
import org.rocksdb.WalProcessingOption;
import org.rocksdb.WriteBatch;

/**
 * Stops the replay of the log that version 0.1 kept in RocksDB at its first gap. RocksDB stops at a
 * bad checksum, but passes over zeros, and from a file that ends between two batches to the next
 * file. A power cut leaves both. Rows are numbered without a break, so each batch must begin where
 * the one before it ended.
 */
public final class GapFilter extends AbstractWalFilter {
  private static final LogRecordFoundResult GAP =
      new LogRecordFoundResult(WalProcessingOption.CORRUPTED_RECORD, false);
  private static final Pattern LOG_NAME = Pattern.compile("([0-9]{1,18})\\.log");
  private static final int RECORD_HEADER_BYTES = 7;

  /** No batch comes before the first one found, so a gap there shows only in the files. */
  private final NavigableSet<Long> blankLogs;

  private long oldestLog;
  private long nextRow = -1;

  public GapFilter(NavigableSet<Long> blankLogs) {
    this.blankLogs = blankLogs;
  }

  @Override
  public void columnFamilyLogNumberMap(Map<Integer, Long> logs, Map<String, Integer> families) {
    oldestLog = Collections.min(logs.values());
  }

  @Override
  public LogRecordFoundResult logRecordFound(
      long log, String fileName, WriteBatch batch, WriteBatch replacement) {
    ByteBuffer header;
    try {
      header = ByteBuffer.wrap(batch.data()).order(ByteOrder.LITTLE_ENDIAN);
    } catch (RocksDBException e) {
      return GAP;
    }
    long firstRow = header.getLong();
    if (nextRow < 0 ? hasLostItsStart(log) : firstRow != nextRow) {
      return GAP;
    }
    nextRow = firstRow + header.getInt();
    return LogRecordFoundResult.CONTINUE_UNCHANGED;
  }

  private boolean hasLostItsStart(long firstFoundIn) {
    Long blank = blankLogs.floor(firstFoundIn);
    return blank != null && blank >= oldestLog;
  }

  /** The numbers of the log files that are empty, or begin with zeros. */
  public static NavigableSet<Long> blankLogs(Path dir) throws IOException {
    NavigableSet<Long> blank = new TreeSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dir)) {
      for (Path file : files) {
        Matcher name = LOG_NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches() && isBlank(file)) {
          blank.add(Long.parseLong(name.group(1)));
        }
      }
    }
    return blank;
  }

  private static boolean isBlank(Path log) throws IOException {
    try (InputStream in = Files.newInputStream(log)) {
      byte[] header = in.readNBytes(RECORD_HEADER_BYTES);
      return Arrays.equals(header, new byte[header.length]);
    }
  }

  @Override
  public String name() {
    return "gaps";
  }
}
