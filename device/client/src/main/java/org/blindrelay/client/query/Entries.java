package org.blindrelay.client.query;

import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.format.Encoder;

/**
 * A catalog's entries, by number. A row costs three statements however small it is, so small
 * entries share the tree's pages. The others have a row each, as all had before version 0.4.0.
 */
final class Entries {
  private static final int TAG = 'e';
  private static final int MAX_BYTES_IN_TREE = 256;

  private final CatalogRows rows;
  private final Tree tree;

  Entries(CatalogRows rows, Tree tree) {
    this.rows = rows;
    this.tree = tree;
  }

  Entry get(int number) {
    byte[] small = tree.get(key(number));
    return Entry.decode(small != null ? small : rows.require(rows.key(Kind.ENTRY, number)));
  }

  void put(int number, Entry entry, boolean isNew) {
    byte[] encoded = entry.encode();
    boolean wasInTree = !isNew && tree.get(key(number)) != null;
    boolean hadRow = !isNew && !wasInTree;
    boolean isSmall = encoded.length <= MAX_BYTES_IN_TREE;
    if (isSmall || wasInTree) {
      tree.put(key(number), isSmall ? encoded : null);
    }
    if (!isSmall || hadRow) {
      rows.put(rows.key(Kind.ENTRY, number), isSmall ? null : encoded);
    }
  }

  private static byte[] key(int number) {
    return new Encoder(1 + Integer.BYTES).u8(TAG).fixed(number, Integer.BYTES).toBytes();
  }
}
