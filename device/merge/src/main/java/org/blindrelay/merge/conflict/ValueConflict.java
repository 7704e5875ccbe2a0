package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.conflict.Suspects.AtSlot;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.Container;
import org.blindrelay.merge.crdt.Outcomes;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.TextOrigins;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.text.Clash;
import org.jspecify.annotations.Nullable;

/** The outcomes for the whole value of a place that shows one. They may all be equal. */
final class ValueConflict {
  /** What shows comes first. */
  final List<Conflict.Value> values = new ArrayList<>();

  /** Whether they include the value as it would be had it not been removed or overwritten. */
  final boolean offersRemoved;

  private final Slot slot;
  private final @Nullable TextOrigins origins;
  private final History history;
  private final Outcomes outcomes;

  /** The own versions are as {@code OwnVersions} finds them. */
  ValueConflict(
      AtSlot at,
      @Nullable Removed removed,
      Map<Integer, JsonElement> own,
      BlindEdits blind,
      History history) {
    TextReview review = at.review();
    this.slot = at.slot();
    this.origins = review == null ? null : review.origins;
    this.history = history;
    this.outcomes = new Outcomes(history);
    boolean wasSplicedApart = own.keySet().stream().anyMatch(this::lacksRival);
    addWrites(blind, wasSplicedApart || !at.editors().isEmpty());
    boolean hadMix = dropMixes(own);
    addSurvivors(removed != null);
    offersRemoved = removed != null && isWorthOffering(removed, own);
    if (removed != null && offersRemoved) {
      addRemoved(removed, own);
    }
    boolean showsNobodysText =
        slot.type() == ValueType.TEXT && own.values().stream().noneMatch(this::shows);
    if (wasSplicedApart
        || hadMix
        || values.stream().anyMatch(each -> showsNobodysText || !shows(each.value()))) {
      values.addAll(outcomes.values(own));
    }
  }

  Conflict.Kind kind() {
    return offersRemoved && slot.writes().isEmpty() ? Conflict.Kind.REMOVED : Conflict.Kind.VALUE;
  }

  /** Each distinct value with its latest writer, the winner first. */
  private void addWrites(BlindEdits blind, boolean hasHiddenWork) {
    Map<Value, Integer> written = new LinkedHashMap<>();
    for (int i = slot.writes().size() - 1; i >= 0; i--) {
      written.putIfAbsent(slot.writes().get(i).value(), slot.writes().get(i).node());
    }
    written.keySet().removeIf(rival -> slot.wasTypedFrom(rival, history) && !wasHeld(rival, blind));
    Map<Integer, String> joined = origins == null ? Map.of() : origins.joined;
    if (written.size() > 1 || hasHiddenWork || !joined.isEmpty()) {
      written.forEach((value, node) -> values.add(outcomes.value(slot.toJson(value), node)));
    }
    joined.forEach((node, text) -> values.add(outcomes.value(new JsonPrimitive(text), node)));
  }

  /**
   * A rival text that is taken from the state may be a mix. If it has a conflict and reads as none
   * of its authors left it, their own versions stand for it, unless there are too many to list.
   */
  private boolean dropMixes(Map<Integer, JsonElement> own) {
    if (own.isEmpty()
        || own.size() >= Clash.MAX_SIDES
        || values.isEmpty()
        || !slot.wasSpliced()
        || slot.text().review(slot.writes(), history) == null) {
      return false;
    }
    Set<JsonElement> written = new HashSet<>(own.values());
    slot.writes().stream()
        .filter(write -> write.value().type() == ValueType.STRING)
        .forEach(write -> written.add(write.value().toJson()));
    return values
        .subList(1, values.size())
        .removeIf(each -> Json.isString(each.value()) && !written.contains(each.value()));
  }

  /** Those who had such a write may not have seen it. */
  private boolean wasHeld(Value rival, BlindEdits blind) {
    return slot.writes().stream()
        .anyMatch(write -> write.value().equals(rival) && blind.wasHeld(write.node(), history));
  }

  private void addSurvivors(boolean isRebuilt) {
    List<Container> survivors = slot.survivors();
    if (isRebuilt && survivors.size() == 1 && !slot.writes().isEmpty()) {
      return; // The whole value stands for what is left of it, unless that is what shows.
    }
    for (Container survivor : survivors) {
      List<Integer> writers = new ArrayList<>();
      survivor.forEachWriter(writers::add);
      values.add(outcomes.value(survivor.toJson(), history.latest(writers)));
    }
  }

  private boolean isWorthOffering(Removed removed, Map<Integer, JsonElement> own) {
    boolean differs = !shows(removed.value()) || !own.values().stream().allMatch(this::shows);
    boolean showsRemains = slot.writes().isEmpty() || (origins != null && origins.showsStranded());
    return differs && (showsRemains || removed.isChanged());
  }

  private void addRemoved(Removed removed, Map<Integer, JsonElement> own) {
    slot.writes().stream()
        .filter(write -> wasLeftEmpty(write, own.keySet()))
        .forEachOrdered(write -> values.add(outcomes.value(new JsonPrimitive(""), write.node())));
    if (own.values().stream().noneMatch(version -> isFragmentOf(version, removed.value()))) {
      values.add(outcomes.value(removed.value(), removed.editor()));
    }
    values.addAll(outcomes.values(own));
    if (slot.writes().isEmpty()) {
      values.add(outcomes.removal(removed.remover()));
    }
  }

  /** Whether it wrote an empty string, which nobody spliced until typing was stranded in it. */
  private boolean wasLeftEmpty(Slot.Write write, Set<Integer> splices) {
    if (origins == null
        || !origins.showsStranded()
        || write.value().type() != ValueType.TEXT
        || slot.text().sequence().contains(Ids.seed(write.node()))) {
      return false;
    }
    Frontier stranded = Frontier.of(origins.stranded.stream().mapToInt(Integer::intValue), history);
    return splices.stream()
        .filter(splice -> history.saw(splice, write.node()))
        .allMatch(stranded::isSeenBy);
  }

  /** The remover may have erased most of a text first. */
  private static boolean isFragmentOf(JsonElement whole, JsonElement part) {
    return Json.isString(whole)
        && Json.isString(part)
        && !whole.equals(part)
        && whole.getAsString().contains(part.getAsString());
  }

  private boolean lacksRival(int splice) {
    return origins != null
        && !origins.rivals.stream().allMatch(write -> history.saw(splice, write));
  }

  private boolean shows(JsonElement value) {
    return Json.equal(value, slot.toJson());
  }
}
