package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;
import static org.bouncycastle.util.Arrays.compareUnsigned;

import java.nio.ByteBuffer;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.zip.CRC32;
import org.blindrelay.store.Engine.Table;
import org.jspecify.annotations.Nullable;

/**
 * The second copy of a row, in the index: a prefix and the row's key, to its value and a checksum
 * of both. That of a private row has no value. No store on a device has these prefixes as its
 * namespace.
 */
final class Mirror {
  private static final byte OF_PRIVATE = (byte) 0xfc;
  private static final byte OF_INDEX = (byte) 0xfd;
  private static final byte[] EMPTY = {};

  /** Is there once every row has its mirror. */
  static final byte[] FILLED = {OF_PRIVATE};

  private Mirror() {}

  static boolean areAllMade(Engine rows) {
    return rows.get(INDEX, FILLED) != null;
  }

  static boolean isOne(Table table, byte[] key) {
    return table == INDEX && key.length > 0 && (key[0] == OF_PRIVATE || key[0] == OF_INDEX);
  }

  /** The write that keeps a row's mirror in step with this one. */
  static Batch.Write of(Batch.Write write) {
    byte[] key = keyOf(write.table(), write.key());
    byte[] value = write.value();
    if (value == null) {
      return new Batch.Write(INDEX, key, null);
    }
    byte[] kept = write.table() == INDEX ? value : EMPTY;
    ByteBuffer row = ByteBuffer.allocate(kept.length + Integer.BYTES).put(kept);
    return new Batch.Write(INDEX, key, row.putInt(checksum(key, kept)).array());
  }

  /** The value in a row's mirror, or null if it has no sound one. */
  static byte @Nullable [] read(Engine rows, Table table, byte[] key) {
    byte[] own = keyOf(table, key);
    byte[] row = rows.get(INDEX, own);
    return row == null ? null : valueIfSound(own, row);
  }

  private static byte[] keyOf(Table table, byte[] key) {
    byte prefix = table == INDEX ? OF_INDEX : OF_PRIVATE;
    return ByteBuffer.allocate(1 + key.length).put(prefix).put(key).array();
  }

  static byte @Nullable [] valueIfSound(byte[] key, byte[] row) {
    int length = row.length - Integer.BYTES;
    byte[] value = Arrays.copyOf(row, Math.max(0, length));
    return length >= 0 && ByteBuffer.wrap(row).getInt(length) == checksum(key, value)
        ? value
        : null;
  }

  private static int checksum(byte[] key, byte[] value) {
    CRC32 sum = new CRC32();
    sum.update(key, 0, key.length);
    sum.update(value, 0, value.length);
    return (int) sum.getValue();
  }

  /** The sound mirrors of a range of rows, read in growing pages as they are taken. */
  static final class Range {
    private static final int FIRST_PAGE_ROWS = 2;
    private static final int MAX_PAGE_ROWS = 512;

    private final Engine rows;
    private final byte[] to;
    private final Deque<Map.Entry<byte[], byte[]>> page = new ArrayDeque<>();
    private int pageRows = FIRST_PAGE_ROWS;
    private byte @Nullable [] unread;
    private byte @Nullable [] lastTaken;

    Range(Engine rows, Table table, byte[] from, byte[] to) {
      this.rows = rows;
      this.unread = keyOf(table, from);
      this.to = keyOf(table, to);
    }

    boolean hasPassed(byte[] key) {
      return lastTaken != null && compareUnsigned(key, lastTaken) <= 0;
    }

    /** Returns the next one's value, if it has this key. */
    byte @Nullable [] takeIfNext(byte[] key) {
      Map.Entry<byte[], byte[]> next = peek();
      return next != null && Arrays.equals(next.getKey(), key) ? take().getValue() : null;
    }

    /** Takes those before a key, and returns whether the visitor wants more. */
    boolean visitBefore(byte[] key, Engine.Visitor visitor) {
      for (Map.Entry<byte[], byte[]> next;
          (next = peek()) != null && compareUnsigned(next.getKey(), key) < 0; ) {
        if (!visitor.row(next.getKey(), take().getValue())) {
          return false;
        }
      }
      return true;
    }

    private Map.Entry<byte[], byte[]> take() {
      Map.Entry<byte[], byte[]> next = page.remove();
      lastTaken = next.getKey();
      return next;
    }

    private Map.@Nullable Entry<byte[], byte[]> peek() {
      byte[] from = unread;
      if (page.isEmpty() && from != null) {
        unread = null;
        rows.scan(INDEX, from, to, this::add);
        pageRows = Math.min(MAX_PAGE_ROWS, 4 * pageRows);
      }
      return page.peek();
    }

    private boolean add(byte[] key, byte[] row) {
      byte[] value = valueIfSound(key, row);
      if (value != null) {
        page.add(new SimpleEntry<>(Arrays.copyOfRange(key, 1, key.length), value));
        unread = page.size() < pageRows ? null : Keys.successor(key);
      }
      return unread == null;
    }
  }
}
