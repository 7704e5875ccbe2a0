package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.ReviewNotes;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.history.RecentPast;
import org.blindrelay.client.documents.history.SeenVersion;
import org.blindrelay.client.documents.snapshots.SnapshotShelf.Use;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.undo.Undo;
import org.blindrelay.merge.undo.UndoHistory;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns the new change, or drops the chosen step and throws {@link UndoRefusedException}.
   *
   * @param earlier the heads of the version to edit, if not the present one. The undo must be
   *     possible in both.
   */
  Hash takeBack(
      Function<UndoLog, List<Hash>> choice,
      @Nullable List<Hash> earlier,
      Consumer<Transaction> mark,
      String ifNone) {
    List<Change> version = earlier == null ? List.of() : History.of(source).upTo(earlier);
    UndoLog log = new UndoLog(source);
    List<Hash> step = choice.apply(log);
    if (step.isEmpty()) {
      throw new BlindrelayException(ifNone);
    }
    if (earlier != null && !version.stream().map(Change::id).collect(toSet()).containsAll(step)) {
      throw new BlindrelayException(
          "that version lacks an edit that is to be undone; read the document again");
    }
    documents.committer.checkWritable(source.address.space());
    try {
      Undo undo =
          documents.cache.with(
              source.address, now -> Undo.of(historyOf(step, now.merged().heads()), step));
      if (earlier != null) {
        undo = Undo.of(new UndoHistory(Document::new, version, version::forEach, links::of), step);
      }
      Document present = documents.cache.with(source.address, now -> now.merged());
      Consumer<Transaction> guarded =
          edit -> {
            if (edit.isDeleted() && isSignedOrReviewedAfter(step, present)) {
              throw new UndoRefusedException(UndoRefusedException.Reason.CHANGED);
            }
            mark.accept(edit);
          };
      Hash change = commit(undo, undo.base() == null ? earlier : undo.base(), guarded);
      log.record(change, step);
      links.add(
          change,
          earlier == null
              ? documents.show(source.address, true, undo::links)
              : undo.links(History.of(source).at(List.of(change), source::isName)));
      return change;
    } catch (UndoRefusedException refusal) {
      log.drop(step);
      throw refusal;
    }
  }

  /** Those are others' work too, though they change no value, and a deletion would hide them. */
  private boolean isSignedOrReviewedAfter(List<Hash> step, Document present) {
    StoredPast past = new StoredPast(source, false);
    Set<Hash> marks = new HashSet<>();
    past.seals().all().forEach(seal -> marks.add(seal.change()));
    new ReviewNotes(present, past.marked(), past::seals)
        .all()
        .forEach(note -> marks.add(note.change()));
    return !marks.isEmpty() && !History.of(source).pastOf(step).containsAll(marks);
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

  private Hash commit(Undo undo, @Nullable List<Hash> version, Consumer<Transaction> mark) {
    SeenVersion.Base base = version == null ? null : SeenVersion.Base.asHeldNow(version);
    try {
      return documents.committer.commit(
          new Committer.Request(source.address, undo.andThen(mark), List.of(), true, base));
    } catch (Edit.TooLong | Draft.Full e) {
      if (undo.base() != null) {
        throw new TooLargeException("an undo beside that conflict", "choose a version there");
      } else if (base != null) {
        throw new TooLargeException("an undo in an earlier version", "read the document again");
      }
      return documents.committer.commitInPieces(
          source.address, copy -> Pieces.of(undo, copy), mark);
    }
  }
}
