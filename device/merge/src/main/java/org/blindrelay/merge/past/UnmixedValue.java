package org.blindrelay.merge.past;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/**
 * A value that was rebuilt from the history, as it may be offered. A choice writes it anew, which
 * would pass a mixed text off as sound. So a text that would have a conflict of any kind reads as
 * one author left it. The {@link OwnVersions} have the others.
 */
public final class UnmixedValue {
  private final List<Step> steps;
  private final Map<Path, List<Integer>> indexesByTarget = new HashMap<>();
  private final Frontier preferred;
  private final History history;

  private UnmixedValue(List<Step> steps, int editor, History history) {
    this.steps = steps;
    this.preferred = Frontier.of(editor, history);
    this.history = history;
    for (int i = 0; i < steps.size(); i++) {
      indexesByTarget.computeIfAbsent(steps.get(i).target(), unused -> new ArrayList<>()).add(i);
    }
  }

  /**
   * Given the slot that these steps leave at a place. It prefers the splices that an editor had.
   */
  public static JsonElement of(
      Slot slot, Path place, List<Step> steps, int editor, History history) {
    return new UnmixedValue(steps, editor, history).at(place, slot);
  }

  private JsonElement at(Path place, Slot slot) {
    if (slot.type() == ValueType.MAP) {
      JsonObject members = new JsonObject();
      for (Map.Entry<String, Slot> member : slot.map().entries()) {
        members.add(member.getKey(), at(place.key(member.getKey()), member.getValue()));
      }
      return members;
    } else if (slot.type() == ValueType.LIST) {
      JsonArray items = new JsonArray();
      for (Slot item : slot.list().slots()) {
        items.add(at(place.item(slot.list().itemAt(items.size()).id), item));
      }
      return items;
    }
    return slot.type() == ValueType.TEXT && isMixed(slot) ? asLastLeft(place, slot) : slot.toJson();
  }

  /** Without a write, it is only what a removal left of a text. */
  private boolean isMixed(Slot text) {
    TextReview review = text.review(history);
    return text.writes().isEmpty()
        || (review != null
            && !(review.origins.isQuiet()
                && review.conflicts().isEmpty()
                && review.shown() == null));
  }

  private JsonElement asLastLeft(Path text, Slot slot) {
    List<Step> own = stepsOf(text);
    Frontier last =
        Frontier.of(
            own.stream()
                .filter(step -> !step.held() && step.operation().kind().editsText())
                .mapToInt(Step::node),
            history);
    Frontier cleared =
        Frontier.of(own.stream().filter(step -> step.clears(text)).mapToInt(Step::node), history);
    Frontier standing = last.only(cleared.negate());
    for (Frontier splices : List.of(standing.only(preferred), standing, last)) {
      if (splices.size() > 0) {
        JsonElement left =
            Removed.valueIn(Frontier.of(splices.latest(), history), text, own, history);
        return left == null ? slot.toJson() : left;
      }
    }
    return slot.toJson();
  }

  /** Those at a place, and those that clear something above it, in their order. */
  private List<Step> stepsOf(Path place) {
    List<Step> found = new ArrayList<>();
    IntStream.rangeClosed(1, place.length)
        .mapToObj(length -> indexesByTarget.getOrDefault(place.prefix(length), List.of()))
        .flatMap(List::stream)
        .sorted()
        .map(steps::get)
        .filter(step -> step.target().equals(place) || step.clears(place))
        .forEachOrdered(found::add);
    return found;
  }
}
