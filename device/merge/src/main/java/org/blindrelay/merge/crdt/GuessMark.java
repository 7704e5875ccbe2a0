package org.blindrelay.merge.crdt;

import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;

/**
 * Says that a saved list's row was taken for an old one by its likeness alone, and may be another;
 * or, on a row that the same change inserts, that it may be an old one. It is the removal of a
 * member of that row whose name starts with NUL.
 */
public final class GuessMark {
  private static final String NAME = "\0guess";

  private static final String CHOICE = "\0guess settled";

  private GuessMark() {}

  /** Marks a list item. Call it before changing that. */
  public static void add(Transaction transaction, String pointer) {
    add(Editor.of(transaction), Editor.of(transaction).root().require(pointer).path);
  }

  public static void add(Editor editor, Path item) {
    editor.emit(Kind.REMOVE, item.key(NAME), Value.NULL);
  }

  /**
   * Marks a choice among a row's versions. It settles the guesses that it saw, and is one itself:
   * whoever edits the row meanwhile may take it for another.
   */
  public static void addChoice(Editor editor, Path item) {
    editor.emit(Kind.REMOVE, item.key(CHOICE), Value.NULL);
  }

  /** Whether it is such a choice, or an overwrite, of the item that so many steps lead to. */
  public static boolean settles(Operation operation, int steps) {
    return isChoiceAt(operation, steps)
        || (operation.kind() == Kind.SET && operation.path().length == steps);
  }

  public static boolean isChoiceAt(Operation operation, int steps) {
    return isAt(operation, steps) && CHOICE.equals(operation.path().key);
  }

  static boolean is(Operation operation) {
    Path path = operation.path();
    return operation.kind() == Kind.REMOVE
        && (NAME.equals(path.key) || CHOICE.equals(path.key))
        && path.length > 2
        && path.prefix(path.length - 1).key == null;
  }

  /** Whether it marks the item that so many steps of its path lead to. */
  public static boolean isAt(Operation operation, int steps) {
    return operation.path().length == steps + 1 && is(operation);
  }
}
