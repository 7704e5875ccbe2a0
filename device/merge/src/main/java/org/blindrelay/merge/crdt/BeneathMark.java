package org.blindrelay.merge.crdt;

import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Says that a change writes beneath a {@link ShadowingWrite}, over the state's last trace of the
 * work that this hid. It is the removal of a member of the veil's place whose name starts with NUL.
 */
final class BeneathMark {
  private static final String NAME = "\0beneath";

  private BeneathMark() {}

  /** Call it before removing or overwriting a place. */
  static void addIfDue(Editor editor, Path cleared) {
    Slot slot = cleared.length > 1 ? editor.state().slotAt(cleared) : null;
    if (slot == null || !slot.hasLostEdits(null)) {
      return;
    }
    for (int length = 1; length < cleared.length; length++) {
      Path place = cleared.prefix(length);
      Slot above = editor.state().slotAt(place);
      if (above != null && above.writes().isEmpty() && place.key != null) {
        editor.emit(Kind.REMOVE, place.key(NAME), Value.NULL);
        return;
      }
    }
  }

  /** The veil's place, or null if this is no such mark. */
  static @Nullable Path placeOf(Operation operation) {
    Path path = operation.path();
    return operation.kind() == Kind.REMOVE && path.length > 1 && NAME.equals(path.key)
        ? path.prefix(path.length - 1)
        : null;
  }
}
