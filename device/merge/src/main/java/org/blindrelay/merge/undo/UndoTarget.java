package org.blindrelay.merge.undo;

import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Twins;

/** A place in the version that an undo edits, that version's conflicts, and the steps so far. */
record UndoTarget(
    Path route, String pointer, ConflictedPlaces conflicts, UndoSteps steps, Twins twins) {
  UndoTarget member(String key) {
    return new UndoTarget(route.key(key), Pointer.child(pointer, key), conflicts, steps, twins);
  }

  UndoTarget row(long id, int index) {
    return new UndoTarget(route.item(id), pointer + "/" + index, conflicts, steps, twins);
  }

  /** Refuses if a conflict lies at, in or around the place. */
  void requireNoConflict() {
    if (conflicts.touches(route)) {
      throw new UndoRefusedException(Reason.IN_CONFLICT);
    }
  }

  /** The refusal for a place that is not as the edit left it. */
  UndoRefusedException changed() {
    return new UndoRefusedException(conflicts.touches(route) ? Reason.IN_CONFLICT : Reason.CHANGED);
  }
}
