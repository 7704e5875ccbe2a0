package org.blindrelay.simulation.model;

/** A set of evenly spread hashes, at a fifth of the memory of a {@code HashSet}. */
final class LongSet {
  private static final int TABLE_BITS = 8;

  private final long[][] tables = new long[1 << TABLE_BITS][16];
  private final int[] sizes = new int[1 << TABLE_BITS];
  private int size;

  int size() {
    return size;
  }

  /** Returns whether it is new. */
  boolean add(long hash) {
    int index = (int) (hash >>> (Long.SIZE - TABLE_BITS));
    long[] table = tables[index];
    if (!put(table, hash)) {
      return false;
    }
    size++;
    if (++sizes[index] > table.length * 0.85) {
      tables[index] = new long[2 * table.length];
      for (long old : table) {
        if (old != 0) {
          put(tables[index], old);
        }
      }
    }
    return true;
  }

  private static boolean put(long[] table, long hash) {
    int place = (int) hash & (table.length - 1);
    while (table[place] != 0 && table[place] != hash) {
      place = (place + 1) & (table.length - 1);
    }
    boolean free = table[place] == 0;
    table[place] = hash;
    return free;
  }
}
