package org.blindrelay.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.store.Engine.Table;

/** Deletes any number of rows in bounded memory. */
public final class Deletion {
  private static final int PAGE_KEYS = 4096;

  /** At most 4 MiB. */
  private static final int PAGE_BODIES = 16;

  private static final int STEP_KEYS = 32;

  private Deletion() {}

  /** Deletes all rows under a prefix. */
  public static void inPages(Engine engine, Table table, byte[] prefix) {
    inPages(engine, table, prefix, key -> true, () -> {});
  }

  /**
   * Deletes rows that need not go together. That overwrites them, so on a disk that is short of
   * room it commits as it goes.
   */
  public static void inSteps(Engine engine, Table table, byte[] prefix) {
    inPages(engine, table, prefix, STEP_KEYS, key -> true, () -> makeRoom(engine));
  }

  static void makeRoom(Engine engine) {
    if (!engine.hasRoom()) {
      engine.sync();
    }
  }

  /** Deletes some of them, and runs {@code afterPage} after each write. */
  static void inPages(
      Engine engine, Table table, byte[] prefix, Predicate<byte[]> goes, Runnable afterPage) {
    inPages(
        engine, table, prefix, table == Table.BODIES ? PAGE_BODIES : PAGE_KEYS, goes, afterPage);
  }

  private static void inPages(
      Engine engine,
      Table table,
      byte[] prefix,
      int most,
      Predicate<byte[]> goes,
      Runnable afterPage) {
    List<byte[]> keys = new ArrayList<>();
    byte[] from = prefix;
    do {
      keys.clear();
      engine.scanKeys(table, from, Keys.after(prefix), key -> keys.add(key) && keys.size() < most);
      Batch batch = new Batch();
      for (byte[] key : keys) {
        if (goes.test(key)) {
          batch.delete(table, key);
        }
        from = Keys.successor(key);
      }
      if (!batch.writes().isEmpty()) {
        engine.write(batch);
        afterPage.run();
      }
    } while (keys.size() == most);
  }
}
