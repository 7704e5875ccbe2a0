package org.blindrelay.client.documents.history;

import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.client.Revision;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.jspecify.annotations.Nullable;

/** Describes some changes that are in effect, by searching back from the end of the log. */
final class RevisionSearch {
  private record Found(Change change, @Nullable Hash bundle) {}

  private final DocumentSource source;
  private final Set<Hash> wanted;

  /** In the log's order, with the changes from which they take their times. */
  private final Deque<Found> found = new ArrayDeque<>();

  private long bytes;

  private RevisionSearch(List<Hash> changes, DocumentSource source) {
    this.source = source;
    this.wanted = new HashSet<>(changes);
  }

  /** Empty if the log is damaged or out of order, or if they do not fit in memory together. */
  static Optional<List<Revision>> find(List<Hash> changes, DocumentSource source) {
    RevisionSearch search = new RevisionSearch(changes, source);
    search.take(source.unsealed(), null);
    List<Long> positions = source.places();
    for (int i = positions.size() - 1; i >= 0 && search.goesOn(); i--) {
      Slice slice = source.slice(positions.get(i), source.idAt(positions.get(i)));
      if (slice != null && !source.isHeld(slice)) {
        search.take(slice.changes(), slice.bundle());
      }
    }
    return search.wanted.isEmpty()
        ? Optional.of(changes.stream().map(search.describe()::get).collect(toList()))
        : Optional.empty();
  }

  private boolean goesOn() {
    return !wanted.isEmpty() && bytes < Footprint.LIMIT / 2;
  }

  private void take(List<org.blindrelay.format.Change> changes, @Nullable Hash bundle) {
    for (int i = changes.size() - 1; i >= 0 && goesOn(); i--) {
      if (wanted.contains(changes.get(i).id())) {
        for (Change change : source.keys.decryptKnown(changes.subList(i, i + 1), false)) {
          wanted.remove(change.id());
          found.addFirst(new Found(change, bundle));
          bytes += change.footprint() + HistoryPages.REVISION_BYTES;
          if (Revisions.mayInheritTime(change)) {
            wanted.addAll(change.dependencies());
          }
        }
      }
    }
  }

  private Map<Hash, Revision> describe() {
    Revisions revisions = new Revisions(source);
    Map<Hash, Instant> storedBy = new HashMap<>(source.storedBy());
    Map<Hash, Revision> described = new HashMap<>();
    for (Found each : found) {
      described.put(each.change.id(), revisions.next(each.change, storedBy.get(each.bundle)));
    }
    return described;
  }
}
