package org.blindrelay.client.storage;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Skips a sync when nothing that must be durable was written since the last. After a failure it
 * takes and syncs nothing until it is rolled back, so no caller that carries on can keep a half.
 */
public final class LazySyncEngine extends ForwardingEngine {
  /** Run after each sync that was not skipped. Thread-safe. */
  public final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** Run at each write, durable or not. Thread-safe. */
  public final List<Consumer<Batch>> writeObservers = new CopyOnWriteArrayList<>();

  private long unsyncedBytes;
  private long durableWrites;
  private @Nullable Throwable failure;

  public LazySyncEngine(Engine engine) {
    super(engine);
  }

  /** The size of the rows that must become durable. */
  public long unsyncedBytes() {
    return unsyncedBytes;
  }

  /** Rises with each write that must become durable. */
  long durableWrites() {
    return durableWrites;
  }

  /** Gives up what is unsynced. */
  void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
  }

  boolean hasFailed() {
    return failure != null;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      return super.get(table, key);
    } catch (StoreException | Error e) {
      readFailed(e);
      throw e;
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    read(() -> super.scan(table, from, to, visitor));
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    read(() -> super.scanKeys(table, from, to, visitor));
  }

  private void read(Runnable call) {
    try {
      call.run();
    } catch (StoreException | Error e) {
      readFailed(e);
      throw e;
    }
  }

  private void readFailed(Throwable cause) {
    if (!(cause instanceof DamagedException)) {
      fail(cause);
    }
  }

  @Override
  public void write(Batch batch) {
    assert isDeclared(batch) : "every private row is declared in PrivateRow";
    change(
        () -> {
          if (!batch.isRecomputable() && !batch.writes().isEmpty()) {
            durableWrites++;
            batch.writes().forEach(row -> unsyncedBytes += row.bytes());
          }
          writeObservers.forEach(observer -> observer.accept(batch));
          super.write(batch);
        });
  }

  /** A salvage may delete a damaged key that is of no kind. */
  private static boolean isDeclared(Batch batch) {
    return batch.writes().stream()
        .allMatch(
            row ->
                row.table() != Table.PRIVATE
                    || row.value() == null
                    || PrivateRow.of(row.key()) != null);
  }

  @Override
  public void sync() {
    requireSound();
    if (unsyncedBytes > 0) {
      change(super::sync);
      unsyncedBytes = 0;
      try {
        listeners.forEach(Runnable::run);
      } catch (OutOfMemoryError e) {
        // The write is durable, so its call must not fail. A background sync also runs by the
        // clock.
      }
    }
  }

  @Override
  public void shrink() {
    change(super::shrink);
  }

  @Override
  public void rollback() {
    super.rollback();
    unsyncedBytes = 0;
    failure = null;
  }

  private void change(Runnable call) {
    requireSound();
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      fail(e);
      throw e;
    }
  }

  private void requireSound() {
    if (failure != null) {
      String why = failure instanceof RuntimeException ? failure.getMessage() : failure.toString();
      throw new StoreException("nothing was written, since a step failed: " + why, failure);
    }
  }
}
