package org.blindrelay.store.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.UnknownOutcomeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** An fsync that fails leaves its commit's frames in the log. */
class FailedCommitTest {
  private static final byte[] KEPT = {1};
  private static final byte[] REFUSED = {2};

  @TempDir Path dir;
  private int commitsToFail;
  private int copies;

  private Engine openWithOneRow() throws SQLException {
    Connection real = SqliteFile.connect(dir.resolve("store"), false);
    Object failing =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("commit") && commitsToFail-- > 0) {
                leaveFramesOfTheRefusedRow();
                throw new SQLiteException("disk I/O error", SQLiteErrorCode.SQLITE_IOERR_FSYNC);
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    Engine engine = new SqliteEngine(dir.resolve("store"), (Connection) failing, true);
    engine.write(new Batch().put(INDEX, KEPT, KEPT));
    engine.sync();
    return engine;
  }

  /** Takes them from a copy of the store, in which the commit succeeds. */
  private void leaveFramesOfTheRefusedRow() throws IOException, SQLException {
    Path twin = killed();
    try (Connection other = DriverManager.getConnection("jdbc:sqlite:" + twin);
        Statement sql = other.createStatement()) {
      sql.executeUpdate("REPLACE INTO indexes VALUES (x'02', x'02')");
      Files.write(dir.resolve("store-wal"), Files.readAllBytes(Path.of(twin + "-wal")));
    }
  }

  private Path killed() throws IOException {
    Path copy = Files.copy(dir.resolve("store"), dir.resolve("copy" + ++copies));
    Files.copy(dir.resolve("store-wal"), Path.of(copy + "-wal"));
    return copy;
  }

  private void assertARestartHasOnlyTheKeptRow() throws IOException {
    try (Engine restarted = SqliteEngine.open(killed(), false)) {
      assertThat(restarted.get(INDEX, KEPT)).isNotNull();
      assertThat(restarted.get(INDEX, REFUSED)).isNull();
    }
  }

  @Test
  void aRefusedCommitDoesNotComeBackAfterAKill() throws IOException, SQLException {
    try (Engine engine = openWithOneRow()) {
      engine.write(new Batch().put(INDEX, REFUSED, REFUSED));
      commitsToFail = 1;
      assertThatThrownBy(engine::sync).isExactlyInstanceOf(StoreException.class);
      assertThat(engine.get(INDEX, REFUSED)).isNull();
      assertARestartHasOnlyTheKeptRow();
    }
  }

  @Test
  void oneThatCannotBeTakenBackSaysSoUntilAnotherSucceeds() throws IOException, SQLException {
    try (Engine engine = openWithOneRow()) {
      engine.write(new Batch().put(INDEX, REFUSED, REFUSED));
      commitsToFail = 2;
      assertThatThrownBy(engine::sync).isInstanceOf(UnknownOutcomeException.class);
      engine.write(new Batch().put(INDEX, new byte[] {3}, KEPT));
      engine.sync();
      assertARestartHasOnlyTheKeptRow();
    }
  }
}
