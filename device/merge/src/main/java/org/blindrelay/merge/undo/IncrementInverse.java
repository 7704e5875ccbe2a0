package org.blindrelay.merge.undo;

import java.math.BigDecimal;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.undo.Excerpt.Scalar;
import org.jspecify.annotations.Nullable;

/** Subtracts what an edit added to the number that one write made. Others' increments stay. */
record IncrementInverse(long write, BigDecimal amount) implements Inverse {
  static @Nullable Inverse between(Scalar before, Scalar after) {
    return Json.equal(before.value(), after.value())
        ? null
        : new IncrementInverse(after.writes().id(), numberIn(before).subtract(numberIn(after)));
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
    if (!(now instanceof Scalar number)
        || number.writes().id() != write
        || !Json.isNumber(number.value())) {
      throw target.changed();
    }
    String sum = ExactNumber.format(numberIn(number).add(amount));
    Scalar result = new Scalar(number.writes(), Value.number(sum).toJson());
    // A decrement would also come off a figure that someone else writes meanwhile.
    target.steps().set(target.pointer(), result);
    return result;
  }
}
