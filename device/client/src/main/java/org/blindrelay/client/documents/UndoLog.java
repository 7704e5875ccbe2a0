package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.OwnChanges;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * This device's edits to one document, as stacks to undo and to redo. Needs the lock.
 *
 * <p>Both follow from the device's changes, read from the latest backwards, and from a private row
 * for each <em>reversal</em> that says what it took back. So an ordinary edit stores nothing for
 * them. An undo reverses an edit or a redo, and a redo reverses an undo. Each log answers one
 * question, with changes in the order in which they were made.
 */
final class UndoLog {
  private final DocumentSource source;
  private final Engine engine;
  private final OwnChanges own;
  private final Map<Hash, List<Hash>> reversals = new HashMap<>();
  private final Set<Hash> reversed = new HashSet<>();

  /** What was taken back by reversals of earlier releases that have a mark, and lost their row. */
  private final List<Predicate<Hash>> marks = new ArrayList<>();

  UndoLog(DocumentSource source) {
    this.source = source;
    this.engine = source.shared.verifiedStore().store().engine();
    this.own = new OwnChanges(source);
    byte[] prefix = source.address.key(PrivateRow.REVERSAL);
    engine.scan(
        PRIVATE,
        prefix,
        (key, value) -> {
          reversals.put(
              new Decoder(key, prefix.length, Hash.BYTES).hash(), new Decoder(value).hashes());
          return true;
        });
    reversals.values().forEach(reversed::addAll);
  }

  /** For a salvage: what an undo took back stands again if that undo is lost. */
  static void forgetLostReversals(DocumentSource.Shared shared, Hash space) {
    Engine engine = shared.verifiedStore().store().engine();
    for (Address address : new LinkedHashSet<>(Address.scan(engine, PrivateRow.REVERSAL, space))) {
      UndoLog log = new UndoLog(new DocumentSource(shared, address));
      try {
        new StoredPast(log.source, false).forEach(change -> log.reversals.remove(change.id()));
      } catch (StoredPast.Unavailable e) {
        continue; // They may be in the bundle that a sync will mend.
      }
      log.reversals
          .keySet()
          .forEach(
              lost ->
                  engine.write(new Batch().delete(PRIVATE, log.key(PrivateRow.REVERSAL, lost))));
    }
  }

  /** The latest edit or redo that is still on its stack, with all its pieces, or nothing. */
  List<Hash> nextUndo() {
    Change step = previousStep(id -> isOnAStack(id) && !isUndo(id));
    return step == null ? List.of() : oldestFirst(withPieces(step));
  }

  /** The latest undo that is still on its stack and that no edit follows, or nothing. */
  List<Hash> nextRedo() {
    Change step = previousStep(id -> !isReversal(id) || (isOnAStack(id) && isUndo(id)));
    return step == null || !isReversal(step.id()) ? List.of() : oldestFirst(withPieces(step));
  }

  /** These changes with their pieces. Throws unless each is this device's, and stands. */
  List<Hash> named(Collection<Hash> ids) {
    Set<Hash> missing = new HashSet<>(ids);
    List<Hash> found = new ArrayList<>();
    while (!missing.isEmpty()) {
      Change change = own.previous(missing::contains);
      if (change == null || reversed.contains(change.id())) {
        throw new BlindrelayException(
            ("change " + (change == null ? missing.iterator().next() : change.id()).brief())
                + " is not this device's edit of the document, or is held or already undone; see"
                + " the document's history");
      }
      List<Hash> pieces = withPieces(change);
      pieces.forEach(missing::remove);
      found.addAll(pieces);
    }
    return oldestFirst(found);
  }

  /** Call it in the transaction that commits the reversal. */
  void record(Hash reversal, List<Hash> step) {
    byte[] ids = new Encoder().ids(step).toBytes();
    engine.write(new Batch().put(PRIVATE, key(PrivateRow.REVERSAL, reversal), ids));
  }

  /** Takes a refused step off its stack. It can still be asked for by name. */
  void drop(List<Hash> step) {
    Batch batch = new Batch();
    step.forEach(change -> batch.put(PRIVATE, key(PrivateRow.REFUSED_UNDO, change), new byte[0]));
    engine.write(batch);
  }

  /** Passes over empty changes and pieces, and the corrections that earlier releases wrote. */
  private @Nullable Change previousStep(Predicate<Hash> isWanted) {
    for (Change change = own.previous(isWanted); change != null; change = own.previous(isWanted)) {
      if (isReversal(change.id())) {
        return change;
      } else if (UndoMark.isIn(change.plaintext())) {
        marks.add(UndoMark.names(change.plaintext()));
      } else if (!ChangeSummary.isEmpty(change.plaintext()) && !PieceMark.isIn(change)) {
        return change;
      }
    }
    return null;
  }

  /** The change that was read last, and then the pieces before it. */
  private List<Hash> withPieces(Change last) {
    List<Hash> pieces = new ArrayList<>();
    for (Change piece = last; piece != null; piece = own.previousPiece(piece)) {
      pieces.add(piece.id());
    }
    return pieces;
  }

  private static List<Hash> oldestFirst(List<Hash> latestFirst) {
    Collections.reverse(latestFirst);
    return latestFirst;
  }

  private boolean isOnAStack(Hash change) {
    return !reversed.contains(change)
        && marks.stream().noneMatch(names -> names.test(change))
        && engine.getUnlessDamaged(PRIVATE, key(PrivateRow.REFUSED_UNDO, change)) == null;
  }

  private boolean isReversal(Hash change) {
    return !targetsOf(change).isEmpty();
  }

  private boolean isUndo(Hash change) {
    boolean isUndo = false;
    for (List<Hash> targets = targetsOf(change);
        !targets.isEmpty();
        targets = targetsOf(targets.get(targets.size() - 1))) {
      isUndo = !isUndo;
    }
    return isUndo;
  }

  private List<Hash> targetsOf(Hash change) {
    return reversals.getOrDefault(change, List.of());
  }

  private byte[] key(PrivateRow kind, Hash change) {
    return source.address.begin(kind).id(change).toBytes();
  }
}
