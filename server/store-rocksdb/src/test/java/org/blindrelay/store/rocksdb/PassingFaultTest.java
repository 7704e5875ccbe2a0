package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.rocksdb.Numbered.batch;
import static org.blindrelay.store.rocksdb.Numbered.body;
import static org.blindrelay.store.rocksdb.Numbered.key;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.store.Batch;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each read, write and fsync of a store's life fails in turn, and the disk is sound again at once.
 * The caller carries on regardless. Whatever a sync covered must be there afterwards.
 */
@Tag("slow")
class PassingFaultTest {
  @TempDir Path dir;
  private final Set<Integer> synced = new TreeSet<>();
  private final Set<Integer> written = new HashSet<>();

  /** A read ahead that fails is followed by a plain one, so it takes two to fail a range. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1"})
  void nothingThatWasSyncedIsLost(boolean byError, int failingCalls) {
    for (int call = 0; ; call++) {
      Path store = dir.resolve("store" + call);
      FaultyDisk disk = new FaultyDisk();
      disk.firstFailingCall = call;
      disk.failingCalls = failingCalls;
      disk.failsByError = byError;
      synced.clear();
      live(disk, store, 0);
      live(disk, store, 4);
      try (RocksEngine engine = RocksEngine.open(store)) {
        for (int number : synced) {
          assertThat(engine.get(BODIES, key(number)))
              .as("body %d after call %d failed", number, call)
              .isEqualTo(body(number));
        }
      }
      if (disk.calls <= call) {
        assertThat(synced).containsExactly(2, 3, 5, 6, 7);
        return;
      }
    }
  }

  /** Writes, packs, and leaves a batch for the next opening to replay. */
  private void live(FaultyDisk disk, Path store, int first) {
    written.clear();
    attempt(
        () -> {
          try (RocksEngine engine = disk.engine(store, 1 << 20)) {
            attempt(() -> engine.write(batch(first)));
            save(engine, first + 1);
            save(engine, first + 2);
            attempt(() -> engine.write(new Batch().delete(BODIES, key(first))));
            if (first > 0) {
              synced.remove(1); // So that a packed segment is packed again.
              attempt(() -> engine.write(new Batch().delete(BODIES, key(1))));
            }
            attempt(engine::sync);
            attempt(engine::releaseRoom);
            save(engine, first + 3);
          }
        });
  }

  private void save(RocksEngine engine, int number) {
    attempt(
        () -> {
          engine.write(batch(number));
          written.add(number);
        });
    attempt(
        () -> {
          engine.sync();
          synced.addAll(written);
        });
  }

  private static void attempt(Runnable call) {
    try {
      call.run();
    } catch (StoreException | OutOfMemoryError e) {
      // The caller has been told, and takes nothing for granted.
    }
  }
}
