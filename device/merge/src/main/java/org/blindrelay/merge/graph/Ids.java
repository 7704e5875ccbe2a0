package org.blindrelay.merge.graph;

import static org.blindrelay.format.FormatException.check;

import java.util.Comparator;
import org.blindrelay.merge.Change;

/**
 * Ids of characters and list positions: a node and an offset in one long, laid out so that runs
 * have consecutive ids. They are local to one document object, as node numbers are.
 *
 * <ul>
 *   <li>A <i>keystroke</i> is the first single element that a change inserts. Its id is the node
 *       itself, so text typed one change at a time is one run.
 *   <li>All else that the change inserts is numbered by offset, under the node.
 *   <li>The characters of a string that the change wrote whole are its <i>seed</i>. They get their
 *       ids, in a range of their own, when someone first splices that string.
 * </ul>
 *
 * <p>An instance hands out the ids of one change. Authors never choose them.
 */
public final class Ids {
  /** The place before the first element. */
  public static final long START = -2;

  /** Every seed has this many places, whatever its string's length; the rest are never visible. */
  public static final int SEED_LENGTH = Change.MAX_PLAINTEXT_BYTES;

  private static final int SEED_OFFSET = 1 << 30;

  private final int node;
  private boolean keystrokeUsed;
  private int offset;

  public Ids(int node) {
    this.node = node;
  }

  /** Returns the first of {@code count} new consecutive ids. */
  public long next(int count) {
    if (count == 1 && !keystrokeUsed) {
      keystrokeUsed = true;
      return node;
    }
    offset += count;
    return block(node, offset - count);
  }

  public Ids copy() {
    Ids copy = new Ids(node);
    copy.keystrokeUsed = keystrokeUsed;
    copy.offset = offset;
    return copy;
  }

  public static long seed(int node) {
    return block(node, SEED_OFFSET);
  }

  public static int node(long id) {
    return isKeystroke(id) ? (int) id : (int) (id >>> 32) - 1;
  }

  public static boolean isKeystroke(long id) {
    return id >>> 32 == 0;
  }

  /** The node whose seed holds this id, or -1. */
  public static int seedNode(long id) {
    return id >= 0 && !isKeystroke(id) && (int) id >= SEED_OFFSET ? node(id) : -1;
  }

  /** Whether this is an element of a seed, other than its first. */
  public static boolean continuesSeed(long id) {
    return seedNode(id) >= 0 && (int) id > SEED_OFFSET && (int) id < SEED_OFFSET + SEED_LENGTH;
  }

  /** All of an id but its node, as a small number. */
  public static int code(long id) {
    if (isKeystroke(id)) {
      return 0;
    }
    return seedNode(id) < 0 ? 2 * (int) id + 1 : 2 * ((int) id - SEED_OFFSET) + 2;
  }

  public static long of(int node, long code) {
    check(code >= 0 && code <= 2L * SEED_LENGTH, "an offset is out of range");
    int offset = (int) (code - 1) / 2;
    return code == 0 ? node : block(node, code % 2 == 1 ? offset : SEED_OFFSET + offset);
  }

  /** An order of ids that is the same on every device. */
  public static Comparator<Long> order(History history) {
    return Comparator.<Long, Integer>comparing(Ids::node, history::compare)
        .thenComparingInt(Ids::code);
  }

  private static long block(int node, int offset) {
    return (node + 1L) << 32 | offset;
  }
}
