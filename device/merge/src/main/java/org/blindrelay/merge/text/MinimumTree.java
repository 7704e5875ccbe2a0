package org.blindrelay.merge.text;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Finds the nearest of some numbers that is at most a bound, in logarithmic time. */
final class MinimumTree {
  private final int size;
  private final int leaves;

  /** Node n has the children 2n and 2n + 1, and holds the lower of their numbers. */
  private final int[] lowest;

  MinimumTree(int size, IntUnaryOperator numberAt) {
    this.size = size;
    leaves = Integer.highestOneBit(Math.max(2 * size - 1, 1));
    lowest = new int[2 * leaves];
    Arrays.fill(lowest, leaves + size, lowest.length, Integer.MAX_VALUE);
    for (int node = leaves + size - 1; node >= leaves; node--) {
      lowest[node] = numberAt.applyAsInt(node - leaves);
    }
    for (int node = leaves - 1; node > 0; node--) {
      lowest[node] = Math.min(lowest[2 * node], lowest[2 * node + 1]);
    }
  }

  /**
   * Searches forwards (step 1) or backwards (-1), starting at an index. If it finds none, the
   * result is just out of range on that side.
   */
  int nearest(int from, int step, int bound) {
    if (from < 0 || from >= size) {
      return from;
    }
    int farChild = step > 0 ? 1 : 0;
    int node = leaves + from;
    while (lowest[node] > bound) {
      while (node > 1 && (node & 1) == farChild) {
        node /= 2;
      }
      if (node == 1) {
        return step > 0 ? size : -1;
      }
      node += step;
    }
    while (node < leaves) {
      node = 2 * node + 1 - farChild;
      node += lowest[node] > bound ? step : 0;
    }
    return node - leaves;
  }
}
