package org.blindrelay.merge;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.Suspects.AtSlot;
import org.blindrelay.merge.Suspects.Suspect;

/**
 * The end of a {@link Correction}. It settles the conflicts over text and removals that the {@link
 * Intended} document does not have, since one side was undone or a copy has taken it in.
 */
final class StaleConflicts {
  private StaleConflicts() {}

  static void settle(Editor editor, Intended intended) {
    Map<Path, Suspect> real = new HashMap<>();
    Suspects.in(intended.wanted.state().value, intended.wanted.history)
        .forEach(suspect -> real.put(suspect.path(), suspect));
    for (Suspect suspect : Suspects.in(editor.state().value, editor.history())) {
      Suspect counterpart = real.get(intended.copies.at(suspect.path()).path);
      boolean isEdited =
          counterpart != null
              && !counterpart.editors().isEmpty()
              && !intended.isMoot(counterpart.path());
      if (suspect instanceof AtSlot at) {
        if (isJoined(at) && !(counterpart instanceof AtSlot other && isJoined(other))) {
          editor.keep(at.path(), at.slot());
        }
        settle(editor, at, isEdited, counterpart instanceof AtSlot other && hasClashes(other));
      } else if (!isEdited) {
        editor.emit(Kind.REMOVE, suspect.path(), Value.NULL);
      }
    }
  }

  private static void settle(Editor editor, AtSlot at, boolean isEdited, boolean hasClashes) {
    ValueType type = at.slot().type();
    TextReview review = at.review();
    if (!isEdited && !at.editors().isEmpty()) {
      if (type == null) {
        editor.emit(Kind.REMOVE, at.path(), Value.NULL);
      } else if (type != ValueType.NUMBER
          && (at.slot().writes().isEmpty() || (review != null && !review.stranded.isEmpty()))) {
        editor.keep(at.path(), at.slot());
      }
    }
    if (!hasClashes && hasClashes(at)) {
      Resolution.settleClashes(editor, editor.root().require(at.pointer()));
    }
  }

  private static boolean isJoined(AtSlot at) {
    TextReview review = at.review();
    return review != null && !review.joined.isEmpty();
  }

  private static boolean hasClashes(AtSlot at) {
    TextReview review = at.review();
    return review != null && !review.clashes.isEmpty();
  }
}
