package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.merge.ConflictFinder.Finding;
import org.blindrelay.merge.CoveredWork.Site;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.PathHistory.Step;
import org.jspecify.annotations.Nullable;

/**
 * A text of the {@link Intended} document in which both of two {@link EditedRepairs} stay. That is
 * a conflict until one copy is gone, or someone who had both overwrites the text, makes a choice in
 * it, or erases in a copy.
 *
 * @param one an undo, or a repair that typed
 * @param other a repair that typed
 * @param undone the erasure that the first took back, or -1
 */
record DoubledText(Path text, int one, int other, int undone) {
  /** It offers the text as it shows, and without each side's concurrent work. */
  @Nullable Finding finding(Intended intended) {
    History history = intended.wanted.history;
    State state = intended.wanted.state();
    Site site = Site.of(text, state.value);
    Slot slot = site.slot();
    if (slot == null || !site.path().equals(text) || slot.type() != ValueType.TEXT) {
      return null;
    }
    List<Step> steps = requireNonNull(state.recall(List.of(text), intended.steps())).at(text);
    if (steps.stream()
        .anyMatch(step -> hadBoth(step, history) && (step.clears(text) || touches(step)))) {
      return null;
    }
    List<Step> stillErased = new ArrayList<>(steps);
    stillErased.replaceAll(
        step -> step.node() == undone ? new Step(step.operation(), undone, false) : step);
    JsonElement shown = slot.toJson();
    JsonElement first = without(other, one, steps, history);
    JsonElement second = without(one, other, stillErased, history);
    if (first == null || second == null || shown.equals(first) || shown.equals(second)) {
      return null;
    }
    // Erasing outside the copies shortens all three alike.
    Predicate<Step> erases = step -> hadBoth(step, history) && isErasure(step);
    List<Step> unerased = Step.holding(steps, erases);
    int erased = length(Removed.valueAfter(text, unerased, history)) - length(shown);
    if (erased > 0
        && (erased != length(without(other, one, unerased, history)) - length(first)
            || erased
                != length(without(one, other, Step.holding(stillErased, erases), history))
                    - length(second))) {
      return null;
    }
    List<Conflict.Value> values = new ArrayList<>();
    add(values, shown, history.latest(List.of(one, other)), history);
    add(values, first, one, history);
    add(values, second, other, history);
    String id = ConflictIds.print(ConflictIds.of(Conflict.Kind.VALUE, text, values, history));
    return new Finding(
        new Conflict(id, Conflict.Kind.VALUE, site.pointer(), -1, values), text, null);
  }

  private boolean hadBoth(Step step, History history) {
    return !step.held() && history.saw(step.node(), one) && history.saw(step.node(), other);
  }

  private static boolean isErasure(Step step) {
    return step.operation().kind() == Kind.ERASE || step.operation().kind() == Kind.ERASE_ONE;
  }

  /** Whether it ends a {@link Editor#touch}, as every choice in a text does. */
  private static boolean touches(Step step) {
    return step.operation().kind() == Kind.ERASE_ONE
        && Ids.node(step.operation().subject()) == step.node();
  }

  private static int length(@Nullable JsonElement text) {
    return text != null && Json.isString(text) ? text.getAsString().length() : 0;
  }

  /** Only splices are left out, so that the text keeps its place. */
  private @Nullable JsonElement without(int side, int kept, List<Step> steps, History history) {
    return Removed.valueAfter(
        text,
        Step.holding(
            steps,
            step ->
                step.operation().kind().editsText()
                    && step.operation().kind() != Kind.ADOPT
                    && history.saw(step.node(), side)
                    && !history.saw(step.node(), kept)),
        history);
  }

  private static void add(
      List<Conflict.Value> values, JsonElement value, int node, History history) {
    if (values.stream().noneMatch(each -> each.value().equals(value))) {
      values.add(new Conflict.Value(value, false, history.ids.author(node), history.ids.id(node)));
    }
  }
}
