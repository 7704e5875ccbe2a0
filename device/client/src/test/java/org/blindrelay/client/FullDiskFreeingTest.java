package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk has room only for small commits, and the view of all spaces is larger. */
class FullDiskFreeingTest {
  private static final int REPORTS = 400;
  private static final int MAX_ROWS_PER_COMMIT = 200;

  private boolean isFull;
  private int commitsLeft = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpaceIsFreedAndTheViewStaysRight(boolean isCutShort, @TempDir Path dir) {
    DeviceOptions options = DeviceOptions.defaults().withoutFsync().withPlatform(new Cramped());
    try (Device office =
        Internals.createOrganization(
            dir.resolve("office"), Unlock.key(new byte[32]), "o", options)) {
      Space small = office.createSpace("small");
      Space large = office.createSpace("large");
      for (int i = 0; i < REPORTS; i++) {
        large.document("report" + i).put("{\"n\": 1}");
      }
      office.core().seal();
      office.core().run(() -> office.core().outbox().erase(small.id()));
      office.core().run(() -> office.core().outbox().saved().vouchForAll(small.id()));
      assertThat(count(office)).isEqualTo(REPORTS);
      large.document("report1").put("{}"); // Its commit takes the view along.
      isFull = true;

      if (isCutShort) {
        commitsLeft = 6;
        assertThatThrownBy(small::freeStorage).hasMessageContaining("full");
      } else {
        small.freeStorage();
      }

      isFull = false;
      large.document("report0").put("{\"n\": 2}");
      assertThat(count(office)).isEqualTo(REPORTS);
    }
  }

  private static long count(Device office) {
    return office.allSpaces().query(Query.all().limit(2 * REPORTS)).rows().size();
  }

  private final class Cramped implements Platform {
    @Override
    public Engine openStore(Path file, boolean fsync) {
      return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
        private int rows;

        @Override
        public boolean hasRoom() {
          return !isFull;
        }

        @Override
        public void write(Batch batch) {
          rows += isFull ? batch.writes().size() : 0;
          super.write(batch);
        }

        @Override
        public void sync() {
          boolean fails = isFull && (rows > MAX_ROWS_PER_COMMIT || commitsLeft-- <= 0);
          rows = 0;
          if (fails) {
            rollback();
            throw new StoreException("the disk is full");
          }
          super.sync();
        }
      };
    }

    @Override
    public long elapsedMillis() {
      return 0;
    }
  }
}
