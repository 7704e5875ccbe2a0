package org.blindrelay.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;

/**
 * Remembers the kinds of private row of which a space has none. Loading a document asks for several
 * rows that few documents have, and the store takes as long to say no as to answer.
 */
final class EmptyRanges {
  /** A tag of two bytes, and a space's id. Any other length would be right too, but of less use. */
  private static final int PREFIX_BYTES = 2 + Hash.BYTES;

  private static final int MISSES_BEFORE_LOOKING = 64;
  private static final int MAX_PREFIXES = 64;
  private static final int EMPTY = -1;

  private final Map<ByteBuffer, Integer> misses = new LruMap<>(MAX_PREFIXES);

  boolean rulesOut(byte[] key) {
    return key.length > PREFIX_BYTES && misses.getOrDefault(prefix(key), 0) == EMPTY;
  }

  /** Notes that a row is absent. After many such, it asks the engine for the whole range. */
  void missed(byte[] key, Engine engine) {
    if (key.length <= PREFIX_BYTES) {
      return;
    }
    int count = misses.getOrDefault(prefix(key), 0) + 1;
    boolean[] found = {count != MISSES_BEFORE_LOOKING};
    if (!found[0]) {
      byte[] from = Arrays.copyOf(key, PREFIX_BYTES);
      engine.scanKeys(
          Engine.Table.PRIVATE,
          from,
          Keys.after(from),
          first -> {
            found[0] = true;
            return false;
          });
    }
    misses.put(prefix(key), found[0] ? Math.min(count, MISSES_BEFORE_LOOKING) : EMPTY);
  }

  void written(byte[] key) {
    if (rulesOut(key)) {
      misses.remove(prefix(key));
    }
  }

  void clear() {
    misses.clear();
  }

  private static ByteBuffer prefix(byte[] key) {
    return ByteBuffer.wrap(key, 0, PREFIX_BYTES);
  }
}
