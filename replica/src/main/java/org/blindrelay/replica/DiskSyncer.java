package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Engine;

/**
 * Waits for the disk on a loop of its own, so that no shard does. All who ask during one fsync
 * share the next. Thread-safe.
 */
final class DiskSyncer {
  private final Engine engine;
  private final Loop loop;
  private final List<Runnable> asked = new ArrayList<>();

  DiskSyncer(Engine engine, Loop loop) {
    this.engine = engine;
    this.loop = loop;
  }

  /** Calls back, on the disk's loop, once all that was written before this call is fsynced. */
  void sync(Runnable done) {
    boolean first;
    synchronized (asked) {
      first = asked.isEmpty();
      asked.add(done);
    }
    if (first) {
      loop.execute(this::syncNow);
    }
  }

  private void syncNow() {
    List<Runnable> covered;
    synchronized (asked) {
      covered = List.copyOf(asked);
      asked.clear();
    }
    engine.sync();
    covered.forEach(Runnable::run);
  }
}
