package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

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

  private final Intended intended;
  private final Set<Hash> undone;
  private final boolean isMarked;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Path> reopened = new ArrayList<>();
  private @Nullable Correction correction;
  private final int bytes;

  private Reversal(Intended intended, Set<Hash> undone, boolean isMarked) {
    this.intended = intended;
    this.undone = undone;
    this.isMarked = isMarked;
    bytes = intended.now.edit(this::plan).size() + SPARE_BYTES;
  }

  /**
   * Takes back some changes of one author.
   *
   * @param maxBytes the most that a change can hold. A reversal goes without a mark if it must, and
   *     loses no conflict by that.
   */
  public static Reversal of(UndoHistory history, Set<Hash> reversed, int maxBytes) {
    Set<Hash> undone = history.withUnmarked(reversed);
    Intended intended = Intended.of(history, undone);
    // A document that goes keeps its value, on which a later put builds. So that is an edit.
    Reversal reversal = new Reversal(intended, undone, intended.wanted.exists());
    boolean needsMark = !reversal.reopened.isEmpty() || !reversal.forks().isEmpty();
    return reversal.bytes <= maxBytes || needsMark
        ? reversal
        : new Reversal(intended, undone, false);
  }

  /**
   * Completes the reversals of a document that {@link Document#isCrossed is crossed}, or only says
   * that they are complete. Devices that do so at once write the same, or copies that the next
   * correction removes.
   */
  public static Reversal correcting(UndoHistory history) {
    return new Reversal(Intended.of(history, Set.of()), Set.of(), true);
  }

  /** At least the size of its largest change. */
  public int bytes() {
    return bytes;
  }

  private void plan(Transaction trial) {
    if (undone.isEmpty() || intended.wanted.exists()) {
      correction = new Correction(trial, intended, !undone.isEmpty(), isMarked);
    } else {
      trial.delete();
    }
    operations.addAll(trial.editor.operations());
    if (isMarked) {
      reopened.addAll(MissingConflicts.places(requireNonNull(correction)));
      UndoMark.write(trial.editor, intended.covered, correction.originals, reopened, undone);
    }
  }

  private List<Rivals.Fork> forks() {
    return correction == null ? List.of() : correction.rivals.forks;
  }

  /**
   * Makes its changes, and returns the one that does the taking back. If it throws, none of them
   * may be kept.
   */
  public Hash commit(Sink sink) {
    Consumer<Transaction> first = this::checkVersion;
    if (correction != null && correction.rivals.hasLosers) {
      // Makes the next one the deepest.
      sink.commit(null, first.andThen(edit(List.of(), List.of(), List.of(), Set.of())));
      first = unchecked -> {};
    }
    List<Long> originals = correction == null ? List.of() : correction.originals;
    Hash reversal = sink.commit(null, first.andThen(edit(operations, originals, reopened, undone)));
    for (Rivals.Fork fork : forks()) {
      Set<Hash> base = new TreeSet<>();
      fork.base().forEach(node -> base.add(intended.now.history.ids.id(node)));
      sink.commit(
          List.copyOf(base), edit(List.of(fork.write()), fork.originals(), List.of(), Set.of()));
    }
    if (!forks().isEmpty()) {
      sink.commit(null, this::joinForks);
    }
    return reversal;
  }

  /** Its operations do what was planned only on the version for which they were planned. */
  private void checkVersion(Transaction transaction) {
    Set<Hash> heads = transaction.editor.history().heads().keySet();
    if (!heads.equals(intended.now.history.heads().keySet())) {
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
    UndoMark.write(editor, intended.covered, List.of(), places, Set.of());
  }

  private Consumer<Transaction> edit(
      List<Operation> steps, List<Long> originals, List<Path> places, Set<Hash> named) {
    return transaction -> {
      Editor editor = transaction.editor;
      LongUnaryOperator there = id -> intended.now.history.renumber(id, editor.history());
      for (Operation step : steps) {
        Place place = new Place(there.applyAsLong(step.place().element()), step.place().before());
        Path path = step.path().withItems(there);
        long subject = there.applyAsLong(step.subject());
        editor.repeat(new Operation(step.kind(), path, place, subject, step.value(), Ids.START));
      }
      if (isMarked) {
        List<Long> ids = new ArrayList<>(originals);
        ids.replaceAll(there::applyAsLong);
        List<Path> paths = new ArrayList<>(places);
        paths.replaceAll(path -> path.withItems(there));
        UndoMark.write(editor, intended.covered, ids, paths, named);
      }
    };
  }
}
