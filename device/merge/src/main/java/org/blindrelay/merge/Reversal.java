package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The edit that takes some changes back, and leaves all others' work alone.
 *
 * <p>It is the {@link Correction} that leads to the {@link Intended} document, written with
 * ordinary operations and ended by an {@link UndoMark}. It is worked out on a copy of the document,
 * and made again on the real one.
 */
public final class Reversal {
  /** Stores one change, and returns its id. */
  @FunctionalInterface
  public interface Sink {
    /**
     * Makes the edit.
     *
     * @param base the version to edit, or null for the present one
     */
    Hash commit(@Nullable List<Hash> base, Consumer<Transaction> edit);
  }

  /** The references in a change take more room on a deeper version. */
  private static final int SPARE_BYTES = 1024;

  /** The most that one original or one undone change takes in a mark. */
  private static final int BYTES_PER_NAME = 24;

  /** That of the copy. The merged documents are let go, as the next part needs their room. */
  private final History history;

  private final int covered;
  private final Set<Hash> undone;
  private final int maxBytes;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Path> reopened = new ArrayList<>();
  private final List<Long> originals = new ArrayList<>();
  private final List<Rivals.Fork> forks = new ArrayList<>();
  private boolean hasLosers;

  /** With its whole mark. */
  private final int bytes;

  private boolean isWhole = true;

  private Reversal(UndoHistory history, Set<Hash> undone, int maxBytes) {
    Intended intended = Intended.of(history, undone);
    this.history = intended.now.history;
    this.covered = intended.covered;
    this.undone = undone;
    this.maxBytes = maxBytes;
    bytes = intended.now.edit(trial -> plan(trial, intended)).size() + SPARE_BYTES;
  }

  /**
   * Takes back some changes of one author.
   *
   * @param maxBytes the most that a change can hold. A longer mark starts in changes of its own.
   */
  public static Reversal of(UndoHistory history, Set<Hash> reversed, int maxBytes) {
    return new Reversal(history, history.withUnmarked(reversed), maxBytes);
  }

  /**
   * Completes the reversals of a document that {@link Document#isCrossed is crossed}, or only says
   * that they are complete. Devices that do so at once write the same, or copies that the next
   * correction removes.
   */
  public static Reversal correcting(UndoHistory history, int maxBytes) {
    return new Reversal(history, Set.of(), maxBytes);
  }

  /**
   * Whether it does all that is to be done. If that does not fit in a change it does a part, and
   * leaves the document crossed, for {@link #correcting} to go on with.
   */
  public boolean isWhole() {
    return isWhole;
  }

  private void plan(Transaction trial, Intended intended) {
    trial.editor.stopAfter(maxBytes);
    Correction correction = new Correction(trial, intended, !undone.isEmpty());
    try {
      correction.make();
    } catch (Draft.Full e) {
      isWhole = false;
    }
    operations.addAll(trial.editor.operations());
    originals.addAll(correction.originals);
    isWhole &=
        !ReversalPart.cut(operations, originals, trial.editor.history(), maxBytes - SPARE_BYTES);
    if (!isWhole) {
      trial.editor.operations().clear();
      return;
    }
    trial.editor.stopAfter(Long.MAX_VALUE);
    forks.addAll(correction.rivals.forks);
    hasLosers = correction.rivals.hasLosers;
    reopened.addAll(MissingConflicts.places(correction));
    UndoMark.write(trial.editor, covered, originals, reopened, undone);
  }

  /**
   * Makes its changes, and returns the one that does the taking back. If it throws, none of them
   * may be kept.
   */
  public Hash commit(Sink sink) {
    List<Consumer<Transaction>> edits = new ArrayList<>();
    if (bytes > maxBytes || !isWhole) {
      edits.addAll(parts());
      edits.add(edit(operations, List.of(), reopened, Set.of()));
    } else {
      if (hasLosers) {
        // Makes the next one the deepest.
        edits.add(edit(List.of(), List.of(), List.of(), Set.of()));
      }
      edits.add(edit(operations, originals, reopened, undone));
    }
    Consumer<Transaction> check = this::checkVersion;
    Hash reversal = sink.commit(null, check.andThen(edits.get(0)));
    for (Consumer<Transaction> edit : edits.subList(1, edits.size())) {
      reversal = sink.commit(null, edit);
    }
    for (Rivals.Fork fork : forks) {
      Set<Hash> base = new TreeSet<>();
      fork.base().forEach(node -> base.add(history.ids.id(node)));
      sink.commit(
          List.copyOf(base), edit(List.of(fork.write()), fork.originals(), List.of(), Set.of()));
    }
    if (!forks.isEmpty()) {
      sink.commit(null, this::joinForks);
    }
    return reversal;
  }

  /** At least one change, with all that the mark names but for the reopened places. */
  private List<Consumer<Transaction>> parts() {
    List<Hash> named = new ArrayList<>(new TreeSet<>(undone));
    int size = maxBytes / (2 * BYTES_PER_NAME);
    List<Consumer<Transaction>> parts = new ArrayList<>();
    for (int from = 0; from <= Math.max(originals.size(), named.size()); from += size) {
      List<Long> ids = slice(originals, from, size);
      List<Hash> changes = slice(named, from, size);
      parts.add(
          part -> UndoMark.writePart(part.editor, covered, renumber(ids, part.editor), changes));
    }
    return parts;
  }

  private static <T> List<T> slice(List<T> all, int from, int size) {
    return all.subList(Math.min(from, all.size()), Math.min(from + size, all.size()));
  }

  private List<Long> renumber(List<Long> ids, Editor editor) {
    List<Long> there = new ArrayList<>(ids);
    there.replaceAll(id -> history.renumber(id, editor.history()));
    return there;
  }

  /** Its operations do what was planned only on the version for which they were planned. */
  private void checkVersion(Transaction transaction) {
    Set<Hash> heads = transaction.editor.history().heads().keySet();
    if (!heads.equals(history.heads().keySet())) {
      throw new BlindrelayException(
          "the document's history on this device does not lead to its present version, so nothing"
              + " was undone; sync first");
    }
  }

  /** Says that the forks cross nothing. */
  private void joinForks(Transaction transaction) {
    Editor editor = transaction.editor;
    List<Path> places = new ArrayList<>(editor.state().reopened.places());
    places.sort(Comparator.comparing(place -> place.digest(editor.history())));
    UndoMark.write(editor, covered, List.of(), places, Set.of());
  }

  private Consumer<Transaction> edit(
      List<Operation> steps, List<Long> copied, List<Path> places, Set<Hash> named) {
    return transaction -> {
      Editor editor = transaction.editor;
      LongUnaryOperator there = id -> history.renumber(id, editor.history());
      for (Operation step : steps) {
        Place place = new Place(there.applyAsLong(step.place().element()), step.place().before());
        Path path = step.path().withItems(there);
        long subject = there.applyAsLong(step.subject());
        editor.repeat(new Operation(step.kind(), path, place, subject, step.value(), Ids.START));
      }
      List<Path> paths = new ArrayList<>(places);
      paths.replaceAll(path -> path.withItems(there));
      if (isWhole) {
        UndoMark.write(editor, covered, renumber(copied, editor), paths, named);
      } else {
        UndoMark.writeUnfinished(editor, covered);
      }
    };
  }
}
