package org.blindrelay.store;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.store.Engine.Table;
import org.jspecify.annotations.Nullable;

/** Writes that take effect together, in order. */
public final class Batch {
  /** One write. A null value deletes the row. */
  @SuppressWarnings("ArrayRecordComponent") // Passed to an engine and never compared.
  public record Write(Table table, byte[] key, byte @Nullable [] value) {
    /** About what it adds to a log. Never zero. */
    public int bytes() {
      return 1 + key.length + (value == null ? 0 : value.length);
    }
  }

  private final List<Write> writes = new ArrayList<>();
  private boolean recomputable;

  /** A batch whose loss costs only time, so that no reply needs to wait for its fsync. */
  public static Batch recomputable() {
    Batch batch = new Batch();
    batch.recomputable = true;
    return batch;
  }

  public Batch put(Table table, byte[] key, byte[] value) {
    writes.add(new Write(table, key, value));
    return this;
  }

  public Batch delete(Table table, byte[] key) {
    writes.add(new Write(table, key, null));
    return this;
  }

  /** Deletes the rows that the engine now has under a prefix. */
  public void deleteAll(Engine engine, Table table, byte[] prefix) {
    engine.scanKeys(
        table, prefix, Keys.after(prefix), key -> writes.add(new Write(table, key, null)));
  }

  public List<Write> writes() {
    return writes;
  }

  public boolean isRecomputable() {
    return recomputable;
  }
}
