package org.blindrelay.merge.past;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Context;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.ShownText;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Twins;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.text.Clash;
import org.jspecify.annotations.Nullable;

/**
 * A value that was removed or overwritten while others edited inside it, rebuilt from its history.
 *
 * @param slot as it would be had it not been removed, or if that is nothing, as an editor left it
 * @param value that, as it is offered
 * @param typed the slots whose texts are offered: that one, or if it mixes any, its authors' own
 * @param isChanged whether that, or one of its {@link OwnVersions}, differs from what a remover
 *     saw, or was chosen or put back meanwhile
 * @param position where a list item last stood
 */
public record Removed(
    Slot slot,
    JsonElement value,
    List<Slot> typed,
    boolean isChanged,
    int editor,
    int remover,
    long position) {

  /** A list item that is gone. Null if no change in effect made or removed it. */
  public static @Nullable Removed item(
      Path item,
      Set<Integer> editors,
      Map<Integer, JsonElement> own,
      PathHistory pathHistory,
      History history) {
    List<Step> steps = pathHistory.at(item);
    Predicate<Step> removes =
        step ->
            step.clears(item)
                && (step.operation().path().length < item.length
                    || step.operation().kind() == Kind.REMOVE)
                && history.saw(step.node(), Ids.node(item.item))
                && (step.node() != Ids.node(item.item) || step.operation().kind() == Kind.REMOVE);
    return rebuild(item, steps, editors, own, removes, removes, history);
  }

  /** A value of which only these editors' work is left. Null if nobody removed the rest. */
  public static @Nullable Removed value(
      Path place,
      Set<Integer> editors,
      Map<Integer, JsonElement> own,
      PathHistory pathHistory,
      History history) {
    List<Step> steps = pathHistory.at(place);
    List<Integer> firstEditors = new ArrayList<>();
    editors.forEach(editor -> history.addUnlessItFollows(firstEditors, editor));
    List<Integer> makers = new ArrayList<>();
    Set<Integer> removers = new TreeSet<>();
    for (Step step : steps) {
      int node = step.node();
      if (step.clears(place)
          && firstEditors.stream().anyMatch(editor -> !history.saw(editor, node))
          && removers.stream().noneMatch(remover -> history.saw(node, remover))
          && makers.stream().anyMatch(maker -> maker != node && history.saw(node, maker))) {
        removers.add(node);
      }
      if (!step.held() && step.target().length >= place.length) {
        history.addUnlessItFollows(makers, node);
      }
    }
    // What followed a removal belongs to whatever took the value's place.
    return rebuild(
        place,
        steps,
        editors,
        own,
        step -> step.clears(place) && removers.contains(step.node()),
        step -> removers.stream().anyMatch(remover -> history.saw(step.node(), remover)),
        history);
  }

  /**
   * A value whose remnant these changes have erased between them. None of them settled its conflict
   * if each left a part. Null if they had no such conflict.
   */
  public static @Nullable Removed behindRemnant(
      Path place,
      Set<Integer> erasers,
      Map<Integer, JsonElement> own,
      PathHistory pathHistory,
      History history) {
    Set<Integer> typists = new TreeSet<>();
    erasers.stream()
        .sorted(history::compare)
        .limit(Clash.MAX_SIDES)
        .map(eraser -> slotIn(Frontier.of(eraser, history), place, pathHistory.at(place), history))
        .forEach(remnant -> remnant.forEachWriter(typists::add));
    return value(place, typists, own, pathHistory, history);
  }

  private static @Nullable Removed rebuild(
      Path place,
      List<Step> steps,
      Set<Integer> editors,
      Map<Integer, JsonElement> own,
      Predicate<Step> removes,
      Predicate<Step> isLeftOut,
      History history) {
    List<Step> kept = Step.holding(steps, isLeftOut);
    Slot merged = replay(place, kept, history);
    // A remnant has no write, so erasures that each left some of it may together leave no value.
    Slot slot =
        editors.stream()
            .filter(editor -> !merged.isVisible() && own.containsKey(editor))
            .max(history::compare)
            .map(editor -> slotIn(Frontier.of(editor, history), place, steps, history))
            .orElse(merged);
    int remover = steps.stream().filter(removes).map(Step::node).min(history::compare).orElse(-1);
    if (remover < 0 || !slot.isVisible()) {
      return null;
    }
    long position = place.item;
    for (Step step : kept) {
      if (!step.held()
          && step.operation().kind() == Kind.MOVE
          && step.target().length == place.length
          && history.compare(step.node(), Ids.node(position)) >= 0) {
        position = step.operation().id();
      }
    }
    int editor =
        kept.stream()
            .filter(step -> !step.held() && editors.contains(step.node()))
            .map(Step::node)
            .max(history::compare)
            .orElseGet(() -> history.latest(editors));
    boolean isChosen =
        kept.stream()
            .anyMatch(
                step ->
                    !step.held()
                        && GuessMark.isChoiceAt(step.operation(), place.length)
                        && !history.saw(remover, step.node()));
    int[] removers = steps.stream().filter(removes).mapToInt(Step::node).distinct().toArray();
    boolean isChanged = isChosen || anyDiffersFromBase(own, place, steps, history);
    // A later remover counts too: it may have made a copy, which lacks what was taken back since.
    for (int i = 0; i < removers.length && !isChanged; i++) {
      Slot seen = slotIn(Frontier.of(removers[i], history), place, kept, history);
      isChanged =
          seen.isVisible()
              ? !Json.equal(ShownText.read(seen, history), ShownText.read(slot, history))
              : removers[i] == remover;
    }
    // Taking an edit back is an edit too, of which a copy of the row may lack the result.
    isChanged =
        isChanged || (place.key == null && readOtherwise(place, slot, remover, kept, history));
    // Of too many authors, some have their work only in the mix.
    JsonElement value =
        own.size() < Clash.MAX_SIDES
            ? UnmixedValue.of(slot, place, kept, editor, history)
            : slot.toJson();
    List<Slot> typed = new ArrayList<>();
    if (Json.equal(value, slot.toJson())) {
      typed.add(slot);
    } else {
      own.keySet()
          .forEach(last -> typed.add(slotIn(Frontier.of(last, history), place, steps, history)));
    }
    return new Removed(slot, value, typed, isChanged, editor, remover, position);
  }

  /** Whether an edit that the remover lacked left another value. Of very many, one may have. */
  private static boolean readOtherwise(
      Path place, Slot slot, int remover, List<Step> steps, History history) {
    int[] lacked =
        steps.stream()
            .filter(step -> !step.held() && step.operation().path().length >= place.length)
            .mapToInt(Step::node)
            .distinct()
            .filter(edit -> !history.saw(remover, edit))
            .toArray();
    return lacked.length > Clash.MAX_SIDES
        || IntStream.of(lacked)
            .mapToObj(edit -> valueIn(Frontier.of(edit, history), place, steps, history))
            .anyMatch(value -> value != null && !Json.equal(value, slot.toJson()));
  }

  /** Whether an editor's version differs from the last that they and some remover both had. */
  private static boolean anyDiffersFromBase(
      Map<Integer, JsonElement> own, Path place, List<Step> steps, History history) {
    for (Map.Entry<Integer, JsonElement> version : own.entrySet()) {
      Frontier editor = Frontier.of(version.getKey(), history);
      Set<Frontier> bases = new HashSet<>();
      for (Step removal : steps) {
        if (removal.clears(place) && !editor.test(removal.node())) {
          IntPredicate shared = editor.and(Frontier.of(removal.node(), history));
          Frontier base = Frontier.of(steps.stream().mapToInt(Step::node).filter(shared), history);
          if (bases.add(base)) {
            JsonElement value = valueIn(base, place, steps, history);
            if (value == null || !Json.equal(value, version.getValue())) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** The value at the place in a version. */
  public static @Nullable JsonElement valueIn(
      IntPredicate version, Path place, List<Step> steps, History history) {
    return valueOf(slotIn(version, place, steps, history));
  }

  private static Slot slotIn(IntPredicate version, Path place, List<Step> steps, History history) {
    return replay(place, Step.holding(steps, step -> !version.test(step.node())), history);
  }

  /** The value that these steps alone leave at the place. */
  public static @Nullable JsonElement valueAfter(Path place, List<Step> steps, History history) {
    return valueOf(replay(place, steps, history));
  }

  private static @Nullable JsonElement valueOf(Slot slot) {
    return slot.isVisible() ? slot.toJson() : null;
  }

  public static Slot replay(Path place, List<Step> steps, History history) {
    return replayOn(new Slot(), new Twins(), place, steps, history);
  }

  public static Slot replayOn(
      Slot slot, Twins twins, Path place, List<Step> steps, History history) {
    for (Step step : steps) {
      Operation operation = step.operation();
      Context context = Context.of(history, step.node(), step.held());
      context.meet(twins, step.write());
      if (operation.path().length >= place.length) {
        slot.apply(operation, place.length, context);
      } else if (step.clears(place)) {
        slot.clear(context);
      } else if (operation.kind() == Kind.INSERT && !step.held()) {
        slot.set(operation.value(), context);
      }
    }
    return slot;
  }
}
