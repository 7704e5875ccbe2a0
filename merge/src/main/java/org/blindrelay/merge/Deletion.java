package org.blindrelay.merge;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the edits that a document's deletion hides although its author had not seen them. */
final class Deletion {
  private Deletion() {}

  /** In the total order. The past is read only if a deletion may have missed one. */
  static SortedSet<Integer> unseenEdits(State state, History history, Steps past) {
    SortedSet<Integer> unseen = new TreeSet<>(history::compare);
    List<Integer> deleters = state.deleters();
    if (deleters.isEmpty()
        || (state.blind.isEmpty()
            && history.heads().values().stream()
                .allMatch(head -> deleters.contains(head.node())))) {
      return unseen;
    }
    state.blind.covers(history, past);
    past.forEach(
        Deletion::isEdit,
        change -> {
          int node = change.get(0).node();
          if (change.stream().anyMatch(step -> !step.held() && isEdit(step.operation()))
              && deleters.stream()
                  .noneMatch(
                      deleter ->
                          history.saw(deleter, node)
                              && !state.blind.missed(deleter, node, history))) {
            unseen.add(node);
          }
        });
    return unseen;
  }

  private static boolean isEdit(Operation operation) {
    return operation.kind().hasPath() && !operation.isMark();
  }
}
