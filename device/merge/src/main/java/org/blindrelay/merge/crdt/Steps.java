package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;

/** The operations that made a state, by change: what a conflict needs of the history. */
@FunctionalInterface
public interface Steps {
  /**
   * Reports at least the changes that have such an operation, in any order, and perhaps twice.
   *
   * @param concerns may not rely on an operation's references
   */
  void forEach(Predicate<Operation> concerns, Consumer<List<Step>> change);

  /** The steps of only some changes, by their nodes. */
  default Steps only(IntPredicate changes) {
    return (concerns, action) ->
        forEach(
            concerns,
            change -> {
              if (changes.test(change.get(0).node())) {
                action.accept(change);
              }
            });
  }

  /** For a reader that adds up no increments. */
  static Steps of(Past past, History history) {
    return of(past, history, new Twins());
  }

  static Steps of(Past past, History history, Twins twins) {
    return (concerns, action) ->
        past.forEach(
            change -> {
              int node = nodeOf(change, concerns, history);
              if (node != ChangeIds.ABSENT) {
                List<Step> steps = new ArrayList<>();
                List<Operation> operations =
                    OperationReader.read(
                        change.plaintext(),
                        node,
                        (distance, rank) -> history.resolve(node, distance, rank));
                boolean increments =
                    operations.stream().anyMatch(each -> each.kind() == Operation.Kind.INCREMENT);
                Hash write = increments ? twins.writeOf(node) : null;
                operations.forEach(each -> steps.add(new Step(each, node, change.held(), write)));
                if (!steps.isEmpty()) {
                  action.accept(steps);
                }
              }
            });
  }

  /** The node of an applied change that has such an operation, or {@link ChangeIds#ABSENT}. */
  static int nodeOf(Change change, Predicate<Operation> concerns, History history) {
    return ChangeSummary.operations(change.plaintext()).stream().anyMatch(concerns)
        ? history.ids.find(change.id(), OperationReader.pageHint(change.plaintext()))
        : ChangeIds.ABSENT;
  }
}
