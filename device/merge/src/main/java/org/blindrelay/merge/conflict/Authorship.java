package org.blindrelay.merge.conflict;

import java.util.List;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;

/** Tells a whole text that its named author left so from one that only a merge made. */
final class Authorship {
  private Authorship() {}

  /** Given the steps of the outcome's place. Only splices can make a text that nobody wrote. */
  static boolean isMerged(Conflict.Value outcome, Path place, List<Step> steps, History history) {
    if (!Json.isString(outcome.value())
        || steps.stream().noneMatch(step -> step.operation().kind().editsText())) {
      return false;
    }
    int named = -1;
    int last = -1;
    for (Step step : steps) {
      if (!step.held() && history.ids.author(step.node()).equals(outcome.author())) {
        last = last < 0 || history.compare(step.node(), last) > 0 ? step.node() : last;
        named = history.ids.id(step.node()).equals(outcome.change()) ? step.node() : named;
      }
    }
    for (int node : new int[] {named, last}) {
      if (node >= 0
          && outcome
              .value()
              .equals(Removed.valueIn(Frontier.of(node, history), place, steps, history))) {
        return false;
      }
    }
    return true;
  }
}
