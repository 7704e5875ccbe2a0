package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.conflict.CoveredWork.Site;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Twins;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Lazy;

/**
 * What a number would be by each of the undos and redos of one increment that crossed, as when
 * their device was restored in between. Those of earlier releases have no mark, and raise no
 * conflict.
 */
final class RivalUndos {
  private final Twins twins;
  private final History history;
  private final Lazy<TakenBack> marks;

  RivalUndos(Twins twins, History history, Lazy<TakenBack> marks) {
    this.twins = twins;
    this.history = history;
    this.marks = marks;
  }

  List<CrossedCount> at(Site site, List<Step> steps) {
    Slot number = site.slot();
    if (number == null || number.type() != ValueType.NUMBER) {
      return List.of();
    }
    List<Step> corrections = new ArrayList<>(steps);
    corrections.removeIf(
        step ->
            step.held()
                || !step.operation().correctsIncrement()
                || !step.operation().path().equals(site.path()));
    List<NavigableMap<Integer, BigDecimal>> excesses =
        correctionsByIncrement(number, corrections).values().stream()
            .map(this::excessByRival)
            .filter(rivals -> rivals.values().stream().anyMatch(excess -> excess.signum() != 0))
            .collect(Collectors.toList());
    List<CrossedCount> counts = new ArrayList<>();
    Frontier.of(excesses.stream().flatMap(each -> each.keySet().stream()).mapToInt(n -> n), history)
        .heads()
        .boxed()
        .sorted(history::compare)
        .forEach(undo -> counts.add(new CrossedCount(meantBy(undo, number, excesses), undo)));
    return counts;
  }

  /** For each increment that still counts, what each change has added to it. */
  private Map<Integer, Map<Integer, BigDecimal>> correctionsByIncrement(
      Slot number, List<Step> steps) {
    Map<Integer, BigDecimal> counting = number.increments();
    Map<Integer, Map<Integer, BigDecimal>> all = new HashMap<>();
    for (Step step : steps) {
      int increment = Ids.node(step.operation().subject());
      if (counting.containsKey(increment)) {
        all.computeIfAbsent(twins.representative(increment), unused -> new HashMap<>())
            .merge(step.node(), new BigDecimal(step.operation().value().text()), BigDecimal::add);
      }
    }
    return all;
  }

  /** For each of the last corrections, how much the others add to what it left. */
  private NavigableMap<Integer, BigDecimal> excessByRival(Map<Integer, BigDecimal> corrections) {
    NavigableMap<Integer, BigDecimal> excess = new TreeMap<>(history::compare);
    Frontier last = Frontier.of(corrections.keySet().stream().mapToInt(node -> node), history);
    BigDecimal merged = sum(corrections, node -> true);
    last.heads()
        .filter(undo -> last.size() > 1 && marks.get().isUndo(undo) && !isLateRetry(undo, last))
        .forEach(
            undo ->
                excess.put(
                    undo, merged.subtract(sum(corrections, node -> history.saw(undo, node)))));
    return excess;
  }

  /** Whether another correction has followed a try with the same id. */
  private boolean isLateRetry(int undo, Frontier last) {
    String id = marks.get().idOf(undo);
    return id != null
        && twins.of(undo).stream()
            .filter(twin -> Objects.equals(id, marks.get().idOf(twin)))
            .anyMatch(twin -> last.heads().anyMatch(end -> end != twin && history.saw(end, twin)));
  }

  private BigDecimal sum(Map<Integer, BigDecimal> corrections, IntPredicate version) {
    Map<Integer, BigDecimal> byWrite = new HashMap<>();
    corrections.forEach(
        (node, amount) -> {
          if (version.test(node)) {
            byWrite.put(twins.representative(node), amount);
          }
        });
    return byWrite.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private JsonElement meantBy(
      int undo, Slot number, List<NavigableMap<Integer, BigDecimal>> excesses) {
    BigDecimal meant = new BigDecimal(number.toJson().getAsString());
    for (NavigableMap<Integer, BigDecimal> rivals : excesses) {
      meant =
          meant.subtract(
              rivals.descendingMap().entrySet().stream()
                  .filter(rival -> history.saw(undo, rival.getKey()))
                  .map(Map.Entry::getValue)
                  .findFirst()
                  .orElse(BigDecimal.ZERO));
    }
    return new JsonPrimitive(new ExactNumber(ExactNumber.format(meant)));
  }
}
