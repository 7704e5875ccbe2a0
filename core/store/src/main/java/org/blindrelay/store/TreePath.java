package org.blindrelay.store;

import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;

/**
 * A node of the {@link SetTree}: the ids that start with some hex digits.
 *
 * @param code a 1 followed by those digits, so the root is 1
 */
public record TreePath(long code) {
  public static final int FAN_OUT = 16;
  public static final TreePath ROOT = new TreePath(1);
  private static final int MAX_DEPTH = 15;

  public TreePath {
    FormatException.check(
        code > 0 && Long.numberOfLeadingZeros(code) % 4 == 3, "a tree path is malformed");
  }

  public int depth() {
    return (63 - Long.numberOfLeadingZeros(code)) / 4;
  }

  /** Nodes this deep are leaves, however many ids they have. */
  public boolean isDeepest() {
    return depth() == MAX_DEPTH;
  }

  public TreePath child(int digit) {
    FormatException.check(!isDeepest(), "a tree is too deep");
    return new TreePath(code << 4 | digit);
  }

  /** Which child an id under this node belongs to. */
  int digit(Hash id) {
    return (int) (id.longAt(0) >>> (60 - 4 * depth())) & 0xf;
  }

  /** The first eight bytes of the lowest id under this node. */
  long first() {
    return depth() == 0 ? 0 : code << (64 - 4 * depth());
  }

  /** The first eight bytes of the highest id under this node. */
  long last() {
    return first() | -1L >>> (4 * depth());
  }
}
