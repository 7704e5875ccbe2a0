package org.blindrelay.merge.conflict;

import java.util.List;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/** Tells a whole text that its named author left so from one that only a merge made. */
final class Authorship {
  private final History history;
  private final boolean hasHolds;
  private final Lazy<PastHolds> holds;

  /** Without a past, it knows of no holds. */
  Authorship(State state, History history, @Nullable Steps past) {
    this.history = history;
    this.hasHolds = state.hasHeld || !state.blind.isEmpty();
    this.holds =
        past == null || !hasHolds
            ? Lazy.of(new PastHolds(history))
            : Lazy.from(() -> new PastHolds(state.blind, history, past), 0);
  }

  boolean hasHolds() {
    return hasHolds;
  }

  PastHolds holds() {
    return holds.get();
  }

  /**
   * Whether its author may have read the text otherwise than their version reads now, since an edit
   * of it has been held or admitted.
   */
  boolean isInDoubt(Conflict.Value outcome, Path text) {
    return holds.get().differFor(history.ids.find(outcome.change(), ChangeIds.ABSENT), text);
  }

  /** Given the steps of the outcome's place. Without a splice or a hold, its author wrote it. */
  boolean isMerged(Conflict.Value outcome, Path place, List<Step> steps) {
    if (!Json.isString(outcome.value())
        || steps.stream().noneMatch(step -> hasHolds || step.operation().kind().editsText())) {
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
              .equals(Removed.valueAfter(place, holds.get().asSeenBy(node, steps), history))) {
        return false;
      }
    }
    return true;
  }
}
