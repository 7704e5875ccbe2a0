package org.blindrelay.store.sqlite;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.DisputedRow;
import org.blindrelay.store.Engine;
import org.blindrelay.store.KeyOrder;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.UnknownOutcomeException;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * An engine in one SQLite file, which it locks until it is closed or its process ends.
 *
 * <p>All writes since the last {@link #sync} form one transaction, so a crash or any failure drops
 * all of them and nothing else. After a failure the engine is usable again.
 */
public final class SqliteEngine implements Engine {

  private final Path file;
  private final Connection connection;
  private final DiskRoom room;
  private final LogStamps stamps;
  private final Map<Table, TableStatements> statements = new EnumMap<>(Table.class);
  private boolean dirty;
  private boolean claimed;
  private boolean closed;

  /** Whether the open transaction is given up, and must be rolled back before anything else. */
  private boolean abandoned;

  private long rollbacks;

  /** Whether the log may end in a commit that failed, which the next opening would recover. */
  private boolean logInDoubt;

  SqliteEngine(Path file, Connection connection, boolean fsync) {
    this.file = file;
    this.connection = connection;
    this.stamps = new LogStamps(file, fsync);
    this.room = SqliteSchema.room(file);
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
      return new SqliteEngine(absolute, SqliteFile.connect(absolute, fsync), fsync);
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
      // It reports a failed read in the same way, and only a body's copy outlives being called bad.
      boolean onlyThisRow =
          table == Table.BODIES && !dirty && SqliteFile.is(e, SQLiteErrorCode.SQLITE_CORRUPT);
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
        long before = rollbacks;
        boolean more = true;
        while (more && rows.next()) {
          more = visitor.row(rows.getBytes(1), rows.getBytes(2));
          if (more && rollbacks != before) {
            throw new SQLException("a read failed in mid-scan");
          }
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
      if (!dirty && !batch.writes().isEmpty()) {
        begin();
      }
      for (Batch.Write write : batch.writes()) {
        TableStatements table = statements(write.table());
        if (write.table() != Table.INDEX && table.isDisputed(write.key())) {
          rollback();
          throw new StoreException(KeyOrder.DAMAGED);
        }
        byte[] value = write.value();
        PreparedStatement update = value == null ? table.delete() : table.put();
        update.setBytes(1, write.key());
        if (value != null) {
          update.setBytes(2, value);
        }
        update.executeUpdate();
      }
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  private void begin() throws SQLException {
    resume();
    if (!claimed) {
      SqliteFile.nameIfNameless(connection);
    }
    dirty = true;
    if (!claimed) {
      SqliteFile.claim(connection);
      claimed = true;
    }
    if (stamps.isDue()) {
      SqliteFile.stamp(connection);
    }
  }

  private void commit() throws SQLException {
    connection.commit();
    dirty = false;
    logInDoubt = false;
    stamps.committed();
  }

  @Override
  public synchronized void sync() {
    if (dirty) {
      try {
        commit();
      } catch (SQLException e) {
        StoreException failure = failed(e);
        // A commit's frames are all in the log before its fsync, and a rollback leaves them there.
        logInDoubt |= SqliteFile.followsLastWrite(e);
        throw settleLog() ? failure : new UnknownOutcomeException(file, e);
      }
    }
  }

  /** Commits over the frames of a commit that failed, if any, and returns whether none is left. */
  private boolean settleLog() {
    if (logInDoubt) {
      try {
        stamps.forget();
        begin();
        commit();
      } catch (SQLException e) {
        rollback();
      }
    }
    return !logInDoubt;
  }

  @Override
  public synchronized void rollback() {
    abandoned = true;
    dirty = false;
    claimed = false;
    rollbacks++;
  }

  @Override
  public synchronized void shrink() {
    sync();
    try {
      resume();
      stamps.forget();
      SqliteFile.shrink(connection, file.toFile().getUsableSpace());
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public synchronized boolean isInOrder(Table table) {
    try {
      resume();
      try (Statement sql = connection.createStatement();
          ResultSet misplaced = sql.executeQuery(SqliteSchema.countMisplaced(table))) {
        return misplaced.getLong(1) == 0;
      }
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public synchronized List<DisputedRow> disputed(Table table) {
    List<DisputedRow> found = new ArrayList<>();
    if (table == Table.INDEX) {
      return found;
    }
    try {
      resume();
      try (Statement sql = connection.createStatement();
          ResultSet rows = sql.executeQuery(SqliteSchema.disputed(table, true))) {
        while (rows.next()) {
          found.add(new DisputedRow(table, rows.getBytes(2), rows.getBytes(3), rows.getBytes(4)));
        }
      }
      return found;
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  @Override
  public synchronized void reindex(Table table) {
    try {
      if (!dirty) {
        begin();
      }
      for (String statement : SqliteSchema.reindex(table)) {
        execute(statement);
      }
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
      settleLog();
    } catch (SQLException e) {
      throw new StoreException(SqliteFile.explain(file, e), e);
    } finally {
      closed = true;
      stamps.closed();
    }
  }

  /** Makes writes fail as on a full disk once the file has this many pages. For tests. */
  synchronized void limitPages(int pages) throws SQLException {
    resume();
    execute("PRAGMA max_page_count = " + pages);
  }

  private TableStatements statements(Table table) throws SQLException {
    resume();
    return statements.computeIfAbsent(table, unused -> new TableStatements(connection, table));
  }

  private StoreException failed(SQLException cause) {
    rollback();
    return new StoreException(SqliteFile.explain(file, cause), cause);
  }

  /** Starts afresh after a rollback. The driver may have dropped statements. */
  private void resume() throws SQLException {
    if (closed) {
      throw new StoreException("the store " + file + " has been closed; open it again");
    }
    if (abandoned) {
      statements.values().forEach(TableStatements::close);
      statements.clear();
      try {
        execute("ROLLBACK");
      } catch (SQLException e) {
        // SQLite may have rolled back by itself. If it has not, the next statement fails.
      }
      execute("BEGIN");
      abandoned = false;
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
