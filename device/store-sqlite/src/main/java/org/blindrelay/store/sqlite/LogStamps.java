package org.blindrelay.store.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ties a store's log to its file, which SQLite does not: it replays any log onto any file.
 *
 * <p>The first commit of each log writes a new stamp into the first page, as SQLite's application
 * id. Its low half is a random name, and its high half is the name before. So the file that a log
 * belongs to has the first stamp's earlier name, or after a checkpoint one of the log's own.
 */
public final class LogStamps {
  public static final String READ = "PRAGMA application_id";

  /** Where the first page has it. */
  static final int OFFSET = 68;

  private static final int NAME_BITS = 16;
  private static final int NAMES = 1 << NAME_BITS;

  private final Path store;
  private final boolean fsync;
  private boolean logHasOne;
  private LogEnd end = LogEnd.NONE;

  /** Takes whether the store's commits are fsynced. Only those get a {@link LogEnd}. */
  public LogStamps(Path store, boolean fsync) {
    this.fsync = fsync;
    this.store = store;
  }

  static int name(int stamp) {
    return stamp & (NAMES - 1);
  }

  static int earlierName(int stamp) {
    return stamp >>> NAME_BITS;
  }

  /** The statement that replaces this stamp. No name is 0, as it is in an older version's file. */
  public static String next(long stamp) {
    int earlier = name((int) stamp);
    int name = 1 + (earlier + ThreadLocalRandom.current().nextInt(NAMES - 2)) % (NAMES - 1);
    return READ + " = " + (earlier << NAME_BITS | name);
  }

  /**
   * Whether a file with this stamp must be given one, and checkpointed, before any other write. All
   * files of earlier versions have none, so a log that follows one would pass for any other's.
   */
  public static boolean isNone(long stamp) {
    return stamp == 0;
  }

  /** Whether the transaction that now begins must write one. */
  public boolean isDue() {
    logHasOne = logHasOne && !logStartsAgain();
    return !logHasOne;
  }

  /** Call it after each commit of a transaction that asked {@link #isDue}. */
  public void committed() {
    logHasOne = true;
    if (fsync) {
      try {
        end = LogFile.endAfter(store, end);
        end.write(store);
      } catch (IOException unnoted) {
        // The commit stands, as it does if the process is killed just here.
      }
    }
  }

  /** Call it once the store is closed. */
  public void closed() {
    try {
      if (LogFile.of(store).length() == 0) {
        LogEnd.delete(store);
      }
    } catch (IOException kept) {
      // It fits no later log.
    }
  }

  /** Call it before the log is emptied. */
  public void forget() {
    logHasOne = false;
  }

  /** It does once it is long enough for a checkpoint. A stamp too many does no harm. */
  private boolean logStartsAgain() {
    try (RandomAccessFile log = new RandomAccessFile(LogFile.of(store), "r")) {
      return LogFile.hasFrames(log, SqliteSchema.LOG_PAGES);
    } catch (IOException e) {
      return true;
    }
  }
}
