package org.blindrelay.android;

import android.database.Cursor;
import android.database.sqlite.SQLiteCursor;
import android.database.sqlite.SQLiteDatabase;
import android.database.sqlite.SQLiteException;
import android.database.sqlite.SQLiteProgram;
import android.database.sqlite.SQLiteStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.store.sqlite.LogFile;
import org.blindrelay.store.sqlite.LogStamps;
import org.blindrelay.store.sqlite.SqliteSchema;

/**
 * One connection to the store's file. Its transactions are savepoints, because Android ties those
 * that start with BEGIN to one thread. Closing it drops what was not committed.
 */
final class Connection implements AutoCloseable {
  private final SQLiteDatabase database;
  private final Path file;
  private final LogStamps stamps;
  private boolean inTransaction;
  private boolean isOlder;
  private boolean isNameless;

  Connection(Path file, boolean fsync) {
    this.file = file;
    LogFile.requireSound(file);
    stamps = new LogStamps(file, fsync);
    int flags = SQLiteDatabase.CREATE_IF_NECESSARY | SQLiteDatabase.NO_LOCALIZED_COLLATORS;
    // Android's own handler of damage would delete the file, with all its unsent work.
    database = SQLiteDatabase.openDatabase(file.toString(), null, flags, damaged -> {});
    try {
      prepare(fsync);
    } catch (SQLiteException e) {
      database.close();
      throw e;
    }
  }

  private void prepare(boolean fsync) {
    number(SqliteSchema.LOCK);
    long version = number("PRAGMA user_version");
    if (version == 0) {
      // Android has written the first page already, with settings of its own.
      number("PRAGMA journal_mode = TRUNCATE");
      SqliteSchema.PAGES.forEach(this::number);
      database.execSQL("VACUUM");
    } else if (version > SqliteSchema.VERSION) {
      throw new SQLiteException("it was written by a newer version of this program");
    }
    SqliteSchema.settings(fsync).forEach(this::number);
    makeLogDurable();
    for (String statement : version == 0 ? SqliteSchema.tables() : List.<String>of()) {
      write(statement);
    }
    commit();
    isOlder = version != 0 && version < SqliteSchema.VERSION;
    isNameless = LogStamps.isNone(number(LogStamps.READ));
  }

  /** A disk that has no room for a checkpoint must not keep the store shut. */
  private void makeLogDurable() {
    try {
      emptyLog();
    } catch (SQLiteException full) {
      try {
        LogFile.force(file);
      } catch (IOException e) {
        full.addSuppressed(e);
        throw full;
      }
    }
  }

  long emptyLog() {
    stamps.forget();
    return number(SqliteSchema.EMPTY_LOG);
  }

  /** Runs a statement to its end, and returns its first value, or 0. */
  long number(String sql) {
    try (Cursor rows = query(sql)) {
      return rows.moveToFirst() && rows.getColumnCount() > 0 ? rows.getLong(0) : 0;
    }
  }

  Cursor query(String sql, byte[]... arguments) {
    return database.rawQueryWithFactory(
        (unused, driver, table, query) -> {
          bind(query, arguments);
          return new SQLiteCursor(driver, table, query);
        },
        sql,
        null,
        null);
  }

  void write(String sql, byte[]... arguments) {
    if (isNameless) {
      stamp();
      isNameless = false;
      makeLogDurable();
    }
    if (!inTransaction) {
      database.execSQL("SAVEPOINT unsynced");
      inTransaction = true;
      if (stamps.isDue()) {
        stamp();
      }
    }
    if (isOlder) {
      database.execSQL(SqliteSchema.SET_VERSION);
      isOlder = false;
    }
    try (SQLiteStatement statement = database.compileStatement(sql)) {
      bind(statement, arguments);
      statement.execute();
    }
  }

  boolean hasUncommitted() {
    return inTransaction;
  }

  void commit() {
    if (inTransaction) {
      database.execSQL("RELEASE unsynced");
      inTransaction = false;
      stamps.committed();
    }
  }

  private void stamp() {
    database.execSQL(LogStamps.next(number(LogStamps.READ)));
  }

  /**
   * A commit's frames are all in the log before its fsync, and the next opening would recover them.
   * Returns whether they are gone.
   */
  boolean commitOverFailedCommit() {
    try {
      stamp(); // SQLite has rolled back by itself.
      return true;
    } catch (SQLiteException e) {
      return false;
    }
  }

  private static void bind(SQLiteProgram program, byte[]... arguments) {
    for (int i = 0; i < arguments.length; i++) {
      program.bindBlob(i + 1, arguments[i]);
    }
  }

  @Override
  public void close() {
    database.close();
    stamps.closed();
  }
}
