package org.blindrelay.client.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.SyncListener;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/** Counts what a sync has moved, and tells the listener of items once they are durable. */
final class Tally {
  private static final int MAX_UNREPORTED_BYTES = 8 * 1024 * 1024;

  private final Engine engine;
  private final SyncListener listener;
  private final List<Item> unreported = new ArrayList<>();
  private final Map<Hash, Hash> firstStored = new HashMap<>();
  private long unreportedBytes;
  long changesSent;
  long changesReceived;

  /** Rises whenever the sync gets anywhere. */
  long progress;

  Tally(Engine engine, SyncListener listener) {
    this.engine = engine;
    this.listener = listener;
  }

  /** The first item that this sync stored in a space, if any. */
  @Nullable Hash firstStored(Hash space) {
    return firstStored.get(space);
  }

  void stored(Item item) {
    firstStored.putIfAbsent(item.space(), item.id());
    progress++;
    changesReceived += item.changeCount();
    unreported.add(item);
    unreportedBytes += item.encoded().length;
    if (unreportedBytes > MAX_UNREPORTED_BYTES) {
      makeDurable();
    }
  }

  void makeDurable() {
    engine.sync();
    unreported.forEach(listener::stored);
    unreported.clear();
    unreportedBytes = 0;
  }
}
