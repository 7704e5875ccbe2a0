package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Leftover;
import org.jspecify.annotations.Nullable;

/**
 * Others' changes to one document that this device may not have seen when it made an edit whose
 * past is partly lost. Made again, that edit follows them all, and would overwrite them with no
 * conflict.
 */
final class UnseenWork {
  private final Map<Hash, byte[]> unseen = new HashMap<>();

  /** Null if it does not fit in memory, so that anything may be unseen. */
  private @Nullable History history;

  /** {@code madeAgain} are this salvage's own changes, which show nothing of what the user saw. */
  UnseenWork(DocumentSource source, PublicKey self, Set<Hash> madeAgain) {
    try {
      history = History.of(source);
    } catch (TooLargeException e) {
      return;
    }
    List<Change> all = history.all();
    all.stream()
        .filter(change -> !change.author().equals(self))
        .forEach(change -> unseen.put(change.id(), change.plaintext()));
    saw(
        all.stream()
            .map(Change::id)
            .filter(id -> !unseen.containsKey(id) && !madeAgain.contains(id))
            .collect(toList()));
  }

  /** An edit names these as its past, so it and all later ones saw them. */
  void saw(List<Hash> changes) {
    if (history != null) {
      history.pastOf(changes).forEach(unseen::remove);
    }
  }

  boolean mayBeOverwrittenBy(byte[] plaintext) {
    return history == null || unseen.values().stream().anyMatch(Leftover.overlapping(plaintext));
  }
}
