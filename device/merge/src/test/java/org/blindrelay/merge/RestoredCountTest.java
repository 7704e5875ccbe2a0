package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A model of a count in a row that is removed and restored: it is the last figure that stands, plus
 * the increments that stand. After work apart it shows, or a conflict offers it.
 */
class RestoredCountTest extends TwoDevices {
  private record Shape(String json, String count, List<String> removable) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape("{'r':[{'n':500}]}", "/r/0/n", List.of("/r", "/r/0", "/r/0/n")),
          new Shape("{'r':[500]}", "/r/0", List.of("/r", "/r/0")),
          new Shape("{'r':[{'s':[{'n':500}]}]}", "/r/0/s/0/n", List.of("/r/0", "/r/0/s/0")),
          new Shape("{'r':{'n':500}}", "/r/n", List.of("/r", "/r/n")));

  /** An increment, or its latest undo or redo, and what that added. */
  private record Addition(Device author, Hash change, int amount) {}

  private final List<Addition> additions = new ArrayList<>();
  private Random random;
  private Shape shape;
  private int count = 500;

  static IntStream seeds() {
    return IntStream.range(0, 700);
  }

  // fid-2, fid-3
  @ParameterizedTest
  @MethodSource("seeds")
  void theTrueCountShowsOrIsOffered(int seed) {
    random = new Random(seed);
    shape = SHAPES.get(seed % SHAPES.size());
    start(shape.json);
    for (int round = 0; round < 2; round++) {
      for (int step = random.nextInt(7); step > 0; step--) {
        actInTurn(random.nextInt(4) == 0 ? a : b);
        settle(round > 0);
      }
      for (int step = 2 + random.nextInt(6); step > 0; step--) {
        act(random.nextBoolean() ? a : b);
      }
      settle(true);
    }
  }

  private void settle(boolean mayConflict) {
    merged();
    if (mayConflict && !a.conflicts().isEmpty()) {
      Conflict conflict = a.conflicts().get(0);
      List<Integer> offers =
          conflict.values().stream().map(each -> each.value().getAsInt()).toList();
      assertThat(offers).contains(count);
      a.resolve(conflict, offers.indexOf(count));
      additions.clear();
      merged();
    }
    assertThat(a.string(shape.count)).isEqualTo("" + count);
    assertThat(a.conflicts()).isEmpty();
  }

  private void actInTurn(Device one) {
    switch (random.nextInt(8)) {
      case 0, 1 -> removeAndRestore(one);
      case 2 -> {
        Hash slip = slip(one);
        removeAndRestore(one);
        assertThat(one.undo(slip)).isNotNull();
      }
      default -> act(one);
    }
  }

  private void act(Device one) {
    switch (random.nextInt(7)) {
      case 0 -> one.takeSnapshot();
      case 1, 2 -> {
        if (one.conflicts().isEmpty()) {
          assertThat(one.undo(slip(one))).isNotNull();
        }
      }
      case 3, 4 -> undoAnAddition(one);
      default -> {
        int amount = 1 + random.nextInt(50);
        count += amount;
        additions.add(
            new Addition(
                one, one.commit(null, edit -> edit.increment(shape.count, amount)), amount));
      }
    }
  }

  private void undoAnAddition(Device one) {
    List<Addition> own = additions.stream().filter(each -> each.author.equals(one)).toList();
    Addition old = own.isEmpty() ? null : own.get(random.nextInt(own.size()));
    Hash undo = old == null ? null : one.undo(old.change);
    if (undo != null) {
      count -= old.amount;
      additions.set(additions.indexOf(old), new Addition(one, undo, -old.amount));
    }
  }

  private Hash slip(Device one) {
    return one.commit(null, edit -> edit.set(shape.count, 99));
  }

  private void removeAndRestore(Device one) {
    String place = shape.removable.get(random.nextInt(shape.removable.size()));
    assertThat(one.undo(one.commit(null, edit -> edit.remove(place)))).isNotNull();
  }
}
