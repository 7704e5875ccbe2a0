package org.blindrelay.store.sqlite;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.store.StoreException;

/**
 * Reads the write-ahead log that a killed process left, for what SQLite's recovery passes over in
 * silence: that it is another file's, or that rot has cut it short. The store must not be open.
 */
public final class LogFile {
  private static final int BIG_ENDIAN_MAGIC = 0x377f0683;
  private static final int HEADER_BYTES = 32;
  private static final int HEADER_PAGE_BYTES = 8;
  private static final int HEADER_SALT = 16;
  private static final int HEADER_SUM = 24;
  private static final int FRAME_BYTES = 24;
  private static final int FRAME_COMMIT = 4;
  private static final int FRAME_SALT = 8;
  private static final int FRAME_SUM = 16;
  private static final int FILE_PAGE_BYTES = 16;
  private static final int FILE_VERSION = 60;
  private static final int MIN_PAGE_BYTES = 512;
  private static final int SECTOR_BYTES = 512;

  /** Stores of earlier schemas kept no {@link LogEnd}. */
  private static final int FIRST_NOTING_VERSION = 6;

  /** Those of the commits that SQLite would recover. */
  private final List<Integer> stamps = new ArrayList<>();

  private int fileStamp;
  private long salt;
  private long soundBytes;

  /** The schema's version in the last sound frame of the first page, or else in the file. */
  private int version;

  /** How much there is of a last frame that follows only sound ones. */
  private long partialBytes;

  /** Whether a commit that was fsynced lies past {@link #soundBytes}. */
  private boolean cutShort;

  private boolean hasBadFrame;

  /** Whether the file needs none of it, and its sound start would put old pages over newer ones. */
  private boolean spent;

  /** Where each page's last frame lies, or -1 if that is bad. */
  private final Map<Integer, Long> lastFrames = new HashMap<>();

