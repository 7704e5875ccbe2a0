package org.blindrelay.merge;

import java.util.List;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Says that a change settles a conflict with a value that has list items, so that {@link Twins} can
 * be told from two people's new items. Its first operation clears the conflict's place. Like an
 * {@link UndoMark}, it is the removal of an attachment that cannot exist.
 */
final class ChoiceMark {
  private static final Path NAME = Path.ROOT.key("\0choice");

  private ChoiceMark() {}

  static void add(Editor editor) {
    editor.emit(Kind.DETACH, NAME, Value.NULL);
  }

  static boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH && operation.path().equals(NAME);
  }

  /** The place of the conflict that a change settles, or null if it has no mark. */
  static @Nullable Path placeOf(List<Operation> change) {
    for (Operation operation : change) {
      if (is(operation)) {
        return change.stream()
            .filter(Recall::isClearing)
            .map(Operation::path)
            .findFirst()
            .orElse(null);
      }
    }
    return null;
  }
}
