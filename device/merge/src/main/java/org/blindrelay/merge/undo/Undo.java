package org.blindrelay.merge.undo;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.edit.Differ;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary edit that puts back what another edit's places held. A place is a field, a row, a
 * whole sentence, a file or the deletion mark. A redo is the undo of an undo.
 *
 * <pre>{@code
 * Undo undo = Undo.of(history, changes);
 * Hash made = commit(undo.base(), undo);
 * links.put(made, undo.links(document));
 * }</pre>
 */
public final class Undo implements Consumer<Transaction> {
  /** Takes an undo as steps, so that they can be spread over several changes. */
  public interface Listener extends Differ.Listener {
    /** A step of another kind, which is always small. */
    void step(Consumer<Transaction> step);
  }

  private final UndoSteps steps;

  /** That of the copy on which it was planned. The copy's state is let go. */
  private final History planned;

  private final boolean editsPresent;
  private final PublicKey author;

  /** What it makes of the members that it concerns. */
  private final Members result;

  Undo(UndoSteps steps, History planned, boolean editsPresent, PublicKey author, Members result) {
    this.steps = steps;
    this.planned = planned;
    this.editsPresent = editsPresent;
    this.author = author;
    this.result = result;
  }

  /**
   * Takes back one or more changes of one author, all or none of them.
   *
   * @param history one that {@link UndoHistory#startsBefore starts before} them
   * @throws UndoRefusedException if that cannot be done exactly
   */
  public static Undo of(UndoHistory history, Collection<Hash> edit) {
    UndoPlanner planner = new UndoPlanner(history, edit);
    Set<Hash> base = planner.versionWithoutRivals();
    if (base == null) {
      return planner.plan(true);
    }
    List<Hash> increments = planner.incrementsOfRivals();
    Undo undo = new UndoPlanner(history.upTo(base), edit).plan(false);
    if (!increments.isEmpty() && increments.size() <= TakeBackMark.MAX_CHANGES) {
      undo.steps.addSmall(made -> TakeBackMark.addIncrementsBeside(made, increments));
    }
    return undo;
  }

  /** The version to edit, or null for the present one. */
  public @Nullable List<Hash> base() {
    return editsPresent ? null : List.copyOf(planned.heads().keySet());
  }

  @Override
  public void accept(Transaction transaction) {
    checkVersion(transaction);
    steps.make(transaction);
  }

  /** Tells what {@link #accept} would write, however much that is. */
  public void list(Listener listener) {
    listener.step(this::checkVersion);
    steps.list(listener);
  }

  /** Its steps do what was planned only on the version for which they were planned. */
  private void checkVersion(Transaction transaction) {
    if (!Editor.of(transaction).history().heads().keySet().equals(planned.heads().keySet())) {
      throw new BlindrelayException(
          "the document's history on this device does not lead to its present version, so nothing"
              + " was undone; sync first");
    }
  }

  /**
   * Links what the undo restored to the originals. The device keeps this with the undo's last
   * change, and shares it with nobody. Without it, undoing an earlier edit of the same place may be
   * refused.
   *
   * @param present the document just after the undo
   */
  public byte[] links(Document present) {
    if (!editsPresent) {
      return LinkWriter.none(); // Plain values are found by their content.
    }
    Members made =
        new ExcerptReader(present.history, author, new Originals())
            .read(present.state(), result.byKey()::containsKey);
    if (!Json.equal(result.toJson(), made.toJson())) {
      throw new IllegalStateException("the document is not as the undo should have left it");
    }
    return new LinkWriter(planned, present.history).write(result, made);
  }
}
