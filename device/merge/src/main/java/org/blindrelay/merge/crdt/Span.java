package org.blindrelay.merge.crdt;

import org.jspecify.annotations.Nullable;

/**
 * A run of a sequence's elements with consecutive ids, each a right child of the one before.
 *
 * <p>Two numbers stand for an element's place in the Fugue tree. A right child is one {@link
 * #level} deeper than its parent and has a {@link #nest} of zero. A left child has its parent's
 * level, and a nest one higher.
 */
public final class Span {
  public final long id;

  /** Of the first element. Each later one is a level deeper, with a nest of zero. */
  final int level;

  final int nest;
  int length;
  public boolean visible;

  /** Where the content starts in the owner's buffer, if it has one. */
  int start;

  // The rest belongs to SpanTree.
  public @Nullable Span next;
  Span previous = this;
  @Nullable Span parent;
  @Nullable Span left;
  @Nullable Span right;
  int weight;
  int spans;
  long lowestKey;

  Span(long id, int length, int level, int nest) {
    this.id = id;
    this.length = length;
    this.level = level;
    this.nest = nest;
  }

  static long key(int level, int nest) {
    return ((long) level << 32) + nest;
  }

  /** Orders by level, then by nest. */
  long key() {
    return key(level, nest);
  }

  public int visibleLength() {
    return visible ? length : 0;
  }

  boolean holds(long element) {
    return element >= id && element < id + length;
  }

  public long lastId() {
    return id + length - 1;
  }

  /** Whether the other span's elements could be the next ones of this span. */
  boolean isContinuedBy(Span other) {
    return other.id == id + length
        && other.level == level + length
        && other.nest == 0
        && other.visible == visible;
  }

  /** A new, unlinked span for {@code count} elements from {@code offset}, under another id. */
  Span part(int offset, int count, long partId) {
    Span part = new Span(partId, count, level + offset, offset == 0 ? nest : 0);
    part.visible = visible;
    part.start = start + offset;
    return part;
  }
}
