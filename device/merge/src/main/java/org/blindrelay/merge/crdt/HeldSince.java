package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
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
  public record Target(Path path, boolean isFile) {
    Target(Step step, int length) {
      this(step.target().prefix(length), step.operation().kind().writesFile());
    }
  }

  private final int node;
  private final List<HeldRun> heldThen;
  private final Set<Target> replaced = new HashSet<>();

  /** For each place around those, the ones inside it. */
  private final Map<Target, List<Target>> enclosing = new HashMap<>();

  private HeldSince(List<Step> change) {
    node = change.get(0).node();
    Set<String> mark = SeenMark.read(List.of(change.get(0).operation()));
    heldThen = mark == null ? List.of() : HeldRun.parse(mark);
    for (Step step : change) {
      if (REPLACING.contains(step.operation().kind()) && !step.operation().isMark()) {
        replaced.add(new Target(step, step.target().length));
        for (int length = 1; length < step.target().length; length++) {
          enclosing
              .computeIfAbsent(new Target(step, length), unused -> new ArrayList<>())
              .add(new Target(step, step.target().length));
        }
      }
    }
  }

  /** Whether such work lies at, in or around a place that these applied changes replaced. */
  public static boolean isBeneath(Collection<Change> edit, History history, Past past) {
    return !beneath(Steps.of(edit::forEach, history), history, Steps.of(past, history)).isEmpty();
  }

  /** Tests whether another change was held for this one's author. */
  public static IntPredicate heldFor(List<Step> change, History history) {
    List<HeldRun> runs = new HeldSince(change).heldThen;
    return other -> HeldRun.anyHas(runs, other, history);
  }

  /** Those places, by the node of the change that replaced them. */
  public static Map<Integer, Set<Target>> beneath(Steps edits, History history, Steps past) {
    List<HeldSince> changes = new ArrayList<>();
    edits.forEach(
        operation -> REPLACING.contains(operation.kind()),
        change -> changes.add(new HeldSince(change)));
    Map<Integer, Set<Target>> found = new HashMap<>();
    if (!changes.isEmpty()) {
      past.forEach(
          operation -> true,
          work -> {
            if (work.get(0).held()) {
              changes.forEach(change -> change.noteReplaced(work, history, found));
            }
          });
    }
    return found;
  }

  private void noteReplaced(List<Step> held, History history, Map<Integer, Set<Target>> found) {
    int work = held.get(0).node();
    if (history.saw(node, work) && !HeldRun.anyHas(heldThen, work, history)) {
      held.stream()
          .filter(step -> !step.operation().isMark())
          .flatMap(step -> overlapping(step).stream())
          .forEach(target -> found.computeIfAbsent(node, unused -> new HashSet<>()).add(target));
    }
  }

  private List<Target> overlapping(Step step) {
    List<Target> targets = new ArrayList<>();
    int depth = step.target().length;
    for (int length = 1; length <= depth; length++) {
      targets.add(new Target(step, length));
    }
    targets.retainAll(replaced);
    if (step.operation().kind() != Kind.MOVE) {
      targets.addAll(enclosing.getOrDefault(new Target(step, depth), List.of()));
    }
    return targets;
  }
}
