package org.blindrelay.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.blindrelay.format.Item;
import org.blindrelay.store.Engine;

/**
 * Tells listeners of items once they are durable, in the order in which they were stored. All that
 * stores items on one loop shares one of these, so that none is heard of before its needs.
 */
public final class Arrivals {
  private static final int MAX_UNREPORTED_BYTES = 8 * 1024 * 1024;

  private final Engine engine;
  private final Deque<Runnable> unreported = new ArrayDeque<>();
  private long unreportedBytes;

  public Arrivals(SyncHost host) {
    this.engine = host.verifiedStore().store().engine();
  }

  <T extends Item> void add(T item, Consumer<T> listener) {
    unreported.add(() -> listener.accept(item));
    unreportedBytes += item.encoded().length;
    if (unreportedBytes > MAX_UNREPORTED_BYTES) {
      report();
    }
  }

  boolean isEmpty() {
    return unreported.isEmpty();
  }

  public void report() {
    engine.sync();
    unreportedBytes = 0;
    for (Runnable next = unreported.poll(); next != null; next = unreported.poll()) {
      next.run();
    }
  }
}
