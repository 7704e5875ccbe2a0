package org.blindrelay.merge.undo;

import com.google.gson.JsonElement;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.undo.Excerpt.Scalar;
import org.jspecify.annotations.Nullable;

/**
 * Subtracts what an edit added to the number that one write made. Others' increments stay.
 *
 * @param corrections what to add to each change's increments, by node
 * @param left the increments that the edit left
 */
record IncrementInverse(
    long write,
    JsonElement earlier,
    Map<Integer, BigDecimal> corrections,
    Map<Integer, BigDecimal> left)
    implements Inverse {
  static @Nullable Inverse between(Scalar before, Scalar after) {
    if (Json.print(before.value()).equals(Json.print(after.value()))) {
      return null;
    }
    Map<Integer, BigDecimal> corrections = new TreeMap<>(before.increments());
    after
        .increments()
        .forEach((node, amount) -> corrections.merge(node, amount.negate(), BigDecimal::add));
    // Increments that add up to nothing still alter the number's spelling.
    before
        .increments()
        .keySet()
        .forEach(
            node -> corrections.computeIfPresent(node, (same, by) -> by.signum() == 0 ? null : by));
    return corrections.isEmpty()
        ? null
        : new IncrementInverse(
            after.writes().id(), before.value(), corrections, after.increments());
  }

  private static BigDecimal numberIn(Scalar scalar) {
    return new BigDecimal(scalar.value().getAsString());
  }

  @Override
  public boolean wasMadeIn(ConflictedPlaces conflicts, Path route) {
    return conflicts.touches(route);
  }

  @Override
  public Excerpt apply(@Nullable Excerpt now, UndoTarget target) {
    target.requireNoConflict();
    if (!(now instanceof Scalar number) || !Json.isNumber(number.value())) {
      throw target.changed();
    }
    BigDecimal sum = numberIn(number);

    for (Map.Entry<Integer, BigDecimal> correction : corrections.entrySet()) {
      List<Integer> twins = target.twins().of(correction.getKey());
      boolean twinWasUndone = sumOf(twins, left).compareTo(sumOf(twins, number.increments())) != 0;
      if (!counts(correction.getKey(), number) || twinWasUndone) {
        throw target.changed();
      }
      target
          .steps()
          .correctIncrement(target.pointer(), correction.getKey(), correction.getValue(), earlier);
      sum = sum.add(correction.getValue());
    }
    return new Scalar(
        number.writes(), Value.number(ExactNumber.format(sum)).toJson(), number.increments());
  }

  private static BigDecimal sumOf(List<Integer> changes, Map<Integer, BigDecimal> increments) {
    return changes.stream()
        .map(node -> increments.getOrDefault(node, BigDecimal.ZERO))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** Whether the number has a change's increments, or an undo has written it again with them. */
  private boolean counts(int node, Scalar number) {
    return number.increments().containsKey(node) || number.writes().id() == write;
  }
}
