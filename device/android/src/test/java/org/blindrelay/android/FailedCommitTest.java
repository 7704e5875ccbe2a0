package org.blindrelay.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.INDEX;

import android.database.sqlite.SQLiteDatabase;
import android.database.sqlite.SQLiteDiskIOException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.UnknownOutcomeException;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.util.ReflectionHelpers.ClassParameter;

/** An fsync that fails leaves its commit's frames in the log, until another commit covers them. */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = 26, manifest = Config.NONE, shadows = FailedCommitTest.FailingDatabase.class)
@ConscryptMode(ConscryptMode.Mode.OFF)
public class FailedCommitTest {
  private static final byte[] KEPT = {1};
  private static final byte[] REFUSED = {2};

  /** How far the log has grown with each statement since the failure. */
  private static final List<Long> LOG_GROWTH = new ArrayList<>();

  private static int commitsToFail;
  private static boolean hasFailed;

  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  private Engine engine;

  /** Fails a commit as SQLite does, which first rolls back by itself. */
  @Implements(SQLiteDatabase.class)
  public static class FailingDatabase {
    @RealObject private SQLiteDatabase real;

    @Implementation
    protected void execSQL(String sql) {
      if (commitsToFail > 0 && (hasFailed || sql.startsWith("RELEASE"))) {
        commitsToFail--;
        if (!hasFailed) {
          reallyRun(";ROLLBACK"); // Android takes a plain one for the end of its own transaction.
        }
        hasFailed = true;
        throw new SQLiteDiskIOException("disk I/O error");
      }
      long before = logBytes();
      reallyRun(sql);
      if (hasFailed) {
        LOG_GROWTH.add(logBytes() - before);
      }
    }

    private long logBytes() {
      return new File(real.getPath() + "-wal").length();
    }

    private void reallyRun(String sql) {
      Shadow.directlyOn(
          real, SQLiteDatabase.class, "execSQL", ClassParameter.from(String.class, sql));
    }
  }

  @Before
  public void writeTwoRowsAndSyncOne() throws IOException {
    Path file = folder.newFolder().toPath().resolve("store.db");
    engine = new AndroidPlatform().openStore(file, true);
    engine.write(new Batch().put(INDEX, KEPT, KEPT));
    engine.sync();
    engine.write(new Batch().put(INDEX, REFUSED, REFUSED));
  }

  @After
  public void mend() {
    commitsToFail = 0;
    engine.close();
    hasFailed = false;
    LOG_GROWTH.clear();
  }

  @Test
  public void aRefusedCommitIsWrittenOverBeforeTheCallerHearsOfIt() {
    commitsToFail = 1;
    assertThatThrownBy(engine::sync).isExactlyInstanceOf(StoreException.class);

    assertThat(LOG_GROWTH).anyMatch(bytes -> bytes > 0);
    assertThat(engine.get(INDEX, KEPT)).isNotNull();
    assertThat(engine.get(INDEX, REFUSED)).isNull();
  }

  @Test
  public void oneThatCannotBeTakenBackSaysSo() {
    commitsToFail = 2;
    assertThatThrownBy(engine::sync).isInstanceOf(UnknownOutcomeException.class);
  }
}
