package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Document;
import org.jspecify.annotations.Nullable;

/**
 * A document's local snapshot, and the changes that lead from it to the present. It holds only
 * until the next write.
 *
 * @param changes each after its dependencies, and none of them in the snapshot
 * @param isCrossed whether the present is {@link Document#isCrossed}
 */
record RecentPast(SnapshotShelf shelf, List<Change> changes, boolean isCrossed) {
  /** Returns null without a snapshot, or if any change is held, waits, or was passed over. */
  static @Nullable RecentPast of(DocumentSource source, List<Hash> heads) {
    SnapshotShelf shelf = new SnapshotShelf(source, SnapshotShelf.Use.LOADING);
    SnapshotShelf.Saved saved = shelf.load();
    if (saved == null) {
      return null;
    }
    SnapshotNote note = SnapshotNote.decode(saved.note());
    Replay replay = saved.replay();
    Document merged = replay.merged();
    List<Change> changes = new ArrayList<>();
    for (Change change : History.after(note, source).all()) {
      if (change.held() || merged.hasWaiting()) {
        return null;
      }
      int before = merged.changeCount();
      replay.apply(change);
      if (merged.changeCount() > before + 1) {
        return null; // It brought in held changes.
      } else if (merged.changeCount() > before) {
        changes.add(change);
      }
    }
    boolean isPresent =
        note.unread().isEmpty() && !replay.isSpoiled() && SeenVersion.isAt(merged, heads);
    return isPresent ? new RecentPast(shelf, changes, merged.isCrossed()) : null;
  }

  /** A new copy of the document before the changes. */
  Document start() {
    return Objects.requireNonNull(shelf.load()).replay().merged();
  }
}
