package org.blindrelay.client.documents;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.history.RecentPast;
import org.blindrelay.client.documents.history.SeenVersion;
import org.blindrelay.client.documents.snapshots.SnapshotShelf.Use;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.undo.Undo;
import org.blindrelay.merge.undo.UndoHistory;

/** Takes back a step of an {@link UndoLog}, with an ordinary edit. Needs the lock. */
final class Undoer {
  private final Documents documents;
  private final DocumentSource source;
  private final UndoLinks links;

  Undoer(Documents documents, DocumentSource source) {
    this.documents = documents;
    this.source = source;
    this.links = new UndoLinks(source);
  }

  /** Returns the new change, or drops the chosen step and throws {@link UndoRefusedException}. */
  Hash takeBack(Function<UndoLog, List<Hash>> choice, Consumer<Transaction> mark, String ifNone) {
    UndoLog log = new UndoLog(source);
    List<Hash> step = choice.apply(log);
    if (step.isEmpty()) {
      throw new BlindrelayException(ifNone);
    }
    documents.committer.checkWritable(source.address.space());
    try {
      Undo undo =
          documents.cache.with(
              source.address, now -> Undo.of(historyOf(step, now.merged().heads()), step));
      Hash change = commit(undo, mark);
      log.record(change, step);
      links.add(change, documents.show(source.address, true, undo::links));
      return change;
    } catch (UndoRefusedException refusal) {
      log.drop(step);
      throw refusal;
    }
  }

  /** From the latest snapshot that lies before the step, or else from the start. */
  private UndoHistory historyOf(List<Hash> step, List<Hash> heads) {
    StoredPast past = new StoredPast(source, false);
    for (Use use : List.of(Use.LOADING, Use.UNDOING)) {
      RecentPast recent = RecentPast.of(source, use, heads);
      if (recent != null) {
        UndoHistory history = new UndoHistory(recent::start, recent.changes(), past, links::of);
        if (history.startsBefore(step)) {
          return history;
        }
      }
    }
    return new UndoHistory(Document::new, History.of(source).upTo(heads), past, links::of);
  }

  private Hash commit(Undo undo, Consumer<Transaction> mark) {
    List<Hash> version = undo.base();
    SeenVersion.Base base = version == null ? null : SeenVersion.Base.asHeldNow(version);
    try {
      return documents.committer.commit(
          new Committer.Request(source.address, undo.andThen(mark), List.of(), true, base));
    } catch (Edit.TooLong | Draft.Full e) {
      if (base != null) {
        throw new TooLargeException("an undo beside that conflict", "choose a version there");
      }
      return documents.committer.commitInPieces(
          source.address, copy -> Pieces.of(undo, copy), mark);
    }
  }
}
