package org.blindrelay.client.sync;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Which syncs with the cluster are under way, for work that gives way to them. Thread-safe. */
public final class SyncActivity {
  private final Map<Object, BooleanSupplier> running = new ConcurrentHashMap<>();
  private final List<Consumer<Boolean>> observers = new CopyOnWriteArrayList<>();

  /** Notes a sync, with a thread-safe test of whether it has stored or had acked anything. */
  public void started(Object sync, BooleanSupplier hasMoved) {
    running.put(sync, hasMoved);
  }

  /** Ending a sync again does nothing. */
  public void ended(Object sync) {
    BooleanSupplier hasMoved = running.remove(sync);
    if (hasMoved != null) {
      observers.forEach(observer -> observer.accept(hasMoved.getAsBoolean()));
    }
  }

  public boolean isRunning() {
    return !running.isEmpty();
  }

  public boolean isMoving() {
    return running.values().stream().anyMatch(BooleanSupplier::getAsBoolean);
  }

  /** Tells the observer, as each sync ends, whether it moved anything. It must not block. */
  public void observeEnds(Consumer<Boolean> observer) {
    observers.add(observer);
  }
}
