package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.History;

/**
 * What a number would be had no undone edit been made. An undo that writes a number back includes
 * its increments, so the undo of one of them that crosses it takes nothing off.
 *
 * @param undo the last that corrected an increment across a write
 */
record CrossedCount(JsonElement rightful, int undo) {
  static Optional<CrossedCount> at(Path place, List<Step> steps, History history, Steps past) {
    List<Integer> writes =
        steps.stream()
            .filter(step -> step.clears(place))
            .map(Step::node)
            .collect(Collectors.toList());
    Optional<Integer> crossed =
        steps.stream()
            .filter(step -> !step.held() && step.operation().correctsIncrement())
            .map(Step::node)
            .filter(
                undo ->
                    writes.stream()
                        .anyMatch(write -> !history.saw(undo, write) && !history.saw(write, undo)))
            .max(history::compare);
    if (!crossed.isPresent()) {
      return Optional.empty();
    }
    TakenBack undos = new TakenBack(history, past);
    return Optional.ofNullable(Removed.valueIn(undos::stands, place, steps, history))
        .filter(Json::isNumber)
        .map(rightful -> new CrossedCount(rightful, crossed.get()));
  }
}
