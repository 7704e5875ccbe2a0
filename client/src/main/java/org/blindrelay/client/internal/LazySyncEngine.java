package org.blindrelay.client.internal;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;

/** Skips a sync when nothing that must be durable was written since the last. */
final class LazySyncEngine extends ForwardingEngine {
  /** Run after each sync that was not skipped. Thread-safe. */
  final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** Run at each write, durable or not. Thread-safe. */
  final List<Runnable> writeObservers = new CopyOnWriteArrayList<>();

  private long unsyncedBytes;

  LazySyncEngine(Engine engine) {
    super(engine);
  }

  /** The size of the rows that must become durable. */
  long unsyncedBytes() {
    return unsyncedBytes;
  }

  @Override
  public void write(Batch batch) {
    if (!batch.isRecomputable()) {
      batch.writes().forEach(row -> unsyncedBytes += row.bytes());
    }
    writeObservers.forEach(Runnable::run);
    super.write(batch);
  }

  @Override
  public void sync() {
    if (unsyncedBytes > 0) {
      super.sync();
      unsyncedBytes = 0;
      listeners.forEach(Runnable::run);
    }
  }
}
