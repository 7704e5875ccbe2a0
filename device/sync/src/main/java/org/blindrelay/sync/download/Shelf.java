package org.blindrelay.sync.download;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.jspecify.annotations.Nullable;

/**
 * Verified items that wait for attachments, their own or an earlier item's. They are kept for the
 * whole sync, while there is room, so that a dropped link does not lose them.
 */
public final class Shelf {
  private static final int MAX_BYTES = 8 * 1024 * 1024;

  private final Map<Hash, Verified> items = new HashMap<>();
  private long bytes;

  void add(Verified verified) {
    Item item = verified.item();
    if (bytes < MAX_BYTES && items.putIfAbsent(item.id(), verified) == null) {
      bytes += item.encoded().length;
    }
  }

  void remove(Item item) {
    Verified removed = items.remove(item.id());
    bytes -= removed == null ? 0 : removed.item().encoded().length;
  }

  @Nullable Verified get(Hash space, Hash id) {
    Verified found = items.get(id);
    return found != null && found.item().space().equals(space) ? found : null;
  }
}
