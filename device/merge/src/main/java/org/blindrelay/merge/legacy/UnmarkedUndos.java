package org.blindrelay.merge.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.blindrelay.merge.crdt.HeldChanges;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.HeldSince.Target;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.crdt.Twins;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.past.Restoration;
import org.blindrelay.merge.past.RestoredFile;

/**
 * Finds the undos of 0.4.0, which have no mark, beside work that has been held since. Each leaves a
 * place just as an earlier edit by its author found it, but for what others did in between. So does
 * going back, or typing the old value again, and those are questioned too.
 */
public final class UnmarkedUndos {
  private final History history;

  /** The edits whose authors were shown such work, each with what was held for its author. */
  private final Map<Integer, IntPredicate> exposed = new HashMap<>();

  /** The sign-offs that were made in knowledge of all that is held. They accepted what showed. */
  private final Set<Integer> signOffs = new HashSet<>();

  public final List<Restoration> found = new ArrayList<>();

  public UnmarkedUndos(HeldChanges held, History history, Steps past) {
    this.history = history;
    past.forEach(operation -> true, change -> note(change, held));
    if (exposed.size() < 2) {
      return;
    }
    Set<Target> targets = new HashSet<>();
    HeldSince.beneath(past.only(exposed::containsKey), history, past)
        .values()
        .forEach(replaced -> replaced.forEach(each -> targets.add(Restoration.disputed(each))));
    PathHistory recall =
        new PathHistory(
            targets.stream()
                .filter(each -> !each.isFile())
                .map(Target::path)
                .collect(Collectors.toList()),
            past);
    for (Target target : targets) {
      List<Step> steps =
          target.isFile()
              ? new ArrayList<>(RestoredFile.writesOf(target.path(), history, past).values())
              : recall.at(target.path());
      steps.stream()
          .map(Step::node)
          .filter(exposed::containsKey)
          .distinct()
          .sorted(history::compare)
          .collect(Collectors.groupingBy(history.ids::author))
          .values()
          .forEach(edits -> search(target, edits, steps));
    }
  }

  private void note(List<Step> change, HeldChanges held) {
    int node = change.get(0).node();
    if (change.get(0).held()) {
      return;
    }
    if (held.showedTo(change)) {
      exposed.put(node, HeldSince.heldFor(change, history));
    } else if (change.stream().anyMatch(step -> TextMark.SIGN_OFF.is(step.operation()))) {
      signOffs.add(node);
    }
  }

  /** Goes through the place's history as the author of these edits had it. */
  private void search(Target target, List<Integer> edits, List<Step> steps) {
    NavigableMap<Integer, List<Step>> unapplied =
        steps.stream()
            .collect(Collectors.groupingBy(Step::node, TreeMap::new, Collectors.toList()));
    Slot slot = new Slot();
    Twins twins = new Twins();
    FoundStates states = new FoundStates();
    NavigableMap<Integer, Integer> firstUndone = new TreeMap<>();
    for (int i = 0; i < edits.size(); i++) {
      int edit = edits.get(i);
      Removed.replayOn(
          slot, twins, target.path(), take(unapplied.headMap(edit, false), edit), history);
      states.before(i, slot);
      Removed.replayOn(
          slot, twins, target.path(), take(unapplied.subMap(edit, edit + 1), edit), history);
      int first = states.goneBackTo(i, slot);
      if (first < i && signOffs.stream().noneMatch(signOff -> history.saw(signOff, edit))) {
        firstUndone.put(i, first);
      }
    }
    // An undo is redone by a later one that goes back to between it and the first edit that it
    // undid.
    NavigableSet<Integer> goneBackTo = new TreeSet<>();
    firstUndone
        .descendingMap()
        .forEach(
            (undo, first) -> {
              if (goneBackTo.subSet(first, false, undo, true).isEmpty()) {
                goneBackTo.add(first);
                found.add(
                    new Restoration(
                        target, edits.get(undo), new HashSet<>(edits.subList(first, undo + 1))));
              }
            });
  }

  /** Removes those in an edit's past, and returns them as they were held for its author. */
  private List<Step> take(Map<Integer, List<Step>> changes, int edit) {
    IntPredicate wasHeld = exposed.getOrDefault(edit, node -> false);
    List<Step> taken =
        changes.values().stream()
            .flatMap(List::stream)
            .filter(step -> history.saw(edit, step.node()))
            .map(
                step ->
                    new Step(
                        step.operation(), step.node(), wasHeld.test(step.node()), step.write()))
            .collect(Collectors.toList());
    taken.forEach(step -> changes.remove(step.node()));
    return taken;
  }
}
