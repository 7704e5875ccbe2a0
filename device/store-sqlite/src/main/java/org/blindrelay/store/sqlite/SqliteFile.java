package org.blindrelay.store.sqlite;

import static org.blindrelay.store.sqlite.SqliteSchema.LOG_BYTES;
import static org.blindrelay.store.sqlite.SqliteSchema.PAGE_BYTES;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.blindrelay.store.NativeLibraries;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.util.LibraryLoaderUtil;

/** Opens and shrinks the file through JDBC. */
final class SqliteFile {
  private static final int LOCK_WAIT_MILLIS = 1000;

  static {
    String name = System.mapLibraryName("sqlitejdbc");
    NativeLibraries.folder(
            "sqlite-" + SQLiteJDBCLoader.getVersion(),
            name,
            () ->
                JDBC.class.getResourceAsStream(
                    LibraryLoaderUtil.getNativeLibResourcePath() + "/" + name))
        .ifPresent(folder -> System.setProperty("org.sqlite.lib.path", folder.toString()));
  }

  private SqliteFile() {}

  static void loadDriver() throws SQLException {
    JDBC.createConnection("jdbc:sqlite::memory:", new Properties()).close();
  }

  /** Returns a connection that holds the file's lock and has begun a transaction. */
  static Connection connect(Path file, boolean fsync) throws SQLException {
    LogFile.requireSound(file);
    boolean recovering = LogFile.of(file).length() > 0;
    Properties settings = new Properties();
    settings.setProperty("busy_timeout", Integer.toString(LOCK_WAIT_MILLIS));
    settings.setProperty("jdbc.get_generated_keys", "false");
    Connection connection = JDBC.createConnection("jdbc:sqlite:" + file.toUri(), settings);
    try (Statement sql = connection.createStatement()) {
      sql.executeUpdate(SqliteSchema.LOCK);
      if (number(sql, "page_count") == 0) {
        sql.executeUpdate(String.join(";", SqliteSchema.PAGES));
      }
      sql.executeUpdate(String.join(";", SqliteSchema.settings(fsync)));
      if (recovering) {
        makeLogDurable(connection, file);
      }
      ensureSchema(sql);
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** A disk that has no room for a checkpoint must not keep the store shut. */
  private static void makeLogDurable(Connection connection, Path file) throws SQLException {
    try (Statement checkpoint = connection.createStatement()) {
      checkpoint.executeUpdate(SqliteSchema.EMPTY_LOG);
    } catch (SQLException full) {
      try {
        LogFile.force(file);
      } catch (IOException e) {
        full.addSuppressed(e);
        throw full;
      }
    }
  }

  /**
   * Cuts off the free pages. A file from before that was possible is rewritten once, if it fits.
   */
  static void shrink(Connection connection, long usableBytes) throws SQLException {
    connection.setAutoCommit(true);
    try (Statement sql = connection.createStatement()) {
      // The zeros of deleted rows must reach the file before its end is cut off.
      sql.executeUpdate(SqliteSchema.EMPTY_LOG);
      long free = number(sql, "freelist_count");
      if (number(sql, "auto_vacuum") != 0) {
        for (int step = SqliteSchema.LOG_PAGES; free > 0; free -= step) {
          sql.executeUpdate(SqliteSchema.SHRINK);
        }
      } else if (usableBytes > 2 * (number(sql, "page_count") - free) * PAGE_BYTES + LOG_BYTES) {
        sql.executeUpdate("PRAGMA auto_vacuum = INCREMENTAL; PRAGMA temp_store = FILE; VACUUM");
        sql.executeUpdate("PRAGMA temp_store = MEMORY");
      }
      sql.executeUpdate(SqliteSchema.EMPTY_LOG);
    } finally {
      connection.setAutoCommit(false);
    }
  }

  /** Marks the file as this version's, in the present transaction. */
  static void claim(Connection connection) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      if (number(sql, "user_version") < SqliteSchema.VERSION) {
        sql.executeUpdate(SqliteSchema.SET_VERSION);
      }
    }
  }

  /** Gives the file itself its first stamp, as far as there is room. No write may be pending. */
  static void nameIfNameless(Connection connection) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      if (LogStamps.isNone(number(sql, "application_id"))) {
        stamp(connection);
        connection.commit();
        try {
          sql.executeUpdate(SqliteSchema.EMPTY_LOG);
        } catch (SQLException e) {
          if (!is(e, SQLiteErrorCode.SQLITE_FULL)) {
            throw e;
          }
        }
      }
    }
  }

  /** Writes the next of the {@link LogStamps}, in the present transaction. */
  static void stamp(Connection connection) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      sql.executeUpdate(LogStamps.next(number(sql, "application_id")));
    }
  }

  private static long number(Statement sql, String pragma) throws SQLException {
    try (ResultSet row = sql.executeQuery("PRAGMA " + pragma)) {
      return row.getLong(1);
    }
  }

  static boolean is(SQLException e, SQLiteErrorCode code) {
    return (e.getErrorCode() & 0xff) == code.code;
  }

  /** Whether a commit may have failed with all of it written. */
  static boolean followsLastWrite(SQLException e) {
    return !is(e, SQLiteErrorCode.SQLITE_FULL)
        && !is(e, SQLiteErrorCode.SQLITE_CORRUPT)
        && !(e instanceof SQLiteException known
            && known.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_WRITE);
  }

  static String explain(Path file, SQLException e) {
    return trouble(e).explain(file, e.getMessage());
  }

  private static SqliteTrouble trouble(SQLException e) {
    if (is(e, SQLiteErrorCode.SQLITE_BUSY)) {
      return SqliteTrouble.BUSY;
    } else if (is(e, SQLiteErrorCode.SQLITE_FULL)) {
      return SqliteTrouble.FULL;
    }
    return is(e, SQLiteErrorCode.SQLITE_CORRUPT) || is(e, SQLiteErrorCode.SQLITE_NOTADB)
        ? SqliteTrouble.DAMAGED
        : SqliteTrouble.OTHER;
  }

  private static void ensureSchema(Statement sql) throws SQLException {
    long version = number(sql, "user_version");
    if (version == 0) {
      sql.executeUpdate("BEGIN;" + String.join(";", SqliteSchema.tables()) + "; COMMIT");
    } else if (version > SqliteSchema.VERSION) {
      throw new SQLException("it was written by a newer version of this program");
    }
  }
}
