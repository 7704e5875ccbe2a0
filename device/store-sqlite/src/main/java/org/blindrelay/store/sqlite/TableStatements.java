package org.blindrelay.store.sqlite;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.blindrelay.store.Engine.Table;
import org.jspecify.annotations.Nullable;

/** One table's statements, each prepared when first needed. */
final class TableStatements {
  private final Connection connection;
  private final Table table;
  private final String name;
  private final List<PreparedStatement> all = new ArrayList<>();

  /** A visitor may scan again, so each scan in progress needs its own statement. */
  private final Deque<PreparedStatement> idleScans = new ArrayDeque<>();

  private @Nullable PreparedStatement get;
  private @Nullable PreparedStatement put;
  private @Nullable PreparedStatement delete;
  private @Nullable PreparedStatement disputed;

  TableStatements(Connection connection, Table table) {
    this.connection = connection;
    this.table = table;
    this.name = SqliteSchema.nameOf(table);
  }

  PreparedStatement get() throws SQLException {
    if (get == null) {
      get = prepare("SELECT v FROM " + name + SqliteSchema.WHERE_KEY);
    }
    return get;
  }

  PreparedStatement put() throws SQLException {
    if (put == null) {
      put =
          prepare(
              "INSERT INTO " + name + " VALUES (?, ?) ON CONFLICT DO UPDATE SET v = excluded.v");
    }
    return put;
  }

  PreparedStatement delete() throws SQLException {
    if (delete == null) {
      delete = prepare("DELETE FROM " + name + SqliteSchema.WHERE_KEY);
    }
    return delete;
  }

  boolean isDisputed(byte[] key) throws SQLException {
    if (disputed == null) {
      disputed = prepare(SqliteSchema.disputedAtKey(table));
    }
    disputed.setBytes(1, key);
    try (ResultSet row = disputed.executeQuery()) {
      return row.next();
    }
  }

  PreparedStatement borrowScan() throws SQLException {
    return idleScans.isEmpty()
        ? prepare("SELECT k, v FROM " + name + " WHERE k >= ? AND k < ? ORDER BY k")
        : idleScans.pop();
  }

  void giveBackScan(PreparedStatement scan) {
    idleScans.push(scan);
  }

  /** Closes every statement after a failure. */
  void close() {
    for (PreparedStatement statement : all) {
      try {
        statement.close();
      } catch (SQLException e) {
        // It is closed all the same, and only repeats how its last run failed.
      }
    }
  }

  private PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    all.add(statement);
    return statement;
  }
}
