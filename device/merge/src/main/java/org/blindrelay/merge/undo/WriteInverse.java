package org.blindrelay.merge.undo;

import java.util.function.Predicate;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.undo.Excerpt.Scalar;
import org.blindrelay.merge.undo.Excerpt.Text;
import org.jspecify.annotations.Nullable;

/** Takes back the writing, overwriting or removal of a whole value. */
record WriteInverse(@Nullable Excerpt before, @Nullable Excerpt after) implements Inverse {
  @Override
  public boolean wasMadeIn(ConflictedPlaces conflicts, Path route) {
    return conflicts.touches(route);
  }

  @Override
  public @Nullable Excerpt apply(@Nullable Excerpt now, UndoTarget target) {
    target.requireNoConflict();
    boolean isAsLeft = after == null ? now == null : (now != null && now.isAsLeft(after));
    if (!isAsLeft) {
      throw target.changed();
    }
    if (before == null) {
      target.steps().add(listener -> listener.remove(target.pointer()));
    } else {
      target.steps().set(target.pointer(), before);
    }
    return before;
  }

  /** Only plain values stay apart: two objects, lists or spliced texts would merge. */
  @Override
  public boolean standsBesideRivals(@Nullable Excerpt now, Predicate<Slot.Write> isOwn) {
    Excerpt left = after;
    return (before instanceof Scalar || before instanceof Text)
        && left != null
        && now != null
        && now.writes().all().size() > 1
        && now.writes().all().stream().allMatch(write -> write.value().isPlain())
        && now.writes().all().stream()
            .filter(write -> Json.equal(write.value().toJson(), left.toJson()))
            .anyMatch(isOwn);
  }
}
