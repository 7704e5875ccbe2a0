package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.ConflictFinder.Finding;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.Suspects.AtSlot;
import org.blindrelay.merge.Suspects.Suspect;
import org.jspecify.annotations.Nullable;

/**
 * The conflicts that the {@link Intended} document has, and that the real one lacks even after a
 * {@link Correction}. Its mark names their places as {@link Reopened}.
 */
final class MissingConflicts {
  private static final Object DOUBLED = new Object();

  private final Correction correction;
  private final Intended intended;
  private final State real;

  private MissingConflicts(Correction correction) {
    this.correction = correction;
    this.intended = correction.intended;
    this.real = correction.editor.state();
  }

  /**
   * Their places in the real document. The two states tell where to look, so most reversals need no
   * more than that.
   *
   * @throws SnapshotException if the intended document was merged from a snapshot, and that is not
   *     enough to tell
   */
  static List<Path> places(Correction correction) {
    return new MissingConflicts(correction).places();
  }

  private List<Path> places() {
    State wanted = intended.wanted.state();
    Set<Path> suspected = suspected();
    boolean mayCover =
        !wanted.blind.isEmpty() || !intended.veils.isEmpty() || !wanted.veiled.isEmpty();
    if (intended.covered > 0 && (mayCover || !suspected.isEmpty() || !wanted.reopened.isEmpty())) {
      throw new SnapshotException(new FormatException("a conflict may lie before it"));
    }
    List<Path> places = new ArrayList<>();
    if (mayCover || !suspected.isEmpty()) {
      Predicate<Operation> concerns = mayCover ? any -> true : IntendedConflicts.about(suspected);
      for (Finding finding : IntendedConflicts.in(intended.withSteps(concerns))) {
        Path place = Reopened.placeOf(finding);
        if (mayCover
            || IntStream.rangeClosed(1, place.length)
                .mapToObj(place::prefix)
                .anyMatch(suspected::contains)) {
          places.add(inReal(place));
        }
      }
    }
    return places;
  }

  /** The intended document's places where the real one may offer less. */
  private Set<Path> suspected() {
    Set<Path> suspected = new HashSet<>();
    List<Suspect> wanted = Suspects.in(intended.wanted.state().value, intended.wanted.history);
    Map<Path, Set<Object>> offered = wanted.isEmpty() ? Map.of() : offered();
    for (Suspect suspect : wanted) {
      Path place = inReal(suspect.path());
      Set<Object> sides = sides(suspect);
      Set<Object> realSides = offered.getOrDefault(place, Set.of());
      // What was removed is offered as its history has it, and there no edit is undone.
      boolean isRecalled =
          suspect.needsHistory()
              || Stream.concat(sides.stream(), realSides.stream())
                  .anyMatch(Integer.class::isInstance);
      isRecalled |= suspect instanceof AtSlot at && hasOtherAuthors(at.slot(), place);
      sides.removeAll(realSides);
      sides.removeAll(values(Translation.slotAt(real, place)));
      if (!sides.isEmpty() || (isRecalled && intended.isAffected(suspect.path()))) {
        suspected.add(suspect.path());
      }
    }
    intended.doubledTexts().forEach(doubled -> suspected.add(doubled.text()));
    Set<List<Attachments.File>> contested = new HashSet<>(Attachments.contested(real));
    for (List<Attachments.File> rivals : Attachments.contested(intended.wanted.state())) {
      if (!contested.contains(rivals)) {
        suspected.add(Reopened.placeOfFile(rivals.get(0).name()));
      }
    }
    if (hasOtherDeletionThatMissedChanges()) {
      suspected.add(Reopened.DELETION);
    }
    return suspected;
  }

  /** A reversal writes rival values as its own, so only the history has their authors. */
  private boolean hasOtherAuthors(Slot wanted, Path place) {
    Slot slot = Translation.slotAt(real, place);
    return values(wanted).size() > 1 && (slot == null || !slot.writes().equals(wanted.writes()));
  }

  private Map<Path, Set<Object>> offered() {
    Map<Path, Set<Object>> offered = new HashMap<>();
    // Whether its own splices settle a clash shows only once it has an author.
    Set<Path> spliced = new HashSet<>();
    correction.editor.operations().stream()
        .filter(operation -> operation.kind().editsText())
        .forEach(operation -> spliced.add(operation.path()));
    for (Suspect suspect : Suspects.in(real.value, correction.editor.history())) {
      Set<Object> sides = sides(suspect);
      sides.removeIf(
          side -> side instanceof TextReview.Version && spliced.contains(suspect.path()));
      offered.put(suspect.path(), sides);
    }
    for (Rivals.Fork fork : correction.rivals.forks) {
      if (fork.write().kind() == Kind.SET) {
        offered
            .computeIfAbsent(fork.write().path(), unused -> new HashSet<>())
            .add(Json.print(fork.write().value().toJson()));
      }
    }
    return offered;
  }

  /** What competes at a place: values, versions of a text, and the changes that edited inside. */
  private static Set<Object> sides(Suspect suspect) {
    Set<Object> sides = new HashSet<>(suspect.editors());
    if (suspect instanceof AtSlot at) {
      sides.addAll(values(at.slot()));
      if (at.isDoubled()) {
        sides.add(DOUBLED);
      }
      TextReview review = at.review();
      if (review != null) {
        sides.addAll(review.versions());
        sides.addAll(review.joined);
      }
    }
    return sides;
  }

  private static Set<String> values(@Nullable Slot slot) {
    Set<String> values = new HashSet<>();
    if (slot != null) {
      slot.writes().forEach(write -> values.add(Json.print(slot.toJson(write.value()))));
      slot.survivors().forEach(survivor -> values.add(Json.print(survivor.toJson())));
    }
    return values;
  }

  private boolean hasOtherDeletionThatMissedChanges() {
    History history = intended.wanted.history;
    List<Integer> deleters = intended.wanted.state().deleters();
    return !deleters.isEmpty()
        && !deleters.equals(real.deleters())
        && IntStream.range(0, history.size())
            .filter(node -> !intended.isCancelled(node))
            .anyMatch(node -> deleters.stream().noneMatch(deleter -> history.saw(deleter, node)));
  }

  /** With each item on the way replaced by the copy that stands for it. */
  private Path inReal(Path wanted) {
    if (wanted.length == 0) {
      return wanted;
    }
    Path above = wanted.prefix(wanted.length - 1);
    Path parent = inReal(above);
    if (wanted.key != null) {
      return parent.key(wanted.key);
    }
    Slot slot = Translation.slotAt(real, parent);
    Long fresh = correction.inserted.get(wanted.item);
    if (fresh != null || slot == null) {
      return parent.item(fresh != null ? fresh : wanted.item);
    }
    long gone = wanted.item;
    for (long id : intended.copies.at(above).family(wanted.item)) {
      Slot item = slot.list().slot(id);
      if (item != null && item.isVisible()) {
        return parent.item(id);
      } else if (slot.list().lostEdits().containsKey(id)) {
        gone = id;
      }
    }
    return parent.item(gone);
  }
}
