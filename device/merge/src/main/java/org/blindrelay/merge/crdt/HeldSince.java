package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;

/**
 * Tells whether an edit may have replaced work that its author saw, and that has been held since.
 * The version before such an edit is no longer the one that it was made in.
 */
public final class HeldSince {
  private static final Set<Kind> REPLACING =
      EnumSet.of(Kind.SET, Kind.REMOVE, Kind.ERASE, Kind.ERASE_ONE, Kind.ATTACH, Kind.DETACH);

  /** A file and a member may have one name. */
  private record Target(Path path, boolean isFile) {
    Target(Step step, int length) {
      this(step.target().prefix(length), step.operation().kind().writesFile());
    }
  }

  private final int node;
  private final List<HeldRun> heldThen;
  private final Set<Target> replaced = new HashSet<>();
  private final Set<Target> enclosing = new HashSet<>();

  private HeldSince(List<Step> change) {
    node = change.get(0).node();
    Set<String> mark = SeenMark.read(List.of(change.get(0).operation()));
    heldThen = mark == null ? List.of() : HeldRun.parse(mark);
    for (Step step : change) {
      if (REPLACING.contains(step.operation().kind()) && !step.operation().isMark()) {
        replaced.add(new Target(step, step.target().length));
        for (int length = 1; length < step.target().length; length++) {
          enclosing.add(new Target(step, length));
        }
      }
    }
  }

  /** Whether such work lies at, in or around a place that these applied changes replaced. */
  public static boolean isBeneath(Collection<Change> edit, History history, Past past) {
    List<HeldSince> changes = new ArrayList<>();
    Steps.of(edit::forEach, history)
        .forEach(
            operation -> REPLACING.contains(operation.kind()),
            change -> changes.add(new HeldSince(change)));
    boolean[] found = {false};
    if (!changes.isEmpty()) {
      Steps.of(past, history)
          .forEach(
              operation -> !found[0],
              work ->
                  found[0] =
                      work.get(0).held()
                          && changes.stream().anyMatch(change -> change.replaced(work, history)));
    }
    return found[0];
  }

  private boolean replaced(List<Step> held, History history) {
    int work = held.get(0).node();
    return history.saw(node, work)
        && !HeldRun.anyHas(heldThen, work, history)
        && held.stream().anyMatch(step -> !step.operation().isMark() && overlaps(step));
  }

  private boolean overlaps(Step step) {
    int depth = step.target().length;
    for (int length = 1; length <= depth; length++) {
      if (replaced.contains(new Target(step, length))) {
        return true;
      }
    }
    return step.operation().kind() != Kind.MOVE && enclosing.contains(new Target(step, depth));
  }
}
