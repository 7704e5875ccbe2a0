package org.blindrelay.store.sqlite;

import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.NativeLibraries;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.util.LibraryLoaderUtil;

/** The file's settings and schema, and its errors in a user's words. */
final class SqliteFile {
  private static final int SCHEMA_VERSION = 1;
  private static final int PAGE_BYTES = 16_384;
  private static final int LOG_BYTES = 8 << 20;
  private static final int CACHE_KIB = 8192;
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

  /** Returns a connection that holds the file's lock and has begun a transaction. */
  static Connection connect(Path file, boolean fsync) throws SQLException {
    boolean recovering = new File(file + "-wal").length() > 0;
    Properties settings = new Properties();
    settings.setProperty("busy_timeout", Integer.toString(LOCK_WAIT_MILLIS));
    settings.setProperty("jdbc.get_generated_keys", "false");
    Connection connection = JDBC.createConnection("jdbc:sqlite:" + file.toUri(), settings);
    try (Statement sql = connection.createStatement()) {
      // Before the first read, so that the log's index lives in memory and not in a third file.
      sql.executeUpdate("PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = " + PAGE_BYTES);
      if (number(sql, "page_count") == 0) {
        sql.executeUpdate("PRAGMA auto_vacuum = INCREMENTAL");
      }
      sql.executeUpdate("PRAGMA synchronous = " + (fsync ? "FULL" : "OFF"));
      sql.executeUpdate(
          "PRAGMA fullfsync = ON; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY"
              // Erased spaces and keys must not linger in free pages.
              + "; PRAGMA secure_delete = ON"
              + ("; PRAGMA cache_size = -" + CACHE_KIB)
              + ("; PRAGMA wal_autocheckpoint = " + LOG_BYTES / PAGE_BYTES)
              + ("; PRAGMA journal_size_limit = " + 2 * LOG_BYTES));
      if (recovering) {
        // The last process may have died between writing a commit and fsyncing it.
        sql.executeUpdate("PRAGMA wal_checkpoint(TRUNCATE)");
      }
      ensureSchema(sql);
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Cuts off the free pages. A file from before that was possible is rewritten once, if it fits.
   */
  static void shrink(Connection connection, long usableBytes) throws SQLException {
    connection.setAutoCommit(true);
    try (Statement sql = connection.createStatement()) {
      long free = number(sql, "freelist_count");
      if (number(sql, "auto_vacuum") != 0) {
        for (int step = LOG_BYTES / PAGE_BYTES; free > 0; free -= step) {
          sql.executeUpdate("PRAGMA incremental_vacuum(" + step + ")");
        }
      } else if (usableBytes > 2 * (number(sql, "page_count") - free) * PAGE_BYTES + LOG_BYTES) {
        sql.executeUpdate("PRAGMA auto_vacuum = INCREMENTAL; PRAGMA temp_store = FILE; VACUUM");
        sql.executeUpdate("PRAGMA temp_store = MEMORY");
      }
      sql.executeUpdate("PRAGMA wal_checkpoint(TRUNCATE)");
    } finally {
      connection.setAutoCommit(false);
    }
  }

  private static long number(Statement sql, String pragma) throws SQLException {
    try (ResultSet row = sql.executeQuery("PRAGMA " + pragma)) {
      return row.getLong(1);
    }
  }

  static String nameOf(Table table) {
    return switch (table) {
      case INDEX -> "indexes";
      case BODIES -> "bodies";
      case PRIVATE -> "private";
    };
  }

  static boolean is(SQLException e, SQLiteErrorCode code) {
    return (e.getErrorCode() & 0xff) == code.code;
  }

  static String explain(Path file, SQLException e) {
    if (is(e, SQLiteErrorCode.SQLITE_BUSY)) {
      return "the store " + file + " is open elsewhere; close that program or wait for it to end";
    } else if (is(e, SQLiteErrorCode.SQLITE_FULL)) {
      return "the disk that holds " + file + " is full; free some space and try again";
    } else if (is(e, SQLiteErrorCode.SQLITE_CORRUPT) || is(e, SQLiteErrorCode.SQLITE_NOTADB)) {
      return "the store " + file + " is damaged; restore it, or enrol this device anew";
    }
    return "cannot use the store " + file + " (" + e.getMessage() + "); check its disk";
  }

  private static void ensureSchema(Statement sql) throws SQLException {
    long version = number(sql, "user_version");
    if (version == 0) {
      sql.executeUpdate("BEGIN");
      for (Table table : Table.values()) {
        // Large rows stay out of the key's tree, where they would leave few keys to a page.
        sql.executeUpdate(
            ("CREATE TABLE " + nameOf(table) + " (k BLOB NOT NULL PRIMARY KEY, v BLOB NOT NULL)")
                + (table == Table.INDEX ? " WITHOUT ROWID" : ""));
      }
      sql.executeUpdate("PRAGMA user_version = " + SCHEMA_VERSION + "; COMMIT");
    } else if (version != SCHEMA_VERSION) {
      throw new SQLException("it was written by a newer version of this program");
    }
  }
}
