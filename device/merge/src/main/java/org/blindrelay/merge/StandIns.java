package org.blindrelay.merge;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Chooses the characters or list positions that can stay where they are in a {@link Correction}.
 */
final class StandIns {
  private StandIns() {}

  /**
   * For each present element, the index of the wanted one that it stands for, or -1 if it must go.
   * Of those that are in order, an original stays, or else the first of its copies.
   */
  static int[] of(List<Long> present, List<Long> wanted, LongUnaryOperator original) {
    Map<Long, Integer> indexes = new HashMap<>();
    wanted.forEach(id -> indexes.put(id, indexes.size()));
    int[] standIns = new int[present.size()];
    Arrays.fill(standIns, -1);
    int[] nextOriginal = new int[present.size()];
    for (int i = present.size() - 1, next = wanted.size(); i >= 0; i--) {
      int index = indexes.getOrDefault(present.get(i), next);
      nextOriginal[i] = next;
      if (index < next) {
        standIns[i] = index;
        next = index;
      }
    }
    for (int i = 0, last = -1; i < present.size(); i++) {
      int index = indexes.getOrDefault(original.applyAsLong(present.get(i)), -1);
      if (index > last && index < nextOriginal[i]) {
        standIns[i] = index;
        last = index;
      }
    }
    return standIns;
  }
}
