package org.blindrelay.client.documents;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Document;
import org.blindrelay.merge.Draft;

/**
 * An earlier version of a document, rebuilt so that an edit can follow it rather than the present.
 * Such an edit is concurrent with all that came since, just as if this device had been offline.
 */
final class SeenVersion {
  /**
   * Names the version.
   *
   * @param repeated whether the edit may have been made already
   */
  record Base(List<Hash> changes, boolean repeated) {}

  final Document merged;

  /** The changes that were read: all of them, or all since the snapshot. */
  private final History history = new History();

  private final Map<Hash, Hash> bundleOf = new HashMap<>();

  /**
   * Starts from the local snapshot if the version follows it, as a recent one nearly always does.
   */
  static SeenVersion of(DocumentSource source, List<Hash> changes) {
    SnapshotShelf.Saved saved = new SnapshotShelf(source, SnapshotShelf.Use.LOADING).load();
    if (saved != null) {
      SeenVersion recent = new SeenVersion(source, changes, saved);
      // Heads name a version exactly, so equal ones show that nothing is missing or extra.
      if (!saved.replay().isSpoiled() && isAt(recent.merged, changes)) {
        return recent;
      }
    }
    return new SeenVersion(source, changes);
  }

  static boolean isAt(Document document, List<Hash> heads) {
    return Set.copyOf(document.heads()).equals(Set.copyOf(heads));
  }

  private SeenVersion(DocumentSource source, List<Hash> changes) {
    read(source, 0);
    merged = history.at(changes, source::isName);
  }

  private SeenVersion(DocumentSource source, List<Hash> changes, SnapshotShelf.Saved saved) {
    Replay replay = saved.replay();
    merged = replay.merged();
    for (Hash head : merged.heads()) {
      replay.bundlesOf(List.of(head)).forEach(bundle -> bundleOf.put(head, bundle));
    }
    read(source, SnapshotNote.decode(saved.note()).position());
    Set<Hash> past = history.pastOf(changes);
    history.all().stream().filter(change -> past.contains(change.id())).forEach(replay::apply);
  }

  private void read(DocumentSource source, long after) {
    source.visit(
        after,
        (bundle, slice) -> {
          if (slice != null) {
            history.add(source.keys, slice.changes(), source.isHeld(slice));
            slice.changes().forEach(change -> bundleOf.put(change.id(), bundle));
          }
          return true;
        });
    history.add(source.keys, source.unsealed(), false);
  }

  /** The change that this author made of an equal draft, if there is one. */
  Optional<Hash> made(Draft draft, PublicKey author) {
    List<Change> all = history.all();
    Draft.Sealer lookUp =
        (dependencies, plaintext) ->
            all.stream()
                .filter(change -> change.author().equals(author))
                .filter(change -> change.dependencies().equals(dependencies))
                .filter(change -> Arrays.equals(change.plaintext(), plaintext))
                .map(Change::id)
                .findFirst()
                .orElse(Hash.ZERO);
    List<Change> found = draft.seal(author, lookUp);
    return Optional.of(found.get(found.size() - 1).id()).filter(id -> !id.equals(Hash.ZERO));
  }

  /** As {@link Replay#sourcesOf}, which knows the bundles of the present heads only. */
  List<Hash> sourcesOf(List<Hash> dependencies, Replay present) {
    List<Hash> bundles = present.bundlesOf(dependencies);
    dependencies.stream().filter(bundleOf::containsKey).map(bundleOf::get).forEach(bundles::add);
    return present.withFrontier(bundles);
  }
}
