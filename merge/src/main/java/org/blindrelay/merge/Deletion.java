package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;

/** Finds the edits that a document's deletion hides although its author had not seen them. */
final class Deletion {
  private Deletion() {}

  /** The latest such edit, or -1. The past is read only if a deletion may have missed one. */
  static int unseenEdit(State state, History history, Steps past) {
    List<Integer> deleters = state.deleters();
    if (deleters.isEmpty()
        || (state.blind.isEmpty()
            && history.heads().values().stream()
                .allMatch(head -> deleters.contains(head.node())))) {
      return -1;
    }
    state.blind.covers(history, past);
    List<Integer> latest = new ArrayList<>();
    past.forEach(
        Deletion::isEdit,
        change -> {
          int node = change.get(0).node();
          if (change.stream().anyMatch(step -> !step.held() && isEdit(step.operation()))
              && (latest.isEmpty() || history.compare(node, latest.get(0)) > 0)
              && deleters.stream()
                  .noneMatch(
                      deleter ->
                          history.saw(deleter, node)
                              && !state.blind.missed(deleter, node, history))) {
            latest.clear();
            latest.add(node);
          }
        });
    return latest.isEmpty() ? -1 : latest.get(0);
  }

  private static boolean isEdit(Operation operation) {
    return operation.kind().hasPath() && !operation.isMark();
  }
}
