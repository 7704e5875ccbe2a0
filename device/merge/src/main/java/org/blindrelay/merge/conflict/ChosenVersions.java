package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.past.UnmixedValue;
import org.blindrelay.merge.text.Clash;

/**
 * A removed row as those who chose it left it. A choice writes no value, so in the {@link Removed}
 * row nothing stands against what others changed meanwhile.
 */
final class ChosenVersions {
  private final Path row;
  private final List<Step> steps;
  private final History history;

  private ChosenVersions(Path row, List<Step> steps, History history) {
    this.row = row;
    this.steps = steps;
    this.history = history;
  }

  /** By their last edits. A choice ends once someone who had it chooses or clears the row. */
  static SortedMap<Integer, JsonElement> of(Path row, List<Step> steps, History history) {
    return new ChosenVersions(row, steps, history).find();
  }

  private SortedMap<Integer, JsonElement> find() {
    Frontier cleared = Frontier.of(changes(step -> step.clears(row)), history);
    Frontier choices =
        Frontier.of(changes(step -> GuessMark.isChoiceAt(step.operation(), row.length)), history);
    SortedMap<Integer, JsonElement> versions = new TreeMap<>(history::compare);
    choices.only(cleared.negate()).branches().stream()
        .limit(Clash.MAX_SIDES)
        .flatMap(choice -> lastEditsApart(choice.latest()).branches().stream())
        .limit(Clash.MAX_SIDES)
        .forEachOrdered(version -> add(version, versions));
    return versions;
  }

  /** The last edits that had a choice and nothing that crossed it. None if nothing did. */
  private Frontier lastEditsApart(int choice) {
    List<Integer> crossing = new ArrayList<>();
    edits()
        .filter(edit -> !history.saw(edit, choice) && !history.saw(choice, edit))
        .forEachOrdered(edit -> history.addUnlessItFollows(crossing, edit));
    if (crossing.isEmpty()) {
      return Frontier.empty(history);
    }
    return Frontier.of(
        edits()
            .filter(edit -> history.saw(edit, choice))
            .filter(edit -> crossing.stream().noneMatch(other -> history.saw(edit, other))),
        history);
  }

  private void add(Frontier version, SortedMap<Integer, JsonElement> versions) {
    List<Step> own = Step.holding(steps, step -> !version.test(step.node()));
    Slot slot = Removed.replay(row, own, history);
    if (slot.isVisible()) {
      versions.put(version.latest(), UnmixedValue.of(slot, row, own, version.latest(), history));
    }
  }

  /** The changes that wrote in the row or overwrote it. */
  private IntStream edits() {
    return changes(
        step ->
            step.target().length > row.length || GuessMark.settles(step.operation(), row.length));
  }

  private IntStream changes(Predicate<Step> test) {
    return steps.stream()
        .filter(step -> !step.held() && test.test(step))
        .mapToInt(Step::node)
        .distinct();
  }
}
