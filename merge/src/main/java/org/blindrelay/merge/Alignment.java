package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds where two lists differ, by Myers's shortest edit script. */
final class Alignment {
  /** Beyond this many insertions and removals, all that lies between them is one gap. */
  static final int MAX_EDITS = 1024;

  /** A range of the old list, and the range of the new one that takes its place. */
  record Gap(int oldStart, int oldLength, int newStart, int newLength) {}

  private Alignment() {}

  static <T> List<Gap> gapsFromEnd(List<T> before, List<T> after) {
    Map<T, Integer> codes = new HashMap<>();
    int[] a = encode(before, codes);
    int[] b = encode(after, codes);
    // furthest.get(d)[i] is how far into a the best script of d edits, i of them removals, gets.
    List<int[]> furthest = new ArrayList<>();
    for (int edits = 0; edits <= MAX_EDITS; edits++) {
      int[] row = new int[edits + 1];
      furthest.add(row);
      for (int i = 0; i <= edits; i++) {
        int x = afterLastEdit(furthest, edits, i);
        int y = x - (2 * i - edits);
        while (x < a.length && y < b.length && a[x] == b[y]) {
          x++;
          y++;
        }
        row[i] = x;
        if (x == a.length && y == b.length) {
          return gaps(furthest, i);
        }
      }
    }
    return List.of(trim(a, b));
  }

  private static <T> int[] encode(List<T> items, Map<T, Integer> codes) {
    return items.stream()
        .mapToInt(item -> codes.computeIfAbsent(item, k -> codes.size()))
        .toArray();
  }

  private static boolean endsInRemoval(List<int[]> furthest, int edits, int removals) {
    int[] row = furthest.get(edits - 1);
    return removals == edits || (removals > 0 && row[removals - 1] >= row[removals]);
  }

  private static int afterLastEdit(List<int[]> furthest, int edits, int removals) {
    if (edits == 0) {
      return 0;
    }
    int[] row = furthest.get(edits - 1);
    return endsInRemoval(furthest, edits, removals) ? row[removals - 1] + 1 : row[removals];
  }

  private static List<Gap> gaps(List<int[]> furthest, int allRemovals) {
    List<Gap> gaps = new ArrayList<>();
    int removals = allRemovals;
    for (int edits = furthest.size() - 1; edits > 0; edits--) {
      int x = afterLastEdit(furthest, edits, removals);
      int y = x - (2 * removals - edits);
      int removed = endsInRemoval(furthest, edits, removals) ? 1 : 0;
      int inserted = 1 - removed;
      Gap next = new Gap(x, 0, y, 0);
      if (!gaps.isEmpty() && gaps.get(gaps.size() - 1).oldStart() == x) {
        next = gaps.remove(gaps.size() - 1);
      }
      gaps.add(
          new Gap(
              x - removed, next.oldLength() + removed, y - inserted, next.newLength() + inserted));
      removals -= removed;
    }
    return gaps;
  }

  /** The one gap between the common prefix and the common suffix. */
  private static Gap trim(int[] a, int[] b) {
    int shorter = Math.min(a.length, b.length);
    int prefix = 0;
    while (prefix < shorter && a[prefix] == b[prefix]) {
      prefix++;
    }
    int common = prefix;
    while (common < shorter
        && a[a.length - 1 - common + prefix] == b[b.length - 1 - common + prefix]) {
      common++;
    }
    return new Gap(prefix, a.length - common, prefix, b.length - common);
  }
}
