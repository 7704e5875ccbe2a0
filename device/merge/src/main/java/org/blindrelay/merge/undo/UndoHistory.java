package org.blindrelay.merge.undo;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.graph.PendingChanges;
import org.jspecify.annotations.Nullable;

/**
 * As much of a document's history as an {@link Undo} needs.
 *
 * @param start makes a new copy of an earlier version: an empty document, or a loaded snapshot
 * @param changes those that lead from there to the present, each after its dependencies
 * @param past the whole history, which is read only if a conflict concerns something removed
 * @param links for the last change of an undo by this device, what {@link Undo#links} returned;
 *     null for any other change
 */
public record UndoHistory(
    Supplier<Document> start,
    List<Change> changes,
    Past past,
    Function<Hash, byte @Nullable []> links) {
  /** Whether the start lies in the past of an edit. If not, take an earlier one. */
  public boolean startsBefore(Collection<Hash> edit) {
    PendingChanges pending = new PendingChanges(changes);
    if (edit.isEmpty() || !pending.hasAll(edit)) {
      return false;
    }
    Set<Hash> unseen = new HashSet<>(start.get().heads());
    for (Change earlier : pending.takeUpTo(List.of(pending.find(edit).get(0).id()))) {
      earlier.dependencies().forEach(unseen::remove);
    }
    return unseen.isEmpty();
  }

  /** The history of an earlier version, which has the start in its past. */
  UndoHistory upTo(Collection<Hash> heads) {
    return new UndoHistory(start, new PendingChanges(changes).takeUpTo(heads), past, links);
  }
}
