package org.blindrelay.sync;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Item;
import org.blindrelay.store.Engine;

/** Counts what a sync has moved, and tells the listener of items once they are durable. */
final class Tally {
  private static final int MAX_UNREPORTED_BYTES = 8 * 1024 * 1024;

  private final Engine engine;
  private final SyncObserver listener;
  private final List<Item> unreported = new ArrayList<>();
  private long unreportedBytes;
  long changesSent;
  long changesReceived;

  /** Rises whenever the sync gets anywhere. */
  long progress;

  Tally(Engine engine, SyncObserver listener) {
    this.engine = engine;
    this.listener = listener;
  }

  void stored(Item item) {
    progress++;
    changesReceived += item.changeCount();
    unreported.add(item);
    unreportedBytes += item.encoded().length;
    if (unreportedBytes > MAX_UNREPORTED_BYTES) {
      makeDurable();
    }
  }

  boolean isDurable() {
    return unreported.isEmpty();
  }

  void makeDurable() {
    engine.sync();
    unreported.forEach(listener::stored);
    unreported.clear();
    unreportedBytes = 0;
  }
}
