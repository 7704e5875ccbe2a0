package org.blindrelay.merge.crdt;

import org.blindrelay.merge.Transaction;

/**
 * Says that the disputes which have this change in their past read as {@link ShownText} says. So a
 * version's changes alone decide how it reads, and one from before the format level keeps its value
 * and its positions. Like an {@link UndoMark}, it is the removal of an attachment that cannot
 * exist.
 */
public final class WordingMark {
  private static final Operation MARK = Operation.mark("\0own");

  private WordingMark() {}

  /** Marks an edit if it splices, and its version has no such mark. */
  public static void addIfDue(Transaction transaction) {
    Editor editor = Editor.of(transaction);
    if (editor.history().ownWordings.isEmpty()
        && editor.operations().stream().anyMatch(each -> each.kind().editsText())) {
      editor.operations().add(MARK);
    }
  }

  static boolean is(Operation operation) {
    return operation.kind() == MARK.kind() && operation.path().equals(MARK.path());
  }
}
