package org.blindrelay.format;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A least-recently-used cache bounded in bytes. It keeps its newest entry, however large. */
public final class SizedCache<K, V> {
  private static final int SEVERAL = 8;

  private record Entry<V>(V value, long bytes) {}

  private final Map<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxBytes;
  private final long maxBytesEach;
  private long bytes;

  public SizedCache(long maxBytes) {
    this(maxBytes, Long.MAX_VALUE);
  }

  private SizedCache(long maxBytes, long maxBytesEach) {
    this.maxBytes = maxBytes;
    this.maxBytesEach = maxBytesEach;
  }

  /**
   * For entries that are used in turn, of which a few are far larger than the rest. It keeps its
   * newest eight, or one that outweighs the cache would be made anew after each of the others.
   */
  public static <K, V> SizedCache<K, V> keepingSeveral(long maxBytes) {
    return new SizedCache<>(maxBytes, maxBytes / SEVERAL);
  }

  public @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value;
  }

  public void put(K key, V value, long valueBytes) {
    long size = Math.min(valueBytes, maxBytesEach);
    remove(key);
    makeRoom(size);
    entries.put(key, new Entry<>(value, size));
    bytes += size;
  }

  /** Drops the newest entry too, if it is past the bound and so the only one. */
  public void trim(BiConsumer<K, V> dropped) {
    if (bytes > maxBytes) {
      entries.forEach((key, entry) -> dropped.accept(key, entry.value));
      clear();
    }
  }

  private void makeRoom(long size) {
    Iterator<Entry<V>> oldest = entries.values().iterator();
    while (bytes + size > maxBytes && oldest.hasNext()) {
      bytes -= oldest.next().bytes;
      oldest.remove();
    }
  }

  public @Nullable V remove(K key) {
    Entry<V> entry = entries.remove(key);
    if (entry == null) {
      return null;
    }
    bytes -= entry.bytes;
    return entry.value;
  }

  public void clear() {
    entries.clear();
    bytes = 0;
  }
}
