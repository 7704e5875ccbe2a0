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

  private static final int STRIDE = LogEntry.MAX_ENCODED_BYTES;
  private static final int OVERHEAD_BYTES = 128;
  private static final byte[] NO_ROWS = {};
  private static final int[] NO_TAGS = {};
  private static final long[] NO_BODIES = {};
  private static final int LOOKUP_BYTES = 128;

  private byte[] rows = NO_ROWS;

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
        + rows.length
        + tags.length * (Integer.BYTES + Long.BYTES)
        + idRows.size() * LOOKUP_BYTES;
  }

  void clear() {
    rows = NO_ROWS;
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
    }
    reserve(count + 1);
    set(count++, row);
  }

  /** Adds the entries that come just before those here. All must fit. */
  void prepend(List<byte[]> earlier) {
    reserve(count + earlier.size());
    move(0, earlier.size());
    count += earlier.size();
    for (int i = 0; i < earlier.size(); i++) {
      set(i, earlier.get(i));
    }
  }

  /** The entry that is so far before the last, and has this position. */
  LogEntry entry(int back, long position) {
    return LogEntry.decode(position, row(count - 1 - back));
  }

  /** How far before the last entry an item's is, or -1 if it is not here. */
  int find(Hash id) {
    int tag = id.hashCode();
    int[] searched = tags;
    for (int i = count - 1; i >= 0; i--) {
      if (searched[i] == tag && row(i).hash().equals(id)) {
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

  private Decoder row(int index) {
    return new Decoder(rows, index * STRIDE, STRIDE);
  }

  private void set(int index, byte[] row) {
    System.arraycopy(row, 0, rows, index * STRIDE, Math.min(row.length, STRIDE));
    tags[index] = row(index).hash().hashCode();
    bodies[index] = BodyRing.NONE;
  }

  private void move(int from, int to) {
    System.arraycopy(rows, from * STRIDE, rows, to * STRIDE, count * STRIDE);
    System.arraycopy(tags, from, tags, to, count);
    System.arraycopy(bodies, from, bodies, to, count);
  }

  private void reserve(int entries) {
    if (entries > tags.length) {
      tags = Arrays.copyOf(tags, Math.min(MAX_ENTRIES, entries + entries / 2));
      bodies = Arrays.copyOf(bodies, tags.length);
      rows = Arrays.copyOf(rows, tags.length * STRIDE);
    }
  }
}
