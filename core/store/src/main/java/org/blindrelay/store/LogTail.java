package org.blindrelay.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The last entries of one space's log, with no gaps and up to its end, or none. They are packed in
 * arrays, so that keeping many costs the collector little. With them go the handles of their
 * bodies, and what the index said of ids that were not among them.
 */
final class LogTail {
  static final int MAX_ENTRIES = 1024;

  private static final int ENTRY_BYTES = 2 * Hash.BYTES + 3 * Integer.BYTES + Long.BYTES;
  private static final int OVERHEAD_BYTES = 128;
  private static final byte[] NO_ROWS = {};
  private static final int[] NO_TAGS = {};
  private static final long[] NO_BODIES = {};
  private static final int LOOKUP_BYTES = 128;

  private byte[] ids = NO_ROWS;
  private byte[] hashes = NO_ROWS;
  private int[] sizes = NO_TAGS;
  private int[] partCounts = NO_TAGS;

  /** An open hash table of each entry's index plus one. */
  private int[] slots = new int[1];

  /** Each id's hash code, to search by. */
  private int[] tags = NO_TAGS;

  /** Handles in the {@link BodyRing}. */
  private long[] bodies = NO_BODIES;

  private Map<Hash, Long> idRows = new HashMap<>();
  private int count;

  int count() {
    return count;
  }

  int bytes() {
    return OVERHEAD_BYTES
        + slots.length * Integer.BYTES
        + tags.length * ENTRY_BYTES
        + idRows.size() * LOOKUP_BYTES;
  }

  void clear() {
    ids = NO_ROWS;
    hashes = NO_ROWS;
    sizes = NO_TAGS;
    partCounts = NO_TAGS;
    slots = new int[1];
    tags = NO_TAGS;
    bodies = NO_BODIES;
    idRows = new HashMap<>();
    count = 0;
  }

  /** Adds the log's new last entry. A full tail first forgets its older half. */
  void append(byte[] row) {
    if (count == MAX_ENTRIES) {
      count /= 2;
      move(count, 0);
      index();
    }
    reserve(count + 1);
    set(count++, row);
    if (2 * count > slots.length) {
      index();
    } else {
      index(count - 1);
    }
  }

  /** Adds the entries that come just before those here. All must fit. */
  void prepend(List<byte[]> earlier) {
    if (earlier.isEmpty()) {
      return;
    }
    reserve(count + earlier.size());
    move(0, earlier.size());
    count += earlier.size();
    for (int i = 0; i < earlier.size(); i++) {
      set(i, earlier.get(i));
    }
    index();
  }

  /** The entry that is so far before the last, and has this position. */
  LogEntry entry(int back, long position) {
    int i = count - 1 - back;
    return new LogEntry(
        hash(ids, i), new Cursor(position, hash(hashes, i)), sizes[i], partCounts[i]);
  }

  /** So many of the last entries, until the tail next changes. */
  LogSlice last(int entries) {
    return new LogSlice(ids, sizes, partCounts, count - entries, entries);
  }

  /** How far before the last entry an item's is, or -1 if it is not here. */
  int find(Hash id) {
    int tag = id.hashCode();
    for (int at = tag & (slots.length - 1); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      int i = slots[at] - 1;
      if (tags[i] == tag && hash(ids, i).equals(id)) {
        return count - 1 - i;
      }
    }
    return -1;
  }

  long body(int back) {
    return bodies[count - 1 - back];
  }

  void setBody(int back, long handle) {
    bodies[count - 1 - back] = handle;
  }

  @Nullable Long idRow(Hash id) {
    return idRows.get(id);
  }

  /** Returns how many are remembered now. */
  int rememberIdRow(Hash id, long row) {
    if (idRows.size() == MAX_ENTRIES) {
      idRows.clear();
    }
    idRows.put(id, row);
    return idRows.size();
  }

  void forgetIdRow(Hash id) {
    idRows.remove(id);
  }

  private static Hash hash(byte[] column, int index) {
    return new Decoder(column, index * Hash.BYTES, Hash.BYTES).hash();
  }

  private void index() {
    slots = new int[Integer.highestOneBit(count) * 4];
    for (int i = 0; i < count; i++) {
      index(i);
    }
  }

  private void index(int i) {
    int at = tags[i] & (slots.length - 1);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = i + 1;
  }

  private void set(int index, byte[] row) {
    LogEntry entry = LogEntry.decode(0, new Decoder(row));
    System.arraycopy(row, 0, ids, index * Hash.BYTES, Hash.BYTES);
    System.arraycopy(row, Hash.BYTES, hashes, index * Hash.BYTES, Hash.BYTES);
    sizes[index] = entry.bytes();
    partCounts[index] = entry.partCount();
    tags[index] = entry.id().hashCode();
    bodies[index] = BodyRing.NONE;
  }

  private void move(int from, int to) {
    System.arraycopy(ids, from * Hash.BYTES, ids, to * Hash.BYTES, count * Hash.BYTES);
    System.arraycopy(hashes, from * Hash.BYTES, hashes, to * Hash.BYTES, count * Hash.BYTES);
    System.arraycopy(sizes, from, sizes, to, count);
    System.arraycopy(partCounts, from, partCounts, to, count);
    System.arraycopy(tags, from, tags, to, count);
    System.arraycopy(bodies, from, bodies, to, count);
  }

  private void reserve(int entries) {
    if (entries > tags.length) {
      tags = Arrays.copyOf(tags, Math.min(MAX_ENTRIES, entries + entries / 2));
      bodies = Arrays.copyOf(bodies, tags.length);
      ids = Arrays.copyOf(ids, tags.length * Hash.BYTES);
      hashes = Arrays.copyOf(hashes, tags.length * Hash.BYTES);
      sizes = Arrays.copyOf(sizes, tags.length);
      partCounts = Arrays.copyOf(partCounts, tags.length);
    }
  }
}