  private LogFile(Path store) throws IOException {
    LogEnd noted = LogEnd.read(store);
    boolean hasFrames = of(store).length() >= HEADER_BYTES + FRAME_BYTES;
    if ((!hasFrames && noted.bytes() == 0) || store.toFile().length() == 0) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(store.toFile(), "r")) {
      ByteBuffer firstPage = read(file, 0, LogStamps.OFFSET + Integer.BYTES);
      fileStamp = firstPage.getInt(LogStamps.OFFSET);
      version = firstPage.getInt(FILE_VERSION);
      int pageBytes = firstPage.getChar(FILE_PAGE_BYTES);
      if (hasFrames && pageBytes >= MIN_PAGE_BYTES && Integer.bitCount(pageBytes) == 1) {
        try (RandomAccessFile log = new RandomAccessFile(of(store), "r")) {
          readFrames(log, pageBytes);
          spent = hasBadFrame && !stamps.isEmpty() && isCheckpointed(file, log, pageBytes);
        }
      }
      cutShort |=
          noted.salt() == salt
              ? noted.bytes() > soundBytes
              : noted.fileName() == LogStamps.name(fileStamp);
      cutShort |= version < FIRST_NOTING_VERSION && endsInsideAPage(of(store).length());
      cutShort &= !spent;
    }
  }

  /**
   * Sees that SQLite's recovery will give all that was committed, or throws and changes nothing.
   */
  public static void requireSound(Path store) {
    LogFile log = read(store);
    if (log.isAnothers()) {
      throw new StoreException(
          (store + " and its log " + of(store).getName() + " are of different ages, as when a")
              + " backup is copied over a folder that was in use. Nothing was changed. Put back the"
              + " file that was there, or restore the backup into an empty folder.");
    } else if (log.cutShort) {
      throw new StoreException(
          ("the log "
                  + of(store)
                  + " is damaged, and hides the latest writes. Nothing was changed.")
              + " Try again; if it lasts, 'device salvage' gives those up and keeps the rest.");
    } else if (log.spent) {
      drop(store);
    }
  }

  private static void drop(Path store) {
    try (RandomAccessFile file = new RandomAccessFile(store.toFile(), "rw");
        RandomAccessFile log = new RandomAccessFile(of(store), "rw")) {
      file.getFD().sync();
      log.setLength(0);
    } catch (IOException e) {
      throw new StoreException(SqliteTrouble.OTHER.explain(store, e.toString()), e);
    }
  }

  /** Whether rot has cut the log short. */
  public static boolean isDamaged(Path store) {
    LogFile log = read(store);
    return log.cutShort && !log.isAnothers();
  }

  /** Cuts a damaged log back to what is sound, and returns whether there was one. */
  public static boolean giveUpDamagedEnd(Path store) throws IOException {
    LogFile log = read(store);
    if (!log.cutShort || log.isAnothers() || read(store).soundBytes != log.soundBytes) {
      return false;
    }
    try (RandomAccessFile file = new RandomAccessFile(of(store), "rw")) {
      file.setLength(log.soundBytes);
    }
    LogEnd.delete(store);
    return true;
  }

  /** The last process may have died between writing a commit and fsyncing it. */
  public static void force(Path store) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(of(store), "rw")) {
      log.getFD().sync();
    }
  }

  static File of(Path store) {
    return new File(store + "-wal");
  }

  /** Whether so many frames were written since the log last started again. */
  static boolean hasFrames(RandomAccessFile log, int frames) throws IOException {
    ByteBuffer header = read(log, 0, HEADER_BYTES);
    long last = HEADER_BYTES + (frames - 1L) * (FRAME_BYTES + header.getInt(HEADER_PAGE_BYTES));
    return last + FRAME_BYTES <= log.length()
        && read(log, last, FRAME_BYTES).getLong(FRAME_SALT) == header.getLong(HEADER_SALT);
  }

  private static LogFile read(Path store) {
    try {
      return new LogFile(store);
    } catch (IOException e) {
      throw new StoreException(SqliteTrouble.OTHER.explain(store, e.toString()), e);
    }
  }

  /**
   * A crash can do that too, but only at a sector's end. If no commit came before, it may have torn
   * this release's first write.
   */
  private boolean endsInsideAPage(long length) {
    return partialBytes != 0
        && partialBytes != FRAME_BYTES
        && (soundBytes > 0 || length % SECTOR_BYTES != 0);
  }

  private boolean isAnothers() {
    int name = LogStamps.name(fileStamp);
    return !stamps.isEmpty()
        && name != LogStamps.earlierName(stamps.get(0))
        && stamps.stream().noneMatch(stamp -> LogStamps.name(stamp) == name);
  }

  /**
   * A power cut can tear only the last commit. So a bad frame is rot if one commit after it builds
   * on another: that one had been fsynced.
   */
  private void readFrames(RandomAccessFile log, int pageBytes) throws IOException {
    ByteBuffer header = read(log, 0, HEADER_BYTES);
    ByteOrder order = orderOf(header);
    long sum = header.getLong(HEADER_SUM);
    boolean sound = isSound(header);
    int size = FRAME_BYTES + pageBytes;
    salt = sound ? header.getLong(HEADER_SALT) : saltOfFrames(log, size, order);
    List<Integer> uncommitted = new ArrayList<>();
    boolean buildsOnCommit = false;
    for (long at = HEADER_BYTES, end = log.length(); at + size <= end; at += size) {
      ByteBuffer frame = read(log, at, size);
      boolean isOurs = frame.getLong(FRAME_SALT) == salt;
      boolean commits = isOurs && frame.getInt(FRAME_COMMIT) != 0;
      sum = sumWith(sum, frame, order);
      boolean follows = isOurs && sum == frame.getLong(FRAME_SUM);
      sum = frame.getLong(FRAME_SUM);
      sound &= follows;
      if (isOurs) {
        hasBadFrame |= !follows;
        lastFrames.put(frame.getInt(0), follows ? at : -1);
      }
      if (sound && frame.getInt(0) == 1) {
        version = frame.getInt(FRAME_BYTES + FILE_VERSION);
        uncommitted.add(frame.getInt(FRAME_BYTES + LogStamps.OFFSET));
      }
      if (sound && commits) {
        stamps.addAll(uncommitted);
        uncommitted.clear();
        soundBytes = at + size;
      } else if (!sound) {
        cutShort |= follows && commits && buildsOnCommit;
        buildsOnCommit = commits || (follows && buildsOnCommit);
      }
    }
    partialBytes = sound ? (log.length() - HEADER_BYTES) % size : 0;
  }

  /** That of the first frame which follows the one before it. */
  private static long saltOfFrames(RandomAccessFile log, int size, ByteOrder order)
      throws IOException {
    ByteBuffer first = read(log, HEADER_BYTES, FRAME_BYTES);
    long sum = first.getLong(FRAME_SUM);
    for (long at = HEADER_BYTES + (long) size, end = log.length(); at + size <= end; at += size) {
      ByteBuffer frame = read(log, at, size);
      if (sum != 0 && sumWith(sum, frame, order) == frame.getLong(FRAME_SUM)) {
        return frame.getLong(FRAME_SALT);
      }
      sum = frame.getLong(FRAME_SUM);
    }
    return first.getLong(FRAME_SALT);
  }

  /** The end of an open store's last commit. It reads only what follows an earlier end. */
  static LogEnd endAfter(Path store, LogEnd earlier) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(of(store), "r")) {
      ByteBuffer header = read(log, 0, HEADER_BYTES);
      long salt = header.getLong(HEADER_SALT);
      long sum = header.getLong(HEADER_SUM);
      if (!isSound(header)) {
        return LogEnd.NONE;
      }
      LogEnd end = earlier.salt() == salt ? earlier : LogEnd.NONE;
      sum = end.bytes() > 0 ? end.sum() : sum;
      int size = FRAME_BYTES + header.getInt(HEADER_PAGE_BYTES);
      long length = log.length();
      long fileName = end.fileName();
      for (long at = Math.max(HEADER_BYTES, end.bytes()); at + size <= length; at += size) {
        ByteBuffer frame = read(log, at, size);
        sum = sumWith(sum, frame, orderOf(header));
        if (frame.getLong(FRAME_SALT) != salt || frame.getLong(FRAME_SUM) != sum) {
          break;
        }
        if (fileName == LogEnd.NO_NAME && frame.getInt(0) == 1) {
          fileName = LogStamps.earlierName(frame.getInt(FRAME_BYTES + LogStamps.OFFSET));
        }
        if (frame.getInt(FRAME_COMMIT) != 0) {
          end = new LogEnd(salt, at + size, sum, fileName);
        }
      }
      return end;
    }
  }

  /** Zeros would pass the checksum. */
  private static boolean isSound(ByteBuffer header) {
    return (header.getInt(0) | 1) == BIG_ENDIAN_MAGIC
        && sum(0, header, 0, HEADER_SUM, orderOf(header)) == header.getLong(HEADER_SUM);
  }

  private static ByteOrder orderOf(ByteBuffer header) {
    return header.getInt(0) == BIG_ENDIAN_MAGIC ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
  }

  private static long sumWith(long sum, ByteBuffer frame, ByteOrder order) {
    return sum(sum(sum, frame, 0, FRAME_SALT, order), frame, FRAME_BYTES, frame.capacity(), order);
  }

  /** Whether the file already has every page as the log leaves it. */
  private boolean isCheckpointed(RandomAccessFile file, RandomAccessFile log, int pageBytes)
      throws IOException {
    for (Map.Entry<Integer, Long> last : lastFrames.entrySet()) {
      long place = (last.getKey() - 1L) * pageBytes;
      if (last.getValue() >= 0
          && (place + pageBytes > file.length()
              || !read(file, place, pageBytes)
                  .equals(read(log, last.getValue() + FRAME_BYTES, pageBytes)))) {
        return false;
      }
    }
    return stamps.stream().anyMatch(stamp -> LogStamps.name(stamp) == LogStamps.name(fileStamp));
  }

  /** SQLite's checksum: two words, of which the first is the high half. */
  private static long sum(long start, ByteBuffer bytes, int from, int to, ByteOrder order) {
    ByteBuffer words = bytes.duplicate().order(order);
    int first = (int) (start >>> Integer.SIZE);
    int second = (int) start;
    for (int at = from; at < to; at += Long.BYTES) {
      first += words.getInt(at) + second;
      second += words.getInt(at + Integer.BYTES) + first;
    }
    return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
  }

  private static ByteBuffer read(RandomAccessFile file, long at, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(at);
    file.readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
