package org.blindrelay.store.sqlite;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumMap;
import java.util.Map;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * An engine in one SQLite file, which it locks until it is closed or its process ends.
 *
 * <p>All writes since the last {@link #sync} form one transaction, so a crash or any failure drops
 * all of them and nothing else. After a failure the engine is usable again.
 */
public final class SqliteEngine implements Engine {
  private static final long RESERVE_BYTES = 32L << 20;

  private final Path file;
  private final Connection connection;
  private final DiskRoom room;
  private final Map<Table, TableStatements> statements = new EnumMap<>(Table.class);
  private boolean dirty;
  private boolean claimed;
  private boolean closed;

  private SqliteEngine(Path file, Connection connection) {
    this.file = file;
    this.connection = connection;
    this.room = new DiskRoom(file.toFile(), RESERVE_BYTES);
  }

  /** Does the slow part of a process's first {@link #open} ahead of it. */
  public static void preload() throws SQLException {
    SqliteFile.loadDriver();
  }

  /**
   * Opens the file, or creates it in a folder that exists.
   *
   * @param fsync false only for data that a power cut may destroy
   */
  public static SqliteEngine open(Path file, boolean fsync) {
    Path absolute = file.toAbsolutePath();
    try {
      return new SqliteEngine(absolute, SqliteFile.connect(absolute, fsync));
    } catch (SQLException e) {
      throw new StoreException(SqliteFile.explain(absolute, e), e);
    }
  }

  @Override
  public synchronized byte @Nullable [] get(Table table, byte[] key) {
    try {
      PreparedStatement select = statements(table).get();
      select.setBytes(1, key);
      try (ResultSet row = select.executeQuery()) {
        return row.next() ? row.getBytes(1) : null;
      }
    } catch (SQLException e) {
      // SQLite refuses to commit a transaction that has met damage, so unsynced writes go with it.
      boolean onlyThisRow = !dirty && SqliteFile.is(e, SQLiteErrorCode.SQLITE_CORRUPT);
      StoreException failure = failed(e);
      throw onlyThisRow ? new DamagedException(SqliteFile.explain(file, e), e) : failure;
    }
  }

  @Override
  public synchronized void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    try {
      TableStatements owner = statements(table);
      PreparedStatement select = owner.borrowScan();
      select.setBytes(1, from);
      select.setBytes(2, to);
      try (ResultSet rows = select.executeQuery()) {
        boolean more = true;
        while (more && rows.next()) {
          more = visitor.row(rows.getBytes(1), rows.getBytes(2));
        }
      } finally {
        owner.giveBackScan(select);
      }
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public synchronized void write(Batch batch) {
    try {
      if (!claimed && !batch.writes().isEmpty()) {
        SqliteFile.claim(connection);
        claimed = true;
      }
      for (Batch.Write write : batch.writes()) {
        TableStatements table = statements(write.table());
        byte[] value = write.value();
        PreparedStatement update = value == null ? table.delete() : table.put();
        update.setBytes(1, write.key());
        if (value != null) {
          update.setBytes(2, value);
        }
        dirty = true;
        update.executeUpdate();
      }
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public synchronized void sync() {
    if (dirty) {
      try {
        connection.commit();
        dirty = false;
      } catch (SQLException e) {
        throw failed(e);
      }
    }
  }

  @Override
  public synchronized void shrink() {
    sync();
    try {
      SqliteFile.shrink(connection, file.toFile().getUsableSpace());
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean hasRoom() {
    return room.hasRoom();
  }

  /** Keeps what was written, and releases the file. */
  @Override
  public synchronized void close() {
    try (connection) {
      sync();
    } catch (SQLException e) {
      throw new StoreException(SqliteFile.explain(file, e), e);
    } finally {
      closed = true;
    }
  }

  /** Makes writes fail as on a full disk once the file has this many pages. For tests. */
  synchronized void limitPages(int pages) throws SQLException {
    execute("PRAGMA max_page_count = " + pages);
  }

  private TableStatements statements(Table table) {
    if (closed) {
      throw new StoreException("the store " + file + " has been closed; open it again");
    }
    return statements.computeIfAbsent(table, unused -> new TableStatements(connection, table));
  }

  /** Starts afresh. SQLite may or may not have rolled back, and the driver may drop statements. */
  private StoreException failed(SQLException cause) {
    dirty = false;
    claimed = false;
    statements.values().forEach(table -> table.close(cause));
    statements.clear();
    for (String step : new String[] {"ROLLBACK", "BEGIN"}) {
      try {
        execute(step);
      } catch (SQLException e) {
        cause.addSuppressed(e);
      }
    }
    return new StoreException(SqliteFile.explain(file, cause), cause);
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
