package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.PathHistory.Step;

/**
 * Finds the keys of a document under which it may differ from the {@link Intended} one: those that
 * a reversal, a choice or an undone edit touched, unless all work there came before or after each
 * of them. It keeps no operation in memory.
 */
final class ContestedKeys {
  private ContestedKeys() {}

  static Set<String> of(State state, History history, Steps past) {
    Set<Integer> marked = new HashSet<>();
    Set<String> undone = new HashSet<>();
    past.forEach(
        Operation::isMark,
        change -> {
          List<Operation> operations = new ArrayList<>();
          change.forEach(step -> operations.add(step.operation()));
          UndoMark mark = UndoMark.read(operations);
          if (mark != null || ChoiceMark.placeOf(operations) != null) {
            marked.add(change.get(0).node());
            undone.addAll(mark == null ? List.of() : mark.tags);
          }
        });
    // A hold, an admission or an unfinished reversal can leave a difference with no concurrency.
    boolean isAnyKey = state.crossings.hasHeld() || !state.blind.isEmpty() || history.isLinear();
    Set<String> touched = new HashSet<>();
    Set<String> crossed = new HashSet<>();
    boolean[] areAllCrossed = {isAnyKey};
    past.forEach(
        operation -> true,
        change -> {
          int node = change.get(0).node();
          if (marked.contains(node) || undone.contains(UndoMark.tag(history.ids.id(node)))) {
            addKeys(change, touched);
          }
          if (marked.stream()
              .anyMatch(each -> !history.saw(each, node) && !history.saw(node, each))) {
            addKeys(change, crossed);
            areAllCrossed[0] |= marked.contains(node);
          }
          areAllCrossed[0] |=
              change.stream().anyMatch(step -> UndoMark.isUnfinished(step.operation()));
        });
    touched.removeIf(key -> !areAllCrossed[0] && !crossed.contains(key));
    return touched;
  }

  private static void addKeys(List<Step> change, Set<String> keys) {
    for (Step step : change) {
      if (step.operation().kind().isInValue()) {
        keys.add(String.valueOf(step.operation().path().prefix(1).key));
      }
    }
  }
}
