package org.blindrelay.android;

import static org.blindrelay.store.sqlite.SqliteSchema.nameOf;

import android.database.Cursor;
import android.database.sqlite.SQLiteDatabaseCorruptException;
import android.database.sqlite.SQLiteDatabaseLockedException;
import android.database.sqlite.SQLiteDiskIOException;
import android.database.sqlite.SQLiteException;
import android.database.sqlite.SQLiteFullException;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.DisputedRow;
import org.blindrelay.store.Engine;
import org.blindrelay.store.KeyOrder;
import org.blindrelay.store.Keys;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.UnknownOutcomeException;
import org.blindrelay.store.sqlite.SqliteSchema;
import org.blindrelay.store.sqlite.SqliteTrouble;
import org.jspecify.annotations.Nullable;

/**
 * An engine over Android's SQLite, in the same file format as on a desktop. All writes since the
 * last {@link #sync} form one transaction. A failure drops them, and the next call reconnects.
 *
 * <p>Android passes rows through a window of 2 MB, so scans go by pages and long values in slices.
 */
final class AndroidEngine implements Engine {
  private static final int SPARE_BYTES = 256 * 1024;
  private static final int SLICE_BYTES = 512 * 1024;
  private static final int FIRST_PAGE_ROWS = 8;
  private static final int MAX_PAGE_ROWS = 256;
  private static final int MAX_SCANNED_VALUE_BYTES = 4096;

  private final Path file;
  private final boolean fsync;
  private final DiskRoom room;
  private @Nullable Connection connection;
  private boolean closed;

  /** Whether the connection must be dropped, with its transaction, before anything else. */
  private boolean abandoned;

  AndroidEngine(Path file, boolean fsync) {
    this.file = file.toAbsolutePath();
    this.fsync = fsync;
    this.room = SqliteSchema.room(this.file);
    use(opened -> true);
  }

  @Override
  public synchronized byte @Nullable [] get(Table table, byte[] key) {
    // A failed read is reported as damage too, and only a body's copy outlives being called bad.
    boolean onlyThisRow =
        table == Table.BODIES && (connection == null || !connection.hasUncommitted());
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    try {
      return use(database -> read(database, value, nameOf(table) + SqliteSchema.WHERE_KEY, key))
          ? value.toByteArray()
          : null;
    } catch (StoreException e) {
      if (onlyThisRow && e.getCause() instanceof SQLiteDatabaseCorruptException cause) {
        throw new DamagedException(String.valueOf(e.getMessage()), cause);
      }
      throw e;
    }
  }

  private static boolean read(
      Connection database, ByteArrayOutputStream value, String source, byte[]... arguments) {
    for (int from = 0; value.size() == from; from += SLICE_BYTES) {
      String slice = "substr(v, " + (from + 1) + ", " + SLICE_BYTES + ")";
      try (Cursor row = database.query("SELECT " + slice + " FROM " + source, arguments)) {
        if (!row.moveToFirst()) {
          return false;
        }
        byte[] bytes = row.isNull(0) ? new byte[0] : row.getBlob(0);
        value.write(bytes, 0, bytes.length);
      }
    }
    return true;
  }

