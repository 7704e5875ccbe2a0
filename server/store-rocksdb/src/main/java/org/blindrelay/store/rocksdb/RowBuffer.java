package org.blindrelay.store.rocksdb;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last write of each row that RocksDB has yet to be given, in a hash table with linear probing.
 * Not thread-safe.
 */
final class RowBuffer {
  private static final int MIN_SLOTS = 1 << 13;

  /** So many of a key's first bytes name its store and its kind of row. */
  private static final int PREFIX_BYTES = 3;

  /** A null value deletes the row. */
  @SuppressWarnings("ArrayRecordComponent") // Only ever sorted.
  record Row(Family family, byte[] key, byte @Nullable [] value) implements Comparable<Row> {
    int bytes() {
      return key.length + (value == null ? 0 : value.length);
    }

    @Override
    public int compareTo(Row other) {
      return family == other.family
          ? Arrays.compareUnsigned(key, other.key)
          : family.compareTo(other.family);
    }
  }

  /** Zero, or a key's hash above one more than its row's index. */
  private long[] slots = new long[MIN_SLOTS];

  private final List<Row> rows = new ArrayList<>();

  /** For each row, so that a scan passes over most without loading them. */
  private int[] prefixes = new int[MIN_SLOTS / 2];

  private long bytes;

  int size() {
    return rows.size();
  }

  /** Of all that was put, overwritten or not. */
  long bytes() {
    return bytes;
  }

  @Nullable Row get(Family family, byte[] key) {
    int number = (int) slots[find(family, key, Arrays.hashCode(key))];
    return number == 0 ? null : rows.get(number - 1);
  }

  void put(Row row) {
    if (rows.size() == prefixes.length) {
      grow();
    }
    bytes += row.bytes();
    insert(row);
  }

  private void insert(Row row) {
    int hash = Arrays.hashCode(row.key);
    int slot = find(row.family, row.key, hash);
    if (slots[slot] != 0) {
      rows.set((int) slots[slot] - 1, row);
    } else {
      prefixes[rows.size()] = prefix(row.key);
      rows.add(row);
      slots[slot] = (long) hash << Integer.SIZE | rows.size();
    }
  }

  /** The key's slot, or else the free one that it would get. */
  private int find(Family family, byte[] key, int hash) {
    int mask = slots.length - 1;
    int slot = Integer.reverseBytes(hash * 0x9e3779b9) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      if ((int) (slots[slot] >> Integer.SIZE) == hash) {
        Row row = rows.get((int) slots[slot] - 1);
        if (row.family == family && Arrays.equals(row.key, key)) {
          break;
        }
      }
    }
    return slot;
  }

  private void grow() {
    List<Row> kept = List.copyOf(rows);
    reset(2 * slots.length);
    kept.forEach(this::insert);
  }

  private void reset(int slotCount) {
    slots = new long[slotCount];
    prefixes = new int[slotCount / 2];
    rows.clear();
  }

  /** A family's rows from one key up to but not including another, or to the end, in any order. */
  List<Row> between(Family family, byte[] from, byte @Nullable [] to) {
    int first = prefix(from);
    int last = to == null ? Integer.MAX_VALUE : prefix(to);
    List<Row> found = new ArrayList<>();
    for (int i = 0, count = rows.size(); i < count; i++) {
      if (prefixes[i] >= first && prefixes[i] <= last) {
        Row row = rows.get(i);
        if (row.family == family
            && (prefixes[i] > first || Arrays.compareUnsigned(row.key, from) >= 0)
            && (prefixes[i] < last || Arrays.compareUnsigned(row.key, to) < 0)) {
          found.add(row);
        }
      }
    }
    return found;
  }

  List<Row> sorted() {
    List<Row> sorted = new ArrayList<>(rows);
    sorted.sort(null);
    return sorted;
  }

  void clear() {
    reset(MIN_SLOTS);
    bytes = 0;
  }

  private static int prefix(byte[] key) {
    int prefix = 0;
    for (int i = 0; i < PREFIX_BYTES; i++) {
      prefix = prefix << Byte.SIZE | (i < key.length ? key[i] & 0xff : 0);
    }
    return prefix;
  }
}
