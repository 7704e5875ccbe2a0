package org.blindrelay.merge.past;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.History;

/**
 * A file that is in dispute because an undo repeated what held work had done to its name. First the
 * file that the undo attached is; then, once the name is free, the one that it had before.
 */
public record RestoredFile(Attachments.File file, int undo, boolean isListed) {
  public static Optional<RestoredFile> at(
      Path name, int undo, IntPredicate stands, History history, Steps past) {
    NavigableMap<Integer, Step> writes = writesOf(name, history, past);
    Step made = writes.get(undo);
    if (made == null) {
      return Optional.empty();
    }
    List<Step> standing =
        writes.descendingMap().values().stream()
            .filter(step -> !step.held() && stands.test(step.node()))
            .collect(Collectors.toList());
    Optional<Step> rightful =
        standing.stream()
            .filter(step -> history.saw(undo, step.node()))
            .findFirst()
            .filter(RestoredFile::attaches);
    if (rightful.isPresent()
        && rightful.get().operation().value().equals(made.operation().value())) {
      return Optional.empty();
    }
    List<Step> later =
        standing.stream()
            .filter(step -> history.saw(step.node(), undo))
            .collect(Collectors.toList());
    if (attaches(made) && later.isEmpty()) {
      return Optional.of(new RestoredFile(fileOf(made), undo, true));
    }
    boolean isOpen =
        later.stream()
            .allMatch(step -> attaches(made) && !attaches(step) && isFirst(step, later, history));
    return rightful.filter(step -> isOpen).map(step -> new RestoredFile(fileOf(step), undo, false));
  }

  private static boolean isFirst(Step step, List<Step> all, History history) {
    return all.stream()
        .noneMatch(other -> other.node() != step.node() && history.saw(step.node(), other.node()));
  }

  /** The last operation on the name by each change, in the total order. */
  public static NavigableMap<Integer, Step> writesOf(Path name, History history, Steps past) {
    NavigableMap<Integer, Step> writes = new TreeMap<>(history::compare);
    Predicate<Operation> concerns = each -> each.kind().writesFile() && each.path().equals(name);
    past.forEach(
        concerns,
        change ->
            change.stream()
                .filter(step -> concerns.test(step.operation()))
                .forEachOrdered(
                    step ->
                        writes.merge(step.node(), step, (a, b) -> b.held() && !a.held() ? a : b)));
    return writes;
  }

  private static boolean attaches(Step step) {
    return step.operation().kind() == Operation.Kind.ATTACH;
  }

  private static Attachments.File fileOf(Step step) {
    return Attachments.File.attachedBy(step.operation(), step.node());
  }
}
