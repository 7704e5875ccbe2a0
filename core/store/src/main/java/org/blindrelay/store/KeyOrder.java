package org.blindrelay.store;

import static org.bouncycastle.util.Arrays.compareUnsigned;

import java.util.function.Predicate;

/**
 * Keeps a search that a rotten key has misled from doing harm. Such a search gives rows that were
 * not asked for, or misses some. Each scan through this engine stops at the first. The second
 * leaves no sign, so whoever destroys data on a search's word calls {@link #require} before.
 */
public final class KeyOrder extends ForwardingEngine {
  public static final String DAMAGED =
      "A row of this device's store is damaged. Run 'device salvage' to keep all that can still"
          + " be read.";

  KeyOrder(Engine rows) {
    super(rows);
  }

  /** Throws unless every search can be trusted. It reads every key. */
  public static void require(Engine engine) {
    for (Table table : Table.values()) {
      if (!engine.isInOrder(table)) {
        throw new StoreException(DAMAGED);
      }
    }
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    Rising keys = new Rising(from, to);
    super.scan(table, from, to, (key, value) -> visitor.row(keys.next(key), value));
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    Rising keys = new Rising(from, to);
    super.scanKeys(table, from, to, key -> visitor.test(keys.next(key)));
  }

  private static final class Rising {
    private final byte[] to;
    private byte[] least;

    Rising(byte[] from, byte[] to) {
      this.least = from;
      this.to = to;
    }

    byte[] next(byte[] key) {
      if (compareUnsigned(key, least) < 0 || compareUnsigned(key, to) >= 0) {
        throw new StoreException(DAMAGED);
      }
      least = Keys.successor(key);
      return key;
    }
  }
}
