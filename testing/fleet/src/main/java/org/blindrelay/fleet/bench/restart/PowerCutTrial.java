package org.blindrelay.fleet.bench.restart;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;

/**
 * Checks a server's engine, and the disk under it, across a real power cut. Each batch follows from
 * its number, so the checker needs only the last number that the writer said was synced.
 */
public final class PowerCutTrial {
  private static final String MARKER = "POWER-CUT-TRIAL";
  private static final byte[] LAST = {};
  private static final int ROWS_PER_BATCH = 4;

  /** Most bodies are deleted so many batches later, so that a cut may fall in a rewrite. */
  private static final int LIFETIME = 20_000;

  private static final int KEPT_ONE_IN = 50;
  private static final int BATCHES_PER_RELEASE = 30_000;

  private PowerCutTrial() {}

  /** Adds batches to the trial's store, up to this number, and reports each that it syncs. */
  public static void write(Path dir, long until, LongConsumer synced) {
    if (!Files.exists(dir.resolve(MARKER))) {
      if (Disk.tree(dir).size() > 1) {
        throw new BlindrelayException(dir + " is not empty; choose a new directory");
      }
      Disk.write(dir.resolve(MARKER), "");
    }
    try (RocksEngine engine = RocksEngine.open(dir)) {
      CompletableFuture<Void> release = CompletableFuture.runAsync(() -> {});
      try {
        SplittableRandom random = new SplittableRandom();
        for (long number = last(engine) + 1; number <= until; number++) {
          engine.write(batch(number));
          if (random.nextInt(20) == 0 || number == until) {
            engine.sync();
            synced.accept(number);
          }
          if (number % BATCHES_PER_RELEASE == 0) {
            release.join();
            release = CompletableFuture.runAsync(engine::releaseRoom);
          }
        }
      } finally {
        release.join();
      }
    }
  }

  /** Returns how many batches there are. Throws unless they are whole, and include those synced. */
  public static long check(Path dir, long synced) {
    if (!Files.exists(dir.resolve(MARKER))) {
      throw new BlindrelayException(dir + " holds no trial; run 'bench power-cut write' first");
    }
    try (RocksEngine engine = RocksEngine.open(dir)) {
      long last = last(engine);
      if (last < synced || engine.lostRows() > 0) {
        throw new BlindrelayException(
            "the disk went back: it has %d batches of %d, and lost at least %d fsynced rows"
                .formatted(last, synced, engine.lostRows()));
      }
      for (long number = 1; number <= last + 1; number++) {
        boolean deleted = number % KEPT_ONE_IN != 0 && number + LIFETIME <= last;
        byte[] body = number > last || deleted ? null : body(number);
        expect(engine.get(BODIES, key(number, 0)), body, number);
        for (int row = 0; row < ROWS_PER_BATCH; row++) {
          expect(engine.get(INDEX, key(number, row)), number > last ? null : LAST, number);
        }
      }
      return last;
    }
  }

  private static void expect(byte @Nullable [] found, byte @Nullable [] written, long number) {
    if (!Arrays.equals(found, written)) {
      throw new BlindrelayException("batch " + number + " is not as it was written");
    }
  }

  private static long last(Engine engine) {
    byte[] row = engine.get(INDEX, LAST);
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  private static Batch batch(long number) {
    Batch batch = new Batch().put(BODIES, key(number, 0), body(number));
    for (int row = 0; row < ROWS_PER_BATCH; row++) {
      batch.put(INDEX, key(number, row), LAST);
    }
    if (number > LIFETIME && number % KEPT_ONE_IN != 0) {
      batch.delete(BODIES, key(number - LIFETIME, 0));
    }
    return batch.put(INDEX, LAST, key(number, 0));
  }

  private static byte[] key(long number, int row) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(number).put((byte) row).array();
  }

  /** Mostly the size of a bundle, and now and then that of a photo's part. */
  private static byte[] body(long number) {
    SplittableRandom random = new SplittableRandom(number);
    byte[] body = new byte[random.nextInt(random.nextInt(25) == 0 ? 200_000 : 3000)];
    random.nextBytes(body);
    return body;
  }
}
