package org.blindrelay.merge.undo;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.graph.PendingChanges;
import org.jspecify.annotations.Nullable;

/**
 * Works an undo out on one copy of a document, which it takes forward through the edit to the
 * present. On the way it compares the versions on either side of the edit.
 */
final class UndoPlanner {
  private final UndoHistory source;
  private final Document copy;
  private final PendingChanges pending;
  private final List<Change> edit;
  private final PublicKey author;
  private final Originals originals = new Originals();
  private final ExcerptReader reader;

  /** The document's keys under which the edit wrote. */
  private final Predicate<String> keys;

  /** One for each stretch of the edit that no other change interrupts, the latest first. */
  private final Deque<DocumentInverse> inverses = new ArrayDeque<>();

  /** The rows that later changes chose over a copy or another version. No undo removes them. */
  private final Set<Path> chosenRows = new HashSet<>();

  private final VersionExcerpt present;

  /** Refuses an edit that could never be undone. */
  UndoPlanner(UndoHistory source, Collection<Hash> changes) {
    this.source = source;
    copy = source.start().get();
    pending = new PendingChanges(source.changes());
    edit = pending.find(changes);
    author = edit.get(0).author();
    reader = new ExcerptReader(copy.history, author, originals);
    pending.takeUpTo(edit.get(0).dependencies()).forEach(copy::apply);
    keys = copy.exists() ? keysOf(edit) : key -> true;
    for (int next = 0; next < edit.size(); ) {
      advance(pending.takeUpTo(edit.get(next).dependencies()));
      next = invertStretch(next);
    }
    if (copy.hasHeld() && HeldSince.isBeneath(edit, copy.history, source.past())) {
      throw new UndoRefusedException(Reason.HELD);
    }
    if (inverses.stream().allMatch(DocumentInverse::isEmpty)) {
      throw new UndoRefusedException(Reason.NO_EFFECT);
    }
    advance(pending.takeRest());
    present = VersionExcerpt.of(copy, keys, reader);
  }

  /** Restoring a deleted document concerns all of it, as creating one does. */
  private static Predicate<String> keysOf(List<Change> edit) {
    Set<String> keys = new HashSet<>();
    for (Change change : edit) {
      for (Operation operation : ChangeSummary.operations(change.plaintext())) {
        if (operation.kind() == Operation.Kind.UNDELETE) {
          return key -> true;
        } else if (operation.kind().isInValue()) {
          keys.add(requireNonNull(operation.path().prefix(1).key));
        }
      }
    }
    return keys::contains;
  }

  /** Applies changes that followed the edit's start. Only their copies can stand for its places. */
  private void advance(List<Change> changes) {
    for (Change change : changes) {
      copy.apply(change);
      byte[] links = change.author().equals(author) ? source.links().apply(change.id()) : null;
      if (links != null) {
        originals.add(links, copy.history);
      }
    }
    Steps.of(changes::forEach, copy.history).forEach(UndoPlanner::isChoice, this::noteChoices);
  }

  private static boolean isChoice(Operation operation) {
    return GuessMark.isChoiceAt(operation, operation.path().length - 1);
  }

  private void noteChoices(List<Step> change) {
    for (Step step : change) {
      if (!step.held() && isChoice(step.operation())) {
        chosenRows.add(reader.routeOf(step.target().prefix(step.target().length - 1)));
      }
    }
  }

  /** Applies the edit's changes from an index until another comes between, and says how far. */
  private int invertStretch(int first) {
    VersionExcerpt before = VersionExcerpt.of(copy, keys, reader);
    ConflictedPlaces conflicts = conflicts();
    int next = first;
    do {
      pending.takeUpTo(List.of(edit.get(next++).id())).forEach(copy::apply);
    } while (next < edit.size() && !pending.hasAny(edit.get(next).dependencies()));
    DocumentInverse inverse = new DocumentInverse(before, VersionExcerpt.of(copy, keys, reader));
    if (!conflicts.isEmpty()
        && (inverse.wasMadeIn(conflicts) || !conflicts().containsAll(conflicts))) {
      throw new UndoRefusedException(Reason.MADE_IN_CONFLICT);
    }
    inverses.addFirst(inverse);
    return next;
  }

  private ConflictedPlaces conflicts() {
    return new ConflictedPlaces(copy, keys, source.past(), reader);
  }

  /**
   * The undo, as an edit of the version that the history leads to.
   *
   * @param isPresent false if the history was cut short, at {@link #versionWithoutRivals}
   */
  Undo plan(boolean isPresent) {
    UndoTarget root =
        new UndoTarget(Path.ROOT, "", conflicts(), new UndoSteps(copy.history), copy.state().twins);
    VersionExcerpt result = present;
    for (DocumentInverse inverse : inverses) {
      result = inverse.apply(result, root);
    }
    if (wroteAt(ConflictedPlaces.inside(chosenRows))) {
      throw new UndoRefusedException(Reason.CHANGED);
    }
    for (int from = 0; from < edit.size(); from += TakeBackMark.MAX_CHANGES) {
      List<Hash> ids = new ArrayList<>();
      edit.subList(from, Math.min(from + TakeBackMark.MAX_CHANGES, edit.size()))
          .forEach(change -> ids.add(change.id()));
      root.steps().addSmall(undo -> TakeBackMark.add(undo, ids));
    }
    return new Undo(root.steps(), copy.history, isPresent, author, result.value());
  }

  /**
   * If all that the edit wrote stands beside rival values, the version of this device's writes. An
   * undo that is made there replaces only those. Otherwise null.
   */
  @Nullable Set<Hash> versionWithoutRivals() {
    Set<Hash> version = new TreeSet<>();
    edit.forEach(change -> version.add(change.id()));
    Predicate<Slot.Write> addIfOwn =
        write -> {
          boolean isOwn = reader.isOwn(write.node());
          if (isOwn) {
            version.add(copy.history.ids.id(write.node()));
          }
          return isOwn;
        };
    // Undoing one value could end its row's conflict, whose outcomes differ in others too.
    return inverses.stream().allMatch(inverse -> inverse.standsBesideRivals(present, addIfOwn))
            && !wroteAt(conflicts().ofContainers())
        ? version
        : null;
  }

  /** The changes whose increments are added to rival figures under the edit's keys. */
  List<Hash> incrementsOfRivals() {
    Set<Hash> found = new TreeSet<>();
    addIncrementsOfRivals(present.value(), found);
    return List.copyOf(found);
  }

  private void addIncrementsOfRivals(Excerpt part, Set<Hash> found) {
    if (part instanceof Excerpt.Members members) {
      members.byKey().values().forEach(member -> addIncrementsOfRivals(member, found));
    } else if (part instanceof Excerpt.Rows rows) {
      rows.items().forEach(row -> addIncrementsOfRivals(row.value(), found));
    } else if (part instanceof Excerpt.Scalar number && number.writes().all().size() > 1) {
      number.increments().entrySet().stream()
          .filter(added -> added.getValue().signum() != 0)
          .forEach(added -> found.add(copy.history.ids.id(added.getKey())));
    }
  }

  private boolean wroteAt(ConflictedPlaces places) {
    return inverses.stream().anyMatch(inverse -> inverse.wasMadeIn(places));
  }
}
