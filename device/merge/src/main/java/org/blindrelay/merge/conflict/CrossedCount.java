package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;

/**
 * What a number would be had no undone edit been made. An undo that writes a number back includes
 * the increments that it saw. So the undo of one of them that crosses it takes nothing off, and of
 * two such writes each lacks the other's increments.
 *
 * @param undo the last that crossed a write, and if possible one that corrected an increment
 */
record CrossedCount(JsonElement rightful, int undo) {
  static Optional<CrossedCount> at(
      Path place, List<Step> steps, History history, Supplier<TakenBack> marks) {
    if (steps.stream().noneMatch(step -> step.operation().kind() == Operation.Kind.INCREMENT)) {
      return Optional.empty();
    }
    List<Integer> writes =
        steps.stream()
            .filter(step -> step.clears(place))
            .map(Step::node)
            .collect(Collectors.toList());
    Optional<Integer> undo =
        steps.stream()
            .filter(
                step ->
                    step.operation().correctsIncrement()
                        ? !step.held()
                        : step.clears(place) && marks.get().isUndo(step.node()))
            .filter(
                step ->
                    writes.stream()
                        .anyMatch(
                            write ->
                                !history.saw(step.node(), write)
                                    && !history.saw(write, step.node())))
            .max(
                Comparator.comparing((Step step) -> step.operation().correctsIncrement())
                    .thenComparing(Step::node, history::compare))
            .map(Step::node);
    if (!undo.isPresent()) {
      return Optional.empty();
    }
    Slot slot =
        Removed.replay(
            place, new StandingSteps(place, steps, history, marks.get()).list(), history);
    // Increments that outlived a removal are no count.
    return slot.writes().isEmpty() || slot.type() != ValueType.NUMBER
        ? Optional.empty()
        : Optional.of(new CrossedCount(slot.toJson(), undo.get()));
  }
}
