package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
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
   * @param maxBytes the most that a change can hold. A reversal goes without a mark if it must.
   */
  public static Reversal of(UndoHistory history, Set<Hash> reversed, int maxBytes) {
    Set<Hash> undone = history.withUnmarked(reversed);
    Intended intended = Intended.of(history, undone);
    // A document that goes keeps its value, on which a later put builds. So that is an edit.
    Reversal reversal = new Reversal(intended, undone, intended.wanted.exists());
    return reversal.bytes <= maxBytes ? reversal : new Reversal(intended, undone, false);
  }

  /**
   * Completes an author's reversals, if changes that they had not seen call for that. Devices that
   * do so at once write the same, or copies that the next completion removes.
   */
  public static @Nullable Reversal completing(UndoHistory history, PublicKey self, int maxBytes) {
    if (!history.isCrossed(self)) {
      return null;
    }
    Reversal reversal = new Reversal(Intended.of(history, Set.of()), Set.of(), true);
    boolean isEmpty = reversal.operations.isEmpty() && reversal.forks().isEmpty();
    return isEmpty || reversal.bytes > maxBytes ? null : reversal;
  }

  private void plan(Transaction trial) {
    if (undone.isEmpty() || intended.wanted.exists()) {
      correction = new Correction(trial, intended, !undone.isEmpty(), isMarked);
    } else {
      trial.delete();
    }
    operations.addAll(trial.editor.operations());
    if (isMarked) {
      UndoMark.write(trial.editor, intended.covered, requireNonNull(correction).originals, undone);
    }
  }

  private List<Rivals.Fork> forks() {
    return correction == null ? List.of() : correction.rivals.forks;
  }

  /** Makes its changes, and returns the one that does the taking back. */
  public Hash commit(Sink sink) {
    if (correction != null && correction.rivals.hasLosers) {
      sink.commit(null, edit(List.of(), List.of(), Set.of())); // Makes the next one the deepest.
    }
    List<Long> originals = correction == null ? List.of() : correction.originals;
    Hash reversal = sink.commit(null, edit(operations, originals, undone));
    for (Rivals.Fork fork : forks()) {
      Set<Hash> base = new TreeSet<>();
      fork.base().forEach(node -> base.add(intended.now.history.ids.id(node)));
      sink.commit(List.copyOf(base), edit(List.of(fork.write()), fork.originals(), Set.of()));
    }
    return reversal;
  }

  private Consumer<Transaction> edit(List<Operation> steps, List<Long> originals, Set<Hash> named) {
    return transaction -> {
      Editor editor = transaction.editor;
      for (Operation step : steps) {
        Place place = new Place(renumber(step.place().element(), editor), step.place().before());
        Path path = renumber(step.path(), editor);
        long subject = renumber(step.subject(), editor);
        editor.repeat(new Operation(step.kind(), path, place, subject, step.value(), Ids.START));
      }
      if (isMarked) {
        List<Long> ids = new ArrayList<>(originals);
        ids.replaceAll(id -> renumber(id, editor));
        UndoMark.write(editor, intended.covered, ids, named);
      }
    };
  }

  private Path renumber(Path path, Editor to) {
    if (path.length == 0) {
      return path;
    }
    Path parent = renumber(path.prefix(path.length - 1), to);
    return path.key == null ? parent.item(renumber(path.item, to)) : parent.key(path.key);
  }

  /** Each copy of a document numbers its changes in its own way. */
  private long renumber(long id, Editor to) {
    if (id == Ids.START) {
      return id;
    }
    History from = intended.now.history;
    int node = Ids.node(id);
    int there = node == from.size() ? to.node() : to.history().ids.find(from.ids.id(node), 0);
    return Ids.of(there, Ids.code(id));
  }
}
