package org.blindrelay.merge.undo;

import java.util.function.Predicate;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.blindrelay.merge.undo.Excerpt.Rows;
import org.blindrelay.merge.undo.Excerpt.Scalar;
import org.blindrelay.merge.undo.Excerpt.Text;
import org.jspecify.annotations.Nullable;

/** What an edit did at one place, and how to take that back. Null stands for an absent value. */
interface Inverse {
  /** Returns null if the edit did nothing there. */
  static @Nullable Inverse between(@Nullable Excerpt before, @Nullable Excerpt after) {
    if (before == null || after == null || wasRewritten(before, after)) {
      return new WriteInverse(before, after);
    } else if (before instanceof Members old && after instanceof Members left) {
      return MapInverse.between(old, left);
    } else if (before instanceof Rows old && after instanceof Rows left) {
      return ListInverse.between(old, left);
    } else if (before instanceof Text old && after instanceof Text left) {
      return TextInverse.between(old, left);
    } else if (before instanceof Scalar old && after instanceof Scalar left) {
      return IncrementInverse.between(old, left);
    }
    return new WriteInverse(before, after);
  }

  /** Removing from a list or object that outlived its own removal only marks that as kept. */
  private static boolean wasRewritten(Excerpt before, Excerpt after) {
    boolean isKept =
        before.writes().all().isEmpty() && (before instanceof Members || before instanceof Rows);
    return before.writes().id() != after.writes().id() && !isKept;
  }

  /** Whether a conflict of the version that the edit was made in lies where it wrote. */
  boolean wasMadeIn(ConflictedPlaces conflicts, Path route);

  /**
   * Adds the steps that take the edit back, and returns what the place will then hold.
   *
   * @throws UndoRefusedException if the place has a conflict, or is not as the edit left it
   */
  @Nullable Excerpt apply(@Nullable Excerpt now, UndoTarget target);

  /**
   * Whether the edit only wrote plain values over others, each of which now stands beside a rival.
   *
   * @param isOwn is asked about the writes that have such a value, until it accepts one
   */
  default boolean standsBesideRivals(@Nullable Excerpt now, Predicate<Slot.Write> isOwn) {
    return false;
  }
}
