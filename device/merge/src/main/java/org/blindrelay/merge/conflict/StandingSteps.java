package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/**
 * The history of a number, with each undone edit and its undo left out.
 *
 * <p>A row that an undo brought back is a copy, whose figure includes all that was done in the
 * original. That cannot be left out, so its undo counts as an edit, as does the one that made the
 * copy.
 */
final class StandingSteps {
  private final Path place;
  private final List<Step> steps;
  private final History history;
  private final TakenBack undos;

  /** The change that inserted the innermost row around the number, or -1. */
  private final int inserter;

  StandingSteps(Path place, List<Step> steps, History history, TakenBack undos) {
    this.place = place;
    this.steps = steps;
    this.history = history;
    this.undos = undos;
    Path row = place;
    while (row.length > 0 && row.key != null) {
      row = row.prefix(row.length - 1);
    }
    inserter = row.length == 0 ? -1 : Ids.node(row.item);
  }

  List<Step> list() {
    Set<Integer> ofOriginal = undos.undosOf(this::precedesRow);
    List<Step> standing = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      int node = steps.get(i).node();
      if (node == inserter
          || ((undos.stands(node) || ofOriginal.contains(node)) && !writesSum(i))) {
        standing.add(steps.get(i));
      }
    }
    List<Step> counted = new ArrayList<>(standing);
    counted.replaceAll(
        step -> correctsOriginal(step) && !isOverwritten(step, standing) ? plain(step) : step);
    return counted;
  }

  private boolean precedesRow(int node) {
    return inserter >= 0 && node != inserter && history.saw(inserter, node);
  }

  private boolean correctsOriginal(Step step) {
    return step.operation().correctsIncrement()
        && precedesRow(Ids.node(step.operation().subject()));
  }

  /** Such a correction is followed by its result, which includes increments that may be undone. */
  private boolean writesSum(int index) {
    return index > 0
        && correctsOriginal(steps.get(index - 1))
        && steps.get(index).node() == steps.get(index - 1).node()
        && steps.get(index).clears(place);
  }

  private boolean isOverwritten(Step correction, List<Step> standing) {
    return standing.stream()
        .anyMatch(step -> step.clears(place) && !history.saw(correction.node(), step.node()));
  }

  private static Step plain(Step correction) {
    Operation old = correction.operation();
    Operation increment =
        new Operation(old.kind(), old.path(), old.place(), Ids.START, old.value(), old.id());
    return new Step(increment, correction.node(), correction.held(), correction.write());
  }
}
