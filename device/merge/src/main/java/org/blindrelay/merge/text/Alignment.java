package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.graph.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Finds where two lists differ, by Myers's shortest edit script. Lists that differ too much for
 * that are first cut at the elements which each has once.
 */
public final class Alignment {
  /** Beyond this many insertions and removals, the shortest script costs too much to find. */
  public static final int MAX_EDITS = 1024;

  /** A range of the old list, and the range of the new one that takes its place. */
  public record Gap(int oldStart, int oldLength, int newStart, int newLength) {
    Gap shifted(int inOld, int inNew) {
      return new Gap(oldStart + inOld, oldLength, newStart + inNew, newLength);
    }
  }

  private Alignment() {}

  public static <T> List<Gap> gapsFromEnd(List<T> before, List<T> after) {
    Map<T, Integer> codes = new HashMap<>();
    int[] a = encode(before, codes);
    int[] b = encode(after, codes);
    List<Gap> shortest = shortest(a, b);
    if (shortest != null) {
      return shortest;
    }
    List<Gap> gaps = new ArrayList<>();
    for (Gap part : gapsAround(uniqueMatches(a, b, codes.size()), a.length)) {
      int[] x = Arrays.copyOfRange(a, part.oldStart(), part.oldStart() + part.oldLength());
      int[] y = Arrays.copyOfRange(b, part.newStart(), part.newStart() + part.newLength());
      List<Gap> inner = shortest(x, y);
      for (Gap gap : inner != null ? inner : List.of(trim(x, y))) {
        gaps.add(gap.shifted(part.oldStart(), part.newStart()));
      }
    }
    return gaps;
  }

  /** As {@link #oldIndexes}, but it pairs only elements that each list has once. */
  static <T> int[] uniqueInOrder(List<T> before, List<T> after) {
    Map<T, Integer> codes = new HashMap<>();
    int[] a = encode(before, codes);
    int[] b = encode(after, codes);
    return oldIndexes(gapsAround(uniqueMatches(a, b, codes.size()), a.length), a.length, b.length);
  }

  /**
   * The gaps, from the end, around the most pairs that keep their order.
   *
   * @param oldIndexes for each new element, the old one that it is paired with, or -1
   */
  public static List<Gap> gapsAround(int[] oldIndexes, int oldLength) {
    // ends.get(n) ends the rising run of n + 1 pairs whose last old index, in lasts, is lowest.
    IntList ends = new IntList();
    IntList lasts = new IntList();
    int[] previous = new int[oldIndexes.length];
    for (int i = 0; i < oldIndexes.length; i++) {
      if (oldIndexes[i] >= 0) {
        int length = lasts.floor(oldIndexes[i]) + 1;
        previous[i] = length == 0 ? -1 : ends.get(length - 1);
        if (length == ends.size()) {
          ends.add(0);
          lasts.add(0);
        }
        ends.set(length, i);
        lasts.set(length, oldIndexes[i]);
      }
    }
    List<Gap> gaps = new ArrayList<>();
    int oldEnd = oldLength;
    int newEnd = oldIndexes.length;
    for (int i = ends.size() == 0 ? -1 : ends.last(); newEnd >= 0; i = i < 0 ? i : previous[i]) {
      int old = i < 0 ? -1 : oldIndexes[i];
      if (old + 1 < oldEnd || i + 1 < newEnd) {
        gaps.add(new Gap(old + 1, oldEnd - old - 1, i + 1, newEnd - i - 1));
      }
      oldEnd = old;
      newEnd = i;
    }
    return gaps;
  }

  /** For each new element, its old index, or -1 if it lies in one of these gaps. */
  public static int[] oldIndexes(List<Gap> gapsFromEnd, int oldLength, int newLength) {
    int[] indexes = new int[newLength];
    int i = newLength;
    int old = oldLength;
    for (Gap gap : gapsFromEnd) {
      while (i > gap.newStart() + gap.newLength()) {
        indexes[--i] = --old;
      }
      while (i > gap.newStart()) {
        indexes[--i] = -1;
      }
      old = gap.oldStart();
    }
    while (i > 0) {
      indexes[--i] = --old;
    }
    return indexes;
  }

  private static int[] uniqueMatches(int[] a, int[] b, int codes) {
    int[] inA = new int[codes];
    int[] inB = new int[codes];
    int[] index = new int[codes];
    for (int i = 0; i < a.length; i++) {
      inA[a[i]]++;
      index[a[i]] = i;
    }
    for (int code : b) {
      inB[code]++;
    }
    return Arrays.stream(b)
        .map(code -> inA[code] * (long) inB[code] == 1 ? index[code] : -1)
        .toArray();
  }

  /** Null if it takes more than {@link #MAX_EDITS}. */
  private static @Nullable List<Gap> shortest(int[] a, int[] b) {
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
    return null;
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
