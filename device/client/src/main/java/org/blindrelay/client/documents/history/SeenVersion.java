package org.blindrelay.client.documents.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.SnapshotNote;
import org.blindrelay.client.documents.snapshots.SnapshotShelf;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * An earlier version of a document, rebuilt so that an edit can follow it rather than the present.
 * Such an edit is concurrent with all that came since, just as if this device had been offline.
 */
public final class SeenVersion {
  /**
   * Names the version.
   *
   * @param held the token of the changes that its reader saw held, or null for those that are now
   * @param tag the edit's {@link WriteMark}, if it gets one
   * @param bareOn this device, if no token was given and it has no note of one
   */
  public record Base(
      Set<Hash> heads, @Nullable Hash held, @Nullable String tag, @Nullable PublicKey bareOn) {
    public static Base asHeldNow(List<Hash> heads) {
      return new Base(Set.copyOf(heads), null, null, null);
    }

    public boolean names(Document document, Set<Hash> itsHeld) {
      return (bareOn == null || !document.hasBlindEdits())
          && isAt(document, heads)
          && (held == null || held.equals(VersionNames.tokenOf(itsHeld)));
    }
  }

  /** The device has no note of what a version's name means. */
  public static final class Unknown extends BlindrelayException {
    private static final long serialVersionUID = 1;

    private Unknown() {
      super(
          "this device cannot tell which edits were held in that version, so the edit was not"
              + " made; read the document again, and make it there");
    }
  }

  public final Document merged;

  /** The changes that have no effect in it. */
  public final Set<Hash> held = new HashSet<>();

  /** The changes that were read: all of them, or all since the snapshot. */
  private final History history = new History();

  private final List<Change> tipsInSnapshot = new ArrayList<>();
  private final Map<Hash, Hash> bundleOf = new HashMap<>();

  /**
   * Starts from the local snapshot if the version follows it, as a recent one nearly always does.
   */
  public static SeenVersion of(DocumentSource source, Base base) {
    SnapshotShelf.Saved saved = new SnapshotShelf(source, SnapshotShelf.Use.LOADING).load();
    if (saved != null) {
      SeenVersion recent = new SeenVersion(source, base.heads, saved);
      if (!saved.replay().isSpoiled() && base.names(recent.merged, recent.held)) {
        return recent;
      }
    }
    return new SeenVersion(source, base);
  }

  public static boolean isAt(Document document, Collection<Hash> heads) {
    return Set.copyOf(document.heads()).equals(Set.copyOf(heads));
  }

  private SeenVersion(DocumentSource source, Base base) {
    read(source, 0);
    Set<Hash> heldThen = base.held == null ? null : new VersionNames(source).heldBy(base.held);
    merged = new Document(source::isName);
    for (Change change : history.upTo(base.heads)) {
      boolean wasHeld = heldThen == null ? change.held() : heldThen.contains(change.id());
      if (wasHeld) {
        held.add(change.id());
      }
      merged.apply(change.withHeld(wasHeld));
    }
    if ((heldThen == null && base.held != null && !base.held.equals(VersionNames.tokenOf(held)))
        || endsBlindly(base)) {
      throw new Unknown();
    }
  }

  private SeenVersion(DocumentSource source, Set<Hash> heads, SnapshotShelf.Saved saved) {
    Replay replay = saved.replay();
    merged = replay.merged();
    tipsInSnapshot.addAll(replay.heldTips());
    for (Hash head : merged.heads()) {
      replay.bundlesOf(List.of(head)).forEach(bundle -> bundleOf.put(head, bundle));
    }
    read(source, SnapshotNote.decode(saved.note()).position());
    Set<Hash> past = history.pastOf(heads);
    history.all().stream().filter(change -> past.contains(change.id())).forEach(replay::apply);
    held.addAll(replay.held());
  }

  /** Whether this device made a head while changes were held, and has lost its note of which. */
  private boolean endsBlindly(Base base) {
    return history.all().stream()
        .anyMatch(
            change ->
                base.heads.contains(change.id())
                    && change.author().equals(base.bareOn)
                    && SeenMark.isIn(change));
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

  /** Every change that follows the version, held or not, and some others. */
  public List<Change> later() {
    List<Change> changes = history.all();
    changes.addAll(tipsInSnapshot);
    return changes;
  }

  /** As {@link Replay#sourcesOf}, which knows the bundles of the present heads only. */
  public List<Hash> sourcesOf(List<Hash> dependencies, Replay present) {
    List<Hash> bundles = present.bundlesOf(dependencies);
    dependencies.stream().filter(bundleOf::containsKey).map(bundleOf::get).forEach(bundles::add);
    return present.withFrontier(bundles);
  }
}
