package org.blindrelay.store;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.blindrelay.format.Decoder;

/**
 * Gathers the spaces in which an engine may have lost bodies. A store vouches for whatever its
 * index names, until that is marked. Gathering touches no store, so any one thread may do it.
 */
public final class DoubtedBodies {
  /** By namespace, the spaces' numbers. */
  private final Map<Integer, BitSet> spaces = new TreeMap<>();

  /** Takes a key in {@link Engine.Table#BODIES}. */
  public void add(byte[] key) {
    Decoder in = new Decoder(key);
    int namespace = (int) in.fixed(2);
    in.skip(1);
    spaces.computeIfAbsent(namespace, unused -> new BitSet()).set(in.varint(Integer.MAX_VALUE));
  }

  public boolean isEmpty() {
    return spaces.isEmpty();
  }

  /** Reads those spaces, and marks what is unreadable as damaged. */
  public void markIn(IntFunction<Store> byNamespace) {
    spaces.forEach(
        (namespace, numbers) -> {
          Store store = byNamespace.apply(namespace);
          store.spaces().stream()
              .map(store::space)
              .filter(space -> numbers.get(space.number()))
              .forEach(SpaceStore::markUnreadable);
        });
  }
}
