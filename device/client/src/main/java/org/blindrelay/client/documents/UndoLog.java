package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.ChangeSummary;
import org.blindrelay.merge.Document;
import org.blindrelay.merge.PieceMark;
import org.blindrelay.merge.Reversal;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.UndoHistory;
import org.blindrelay.merge.UndoMark;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;

/**
 * This device's edits to one document, as stacks to undo and to redo.
 *
 * <p>Both follow from the history, in which a reversal's mark says what it took back. So an
 * ordinary edit stores nothing for them. A redo is the reversal of an undo. A private row says the
 * same as the mark, and is all there is for some undos of earlier releases.
 */
final class UndoLog {
  private static final int RECENT_BUNDLES = 64;

  /** An edit, and the changes that it takes back. */
  record Step(Reversal edit, Set<Hash> reversed) {
    /** Call it in the transaction that commits the edit. */
    void record(DocumentSource source, Hash change) {
      byte[] key = Rows.REVERSAL.key(source.address).id(change).toBytes();
      Batch batch = new Batch().put(PRIVATE, key, new Encoder().ids(reversed).toBytes());
      source.shared.verifiedStore().store().engine().write(batch);
    }
  }

  private final List<Change> history;
  private final UndoHistory undos;

  /** This device's edits and reversals that no reversal has taken back. */
  private final Set<Hash> standing = new HashSet<>();

  private final Set<Hash> toUndo = new LinkedHashSet<>();
  private final Set<Hash> pieces = new HashSet<>();

  /** The changes that go on with the edit of the one before. */
  private final Set<Hash> continuations = new HashSet<>();

  private final Set<Hash> toRedo = new LinkedHashSet<>();

  /** Whether a reversal took back something from before {@link #history}. */
  private boolean reachesBack;

  private UndoLog(PublicKey self, List<Change> history, UndoHistory undos) {
    this.history = history;
    this.undos = undos;
    for (Change change : history) {
      if (change.author().equals(self) && !change.held()) {
        take(change);
      }
    }
  }

  /**
   * Asks the log of the changes since the local snapshot, if they include all that the choice takes
   * and no correction is due, and otherwise the whole log. Their stacks have the same tops.
   */
  static <T> T ask(
      DocumentSource source,
      PublicKey self,
      List<Hash> heads,
      Function<UndoLog, Collection<Hash>> choice,
      Function<UndoLog, T> question) {
    try {
      RecentPast past = RecentPast.of(source, heads);
      if (past != null && !past.isCrossed()) {
        UndoLog recent =
            new UndoLog(
                self,
                past.changes(),
                new UndoHistory(past::start, past.changes(), reversalsOf(source)));
        Collection<Hash> chosen = choice.apply(recent);
        if (!recent.reachesBack
            && !chosen.isEmpty()
            && recent.standing.containsAll(chosen)
            && recent.undos.isEnoughFor(self)) {
          return question.apply(recent);
        }
      }
    } catch (SnapshotException e) {
      if (e.getCause() instanceof StoreException diskFailure) {
        throw diskFailure;
      }
    }
    History whole = History.of(source);
    UndoHistory undos = new UndoHistory(Document::new, whole.upTo(heads), reversalsOf(source));
    return question.apply(new UndoLog(self, PieceMark.finished(whole.all()), undos));
  }

  private static Map<Hash, List<Hash>> reversalsOf(DocumentSource source) {
    Map<Hash, List<Hash>> reversals = new HashMap<>();
    Engine engine = source.shared.verifiedStore().store().engine();
    byte[] prefix = Rows.REVERSAL.key(source.address).toBytes();
    engine.scan(
        PRIVATE,
        prefix,
        (key, value) -> {
          reversals.put(
              new Decoder(key, prefix.length, Hash.BYTES).hash(), new Decoder(value).hashes());
          return true;
        });
    return reversals;
  }