  @Override
  public synchronized void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    byte[] next = from;
    for (int limit = FIRST_PAGE_ROWS; ; limit = Math.min(MAX_PAGE_ROWS, 4 * limit)) {
      List<Batch.Write> page = page(table, next, to, limit);
      for (Batch.Write row : page) {
        byte[] value = row.value() != null ? row.value() : get(table, row.key());
        if (value != null && !visitor.row(row.key(), value)) {
          return;
        }
        next = Keys.successor(row.key());
      }
      if (page.size() < limit) {
        return;
      }
    }
  }

  /** Rows whose values are long come without them. */
  private List<Batch.Write> page(Table table, byte[] from, byte[] to, int limit) {
    String sql =
        ("SELECT k, CASE WHEN length(v) <= " + MAX_SCANNED_VALUE_BYTES + " THEN v END FROM ")
            + (nameOf(table) + " WHERE k >= ? AND k < ? ORDER BY k LIMIT " + limit);
    return use(
        database -> {
          List<Batch.Write> page = new ArrayList<>();
          try (Cursor rows = database.query(sql, from, to)) {
            while (rows.moveToNext()) {
              byte[] value = rows.isNull(1) ? null : rows.getBlob(1);
              page.add(new Batch.Write(table, rows.getBlob(0), value));
            }
          }
          return page;
        });
  }

  @Override
  public synchronized void write(Batch batch) {
    use(
        database -> {
          for (Batch.Write write : batch.writes()) {
            if (write.table() != Table.INDEX && isDisputed(database, write)) {
              rollback();
              throw new StoreException(KeyOrder.DAMAGED);
            }
            String table = nameOf(write.table());
            byte[] value = write.value();
            if (value == null) {
              database.write("DELETE FROM " + table + SqliteSchema.WHERE_KEY, write.key());
            } else {
              database.write("REPLACE INTO " + table + " VALUES (?, ?)", write.key(), value);
            }
          }
          return true;
        });
  }

  private static boolean isDisputed(Connection database, Batch.Write write) {
    try (Cursor row = database.query(SqliteSchema.disputedAtKey(write.table()), write.key())) {
      return row.moveToFirst();
    }
  }

  @Override
  public synchronized void sync() {
    use(
        database -> {
          try {
            database.commit();
          } catch (SQLiteFullException e) {
            throw e;
          } catch (SQLiteException e) {
            if (!database.commitOverFailedCommit()) {
              disconnect();
              throw new UnknownOutcomeException(file, e);
            }
            throw e;
          }
          return true;
        });
  }

  @Override
  public synchronized void rollback() {
    abandoned |= connection != null && connection.hasUncommitted();
  }

  @Override
  public synchronized void shrink() {
    sync();
    use(
        database -> {
          database.emptyLog(); // The zeros of deleted rows must reach the file before it is cut.
          long before = Long.MAX_VALUE;
          for (long free; (free = database.number("PRAGMA freelist_count")) < before; ) {
            database.number(SqliteSchema.SHRINK);
            before = free;
          }
          return database.emptyLog();
        });
  }

  @Override
  public synchronized boolean isInOrder(Table table) {
    return use(database -> database.number(SqliteSchema.countMisplaced(table)) == 0);
  }

  @Override
  public synchronized List<DisputedRow> disputed(Table table) {
    return table == Table.INDEX ? List.of() : use(database -> disputed(database, table));
  }

  private static List<DisputedRow> disputed(Connection database, Table table) {
    List<DisputedRow> found = new ArrayList<>();
    try (Cursor rows = database.query(SqliteSchema.disputed(table, false))) {
      while (rows.moveToNext()) {
        ByteArrayOutputStream value = new ByteArrayOutputStream();
        read(database, value, nameOf(table) + " WHERE rowid = " + rows.getLong(0));
        found.add(new DisputedRow(table, rows.getBlob(1), rows.getBlob(2), value.toByteArray()));
      }
    }
    return found;
  }

  @Override
  public synchronized void reindex(Table table) {
    use(
        database -> {
          SqliteSchema.reindex(table).forEach(database::write);
          return true;
        });
  }

  @Override
  public boolean hasRoom() {
    return room.hasRoom();
  }

  /** Keeps what was written, and releases the file. */
  @Override
  public synchronized void close() {
    try {
      if (connection != null && !abandoned) {
        sync();
      }
    } finally {
      closed = true;
      disconnect();
    }
  }

  private <T> T use(Function<Connection, T> work) {
    if (closed) {
      throw new StoreException("the store " + file + " has been closed; open it again");
    }
    try {
      if (abandoned) {
        disconnect();
      }
      if (connection == null) {
        connection = connect();
      }
      return work.apply(connection);
    } catch (SQLiteException e) {
      disconnect();
      throw new StoreException(trouble(e).explain(file, e.getMessage()), e);
    }
  }

  /**
   * Android writes a few pages whenever it opens a file. So a spare file holds that much room, and
   * gives it up if the disk is full.
   */
  private Connection connect() {
    File spare = new File(file + "-spare");
    Connection opened;
    try {
      opened = new Connection(file, fsync);
    } catch (SQLiteException e) {
      if (hasRoom() || !spare.delete()) {
        throw e;
      }
      return new Connection(file, fsync);
    }
    if (spare.length() < SPARE_BYTES && hasRoom()) {
      byte[] incompressible = new byte[SPARE_BYTES];
      new Random().nextBytes(incompressible);
      try {
        Files.write(spare.toPath(), incompressible);
      } catch (IOException e) {
        // The next opening tries again.
      }
    }
    return opened;
  }

  private void disconnect() {
    Connection open = connection;
    connection = null;
    abandoned = false;
    if (open != null) {
      open.close();
    }
  }

  private SqliteTrouble trouble(SQLiteException e) {
    if (e instanceof SQLiteDatabaseLockedException) {
      return SqliteTrouble.BUSY;
    } else if (e instanceof SQLiteFullException
        || (e instanceof SQLiteDiskIOException && !hasRoom())) {
      return SqliteTrouble.FULL;
    }
    return e instanceof SQLiteDatabaseCorruptException
        ? SqliteTrouble.DAMAGED
        : SqliteTrouble.OTHER;
  }
}
