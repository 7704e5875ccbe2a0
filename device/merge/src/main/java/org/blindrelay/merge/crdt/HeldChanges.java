package org.blindrelay.merge.crdt;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/** A document's held changes, for asking whether any was in effect for the author of another. */
public final class HeldChanges {
  private final History history;
  private final Set<Integer> nodes = new TreeSet<>();
  private int lastCleared = -1;

  public HeldChanges(History history, Steps past) {
    this.history = history;
    past.forEach(
        operation -> true,
        change -> {
          if (change.get(0).held()) {
            nodes.add(change.get(0).node());
          }
        });
  }

  public boolean showedTo(List<Step> change) {
    return showedTo(change.get(0).node(), SeenMark.read(List.of(change.get(0).operation())));
  }

  /** It is cheap to ask for each operation of a change. */
  boolean showedTo(Context change) {
    if (change.node != lastCleared && showedTo(change.node, change.seenTags)) {
      return true;
    }
    lastCleared = change.node;
    return false;
  }

  private boolean showedTo(int edit, @Nullable Set<String> mark) {
    List<HeldRun> runs = mark == null ? List.of() : HeldRun.parse(mark);
    return nodes.stream()
        .anyMatch(held -> history.saw(edit, held) && !HeldRun.anyHas(runs, held, history));
  }

  long footprint() {
    return 64L * nodes.size();
  }
}
