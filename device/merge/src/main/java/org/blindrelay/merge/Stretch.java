package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The part of a text around a place that several changes edited concurrently. */
final class Stretch {
  /** Indexes of runs. */
  final int from;

  final int to;

  /** A character at the place. An edit right after it settles the matter. */
  final long anchor;

  /** For each concurrent edit, the last changes here that built on it and on none of the others. */
  final List<Integer> sides;

  private final List<Run> runs;

  /** The changes that edited the word itself. */
  private final Set<Integer> inWord;

  private final History history;

  /** By change, a bit for each side that saw it. */
  private final Map<Integer, Integer> seenBy = new HashMap<>();

  Stretch(
      List<Run> text,
      int from,
      int to,
      long anchor,
      List<Integer> edits,
      Set<Integer> inWord,
      History history) {
    this.inWord = inWord;
    this.from = from;
    this.to = to;
    this.anchor = anchor;
    this.runs = text.subList(from, to);
    this.history = history;
    this.sides = new ArrayList<>(edits);
    List<Integer> latestFirst = editsOf(runs);
    latestFirst.sort((a, b) -> history.compare(b, a));
    for (int node : latestFirst) {
      int follows = 0;
      for (int i = 0; i < edits.size(); i++) {
        follows |= history.saw(node, edits.get(i)) ? 1 << i : 0;
      }
      if (Integer.bitCount(follows) == 1
          && sides.stream().noneMatch(last -> history.saw(last, node))) {
        int side = Integer.numberOfTrailingZeros(follows);
        if (sides.get(side).equals(edits.get(side))) {
          sides.set(side, node);
        } else if (sides.size() < TextReview.MAX_SIDES) {
          sides.add(node);
        }
      }
    }
  }

  /** The changes that inserted or erased these runs. */
  static List<Integer> editsOf(List<Run> runs) {
    List<Integer> nodes = new ArrayList<>();
    for (Run run : runs) {
      if (run.isShown()) {
        nodes.add(run.inserter());
      }
      for (int eraser : run.erasers) {
        nodes.add(eraser);
      }
    }
    return nodes;
  }

  boolean clashes() {
    for (int a = 0; a < sides.size(); a++) {
      for (int b = a + 1; b < sides.size(); b++) {
        if (compare(1 << a, 1 << b).clashes()) {
          return true;
        }
      }
    }
    return false;
  }

  String versionOf(int side) {
    StringBuilder text = new StringBuilder();
    runs.stream().filter(inVersionOf(side)).forEachOrdered(run -> text.append(run.text));
    return text.toString();
  }

  Predicate<Run> inVersionOf(int side) {
    int bit = 1 << sides.indexOf(side);
    return run -> has(bit, run);
  }

  private ThreeWay compare(int first, int second) {
    ThreeWay comparison = new ThreeWay();
    for (Run run : runs) {
      boolean bothKnew = knows(first, run.inserter()) && knows(second, run.inserter());
      boolean inBase =
          bothKnew
              && Arrays.stream(run.erasers)
                  .noneMatch(node -> knows(first, node) && knows(second, node));
      comparison.add(run, inBase, has(first, run), has(second, run));
    }
    return comparison;
  }

  private boolean has(int side, Run run) {
    return knows(side, run.inserter())
        && Arrays.stream(run.erasers).noneMatch(node -> knows(side, node));
  }

  /** What no side saw is not in dispute, so it is part of every version. */
  private boolean knows(int side, int node) {
    int bits = seenBy.computeIfAbsent(node, this::sidesThatSaw);
    return bits == 0 || (bits & side) != 0;
  }

  private int sidesThatSaw(int node) {
    int bits = 0;
    for (int i = 0; i < sides.size(); i++) {
      bits |= history.saw(sides.get(i), node) ? 1 << i : 0;
    }
    // Whoever types on in the word adds to their own version of it.
    if (bits == 0 && inWord.contains(node) && node < history.size()) {
      for (int i = 0; i < sides.size(); i++) {
        int side = sides.get(i);
        boolean isOwn =
            side < history.size() && history.ids.author(side).equals(history.ids.author(node));
        bits |= isOwn ? 1 << i : 0;
      }
    }
    return bits;
  }
}