  /**
   * Whether the latest changes show that this device's last one is an ordinary edit. There is then
   * something to undo and nothing to redo, which takes no read of the history.
   */
  static boolean endsWithEdit(DocumentSource source, PublicKey self, List<Hash> heads) {
    History latest = new History();
    latest.add(source.keys, lastOwn(source, self), false);
    Map<Hash, List<Hash>> reversals = reversalsOf(source);
    // Unless it is a head, it may be a clone's copy of an edit from before a reversal.
    return latest.all().stream()
        .filter(change -> reversals.isEmpty() || heads.contains(change.id()))
        .anyMatch(
            change ->
                !reversals.containsKey(change.id())
                    && !UndoMark.isIn(change.plaintext())
                    && !ChangeSummary.isEmpty(change.plaintext()));
  }

  /** This device's last change that is not held, if that is recent; otherwise nothing. */
  private static List<org.blindrelay.format.Change> lastOwn(DocumentSource source, PublicKey self) {
    var own = source.unsealed();
    List<Long> positions =
        own.isEmpty()
            ? source.store().positions(source.address.topic(), 0, Integer.MAX_VALUE)
            : List.of();
    int oldest = Math.max(positions.size() - RECENT_BUNDLES, 0);
    for (int i = positions.size() - 1; i >= oldest && own.isEmpty(); i--) {
      Slice slice = source.slice(positions.get(i), source.store().entry(positions.get(i)).id());
      if (slice != null
          && slice.header().context().author().equals(self)
          && !source.isHeld(slice)) {
        own = slice.changes();
      }
    }
    return own.subList(Math.max(own.size() - 1, 0), own.size());
  }

  private void take(Change change) {
    List<Hash> reversed = undos.takenBackBy(change.id());
    if (reversed != null && reversed.isEmpty()) {
      return;
    } else if (reversed != null) {
      reachesBack |= !standing.containsAll(reversed);
      boolean isUndo = toUndo.containsAll(reversed);
      reversed.forEach(standing::remove);
      reversed.forEach(toUndo::remove);
      reversed.forEach(toRedo::remove);
      (isUndo ? toRedo : toUndo).add(change.id());
    } else if (!ChangeSummary.isEmpty(change.plaintext())) {
      toUndo.add(change.id());
      toRedo.clear();
      if (change.dependencies().stream().anyMatch(pieces::contains)) {
        continuations.add(change.id());
      }
      if (PieceMark.isIn(change)) {
        pieces.add(change.id());
      }
    } else {
      return;
    }
    standing.add(change.id());
  }

  /** The latest edit that can be undone, with all its pieces, or nothing. */
  List<Hash> nextUndo() {
    List<Hash> stack = new ArrayList<>(toUndo);
    int first = Math.max(stack.size() - 1, 0);
    while (first > 0
        && continuations.contains(stack.get(first))
        && pieces.contains(stack.get(first - 1))) {
      first--;
    }
    return stack.subList(first, stack.size());
  }

  List<Hash> nextRedo() {
    return new ArrayList<>(toRedo).subList(Math.max(toRedo.size() - 1, 0), toRedo.size());
  }

  /** The edit that takes back some of this device's changes. */
  Step reverse(Collection<Hash> changes) {
    Set<Hash> reversed = new HashSet<>(changes);
    Set<Hash> empty = new HashSet<>();
    history.stream()
        .filter(change -> reversed.contains(change.id()))
        .filter(change -> ChangeSummary.isEmpty(change.plaintext()))
        .forEach(change -> empty.add(change.id()));
    for (Hash change : changes) {
      if (!standing.contains(change) && !empty.contains(change)) {
        throw new BlindrelayException(
            ("change " + change.brief() + " is not this device's edit of the document, or is held")
                + " or already undone; see the document's history");
      }
    }
    Set<Hash> taken = new LinkedHashSet<>(changes);
    taken.retainAll(standing);
    return new Step(Reversal.of(undos, reversed, ChangeCipher.MAX_PLAINTEXT_BYTES), taken);
  }
}
