package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

@Timeout(60)
class CompactionsTest {
  private RocksIndex index;
  private Compactions compactions;
  private long written;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    RocksIndex.loadLibrary();
    index = new RocksIndex(dir, true);
    compactions = new Compactions(index, () -> written);
  }

  @AfterEach
  void close() {
    compactions.close();
    index.close();
  }

  @Test
  void theyWaitForALullAndThenForTheNext() throws Exception {
    for (int storm = 0; storm < 2; storm++) {
      rush(8);
      for (int second = 1; second < Compactions.LULL_SECONDS; second++) {
        compactions.everySecond();
      }
      assertThat(index.flushedTables()).isEqualTo(8);

      compactions.everySecond();
      awaitCompacted();
    }
  }

  @Test
  void aRushThatGoesOnCannotPileUpTables() throws Exception {
    for (int round = 0; round < 2; round++) {
      rush(Compactions.MAX_WAITING_TABLES - 1);
      assertThat(index.flushedTables()).isEqualTo(Compactions.MAX_WAITING_TABLES - 1);

      rush(1);
      awaitCompacted();
    }
  }

  /** Flushes one table a second, each over the same keys. */
  private void rush(int seconds) throws RocksDBException {
    for (int second = 0; second < seconds; second++) {
      IndexBatch batch = new IndexBatch(1);
      batch.add(index.id(Family.INDEX), new byte[1], new byte[1]);
      index.write(batch.finish(index.id(Family.POSITION)));
      index.flush();
      written += Compactions.RUSH_BYTES_PER_SECOND;
      compactions.everySecond();
    }
  }

  private void awaitCompacted() throws RocksDBException, InterruptedException {
    while (index.needsCompaction()) {
      Thread.sleep(5);
    }
    assertThat(index.flushedTables()).isZero();
  }
}
