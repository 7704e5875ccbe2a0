package org.blindrelay.store.sqlite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteCommitListener;
import org.sqlite.SQLiteConnection;

class SqliteShrinkTest {
  private static final byte[] GONE = {1};
  private static final byte[] KEPT = {2};

  @Test
  void deletedRowsAreOverwrittenBeforeTheirPagesAreCutOff(@TempDir Path dir) throws SQLException {
    Path file = dir.resolve("store.db");
    byte[] secret = "secret".repeat(20_000).getBytes(ISO_8859_1);
    try (SqliteEngine engine = SqliteEngine.open(file, false)) {
      engine.write(new Batch().put(BODIES, GONE, secret));
    }
    SQLiteConnection connection = (SQLiteConnection) SqliteFile.connect(file, false);
    List<Boolean> inFileAtEachCommit = new ArrayList<>();
    try (SqliteEngine engine = new SqliteEngine(file, connection, true)) {
      engine.write(new Batch().delete(BODIES, GONE));
      engine.sync();
      connection.addCommitListener(
          new SQLiteCommitListener() {
            @Override
            public void onCommit() {
              inFileAtEachCommit.add(contentOf(file.toFile(), ISO_8859_1).contains("secret"));
            }

            @Override
            public void onRollback() {}
          });
      engine.shrink();
    }
    assertThat(inFileAtEachCommit).containsOnly(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INCREMENTAL", "NONE"})
  void deletedRowsGiveTheirRoomBackInOlderFilesToo(String vacuum, @TempDir Path dir)
      throws IOException, SQLException {
    Path file = dir.resolve("store.db");
    SqliteEngine.open(file, false).close();
    try (Connection plain = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement sql = plain.createStatement()) {
      sql.executeUpdate("PRAGMA auto_vacuum = " + vacuum + "; VACUUM");
    }
    try (SqliteEngine engine = SqliteEngine.open(file, false)) {
      engine.write(new Batch().put(BODIES, GONE, new byte[20 << 20]).put(BODIES, KEPT, KEPT));
      engine.sync();
      engine.write(new Batch().delete(BODIES, GONE));
      engine.shrink();
      assertThat(Files.size(file) + Files.size(dir.resolve("store.db-wal"))).isLessThan(1 << 20);
      assertThat(engine.get(BODIES, KEPT)).isEqualTo(KEPT);
      engine.write(new Batch().delete(BODIES, KEPT));
    }
  }
}
