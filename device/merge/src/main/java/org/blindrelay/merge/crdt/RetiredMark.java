package org.blindrelay.merge.crdt;

import org.blindrelay.merge.crdt.Operation.Kind;

/**
 * Marks that only releases up to 0.3.0 wrote, and that stored changes still hold. Like an {@link
 * UndoMark}, each is the removal of an attachment that cannot exist.
 */
enum RetiredMark {
  /** The change went back to an earlier version. More words may follow this name. */
  RESTORE("\0back"),
  /** The change settled a conflict with new rows or characters. */
  CHOICE("\0choice"),
  /** Typing has settled all the {@link ReopenedPlaces}. */
  SETTLED("\0settled"),
  /** The splices that follow settle the reopened conflicts of their texts. */
  SETTLED_TEXT("\0settled text");

  private static final RetiredMark[] ALL = values();

  private final String key;

  RetiredMark(String key) {
    this.key = key;
  }

  static boolean isAny(Operation operation) {
    for (RetiredMark mark : ALL) {
      if (mark.is(operation)) {
        return true;
      }
    }
    return false;
  }

  boolean is(Operation operation) {
    String name = operation.path().key;
    return operation.kind() == Kind.DETACH
        && name != null
        && (this == RESTORE ? name.startsWith(key) : name.equals(key));
  }
}
