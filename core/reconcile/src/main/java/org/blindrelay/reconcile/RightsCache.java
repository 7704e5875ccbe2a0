package org.blindrelay.reconcile;

import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.SizedCache;
import org.jspecify.annotations.Nullable;

/**
 * The rights of the spaces that were used last, weighed by their records. Not thread-safe: stores
 * that share it share a thread.
 */
public final class RightsCache {
  private static final int HEAP_FRACTION = 8;

  /** A space's rights, and whether every stored access record went into them. */
  record Rights(SpaceAccess access, boolean whole) {}

  private record Key(Object owner, Hash space) {}

  private final SizedCache<Key, Rights> cache;

  public RightsCache(long maxBytes) {
    this.cache = SizedCache.keepingSeveral(maxBytes);
  }

  /** For a store that has the heap to itself. */
  public static RightsCache ofHeap() {
    return new RightsCache(Runtime.getRuntime().maxMemory() / HEAP_FRACTION);
  }

  @Nullable Rights get(Object owner, Hash space) {
    return cache.get(new Key(owner, space));
  }

  /** Call it again when the rights have grown. */
  void put(Object owner, Hash space, Rights rights) {
    cache.put(new Key(owner, space), rights, rights.access.heapBytes());
  }

  void remove(Object owner, Hash space) {
    cache.remove(new Key(owner, space));
  }
}
