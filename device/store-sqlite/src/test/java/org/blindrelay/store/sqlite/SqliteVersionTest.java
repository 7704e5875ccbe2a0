package org.blindrelay.store.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteVersionTest {
  private static final byte[] KEY = {1};

  @TempDir Path dir;

  private SqliteEngine open() {
    return SqliteEngine.open(dir.resolve("store.db"), false);
  }

  private int versionAfter(String statement) throws SQLException {
    try (Connection plain = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("store.db"));
        Statement sql = plain.createStatement()) {
      sql.execute(statement);
      return sql.executeQuery("PRAGMA user_version").getInt(1);
    }
  }

  /** Builds that know version 3 at most write rows without their mirrors. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void aWrittenFileIsTooNewForABuildWithoutMirrors(int versionBefore) throws SQLException {
    if (versionBefore > 0) {
      open().close();
      versionAfter("PRAGMA user_version = " + versionBefore);
    }
    try (SqliteEngine engine = open()) {
      engine.write(new Batch().put(BODIES, KEY, KEY));
    }
    assertThat(versionAfter("SELECT 1")).isGreaterThan(3);
  }

  @Test
  void anOlderFileIsReadAsItIsAndTakesThisVersionWithItsFirstWrite() throws SQLException {
    try (SqliteEngine engine = open()) {
      engine.write(new Batch().put(BODIES, KEY, KEY));
    }
    versionAfter("PRAGMA user_version = 1");
    try (SqliteEngine engine = open()) {
      assertThat(engine.get(BODIES, KEY)).isEqualTo(KEY);
    }
    assertThat(versionAfter("SELECT 1")).isOne();
    try (SqliteEngine engine = open()) {
      engine.write(new Batch().delete(BODIES, KEY));
    }
    assertThat(versionAfter("SELECT 1")).isEqualTo(SqliteSchema.VERSION);

    versionAfter("PRAGMA user_version = " + (SqliteSchema.VERSION + 1));
    assertThatThrownBy(this::open).hasMessageContaining("newer version");
  }
}
