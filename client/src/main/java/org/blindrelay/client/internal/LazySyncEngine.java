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

  private boolean dirty;

  LazySyncEngine(Engine engine) {
    super(engine);
  }

  boolean isDirty() {
    return dirty;
  }

  @Override
  public void write(Batch batch) {
    dirty |= !batch.isRecomputable() && !batch.writes().isEmpty();
    writeObservers.forEach(Runnable::run);
    super.write(batch);
  }

  @Override
  public void sync() {
    if (dirty) {
      super.sync();
      dirty = false;
      listeners.forEach(Runnable::run);
    }
  }
}
