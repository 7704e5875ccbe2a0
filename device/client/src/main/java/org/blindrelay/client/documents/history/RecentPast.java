package org.blindrelay.client.documents.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.SnapshotNote;
import org.blindrelay.client.documents.snapshots.SnapshotShelf;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * One of a document's local snapshots, and the changes that lead from it to the present. It holds
 * only until the next write.
 *
 * @param changes each after its dependencies, and none of them in the snapshot
 */
public record RecentPast(SnapshotShelf shelf, List<Change> changes) {
  /**
   * Returns null without that snapshot, or if the log's order does not lead from it to the heads.
   */
  public static @Nullable RecentPast of(
      DocumentSource source, SnapshotShelf.Use use, List<Hash> heads) {
    SnapshotShelf shelf = new SnapshotShelf(source, use);
    SnapshotShelf.Saved saved = shelf.load();
    if (saved == null) {
      return null;
    }
    SnapshotNote note = SnapshotNote.decode(saved.note());
    Document merged = saved.replay().merged();
    History later = History.after(note, source);
    Set<Hash> past = later.pastOf(heads);
    List<Change> changes = new ArrayList<>();
    for (Change change : later.all()) {
      int before = merged.changeCount();
      if (past.contains(change.id())) {
        merged.apply(change);
      }
      boolean isNoLongerHeld = !change.held() && saved.replay().held().contains(change.id());
      if (merged.hasWaiting() || merged.changeCount() > before + 1 || isNoLongerHeld) {
        return null;
      } else if (merged.changeCount() > before) {
        changes.add(change);
      }
    }
    boolean isPresent = note.unread().isEmpty() && SeenVersion.isAt(merged, heads);
    return isPresent ? new RecentPast(shelf, changes) : null;
  }

  /** A new copy of the document before the changes. */
  public Document start() {
    return Objects.requireNonNull(shelf.load()).replay().merged();
  }
}
