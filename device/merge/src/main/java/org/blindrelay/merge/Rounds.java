package org.blindrelay.merge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Takes some changes from the last back: each time those that none of the rest saw. They are kept
 * in chains, so a round costs by how many are concurrent, not by how many there are.
 */
final class Rounds {
  private final History history;
  private final Comparator<Integer> latestFirst;

  /** In each, a change saw the next. */
  private final List<Deque<Integer>> chains = new ArrayList<>(1);

  private final boolean isChain;

  Rounds(Collection<Integer> nodes, History history) {
    this.history = history;
    this.latestFirst = (a, b) -> history.compare(b, a);
    List<Integer> sorted = new ArrayList<>(nodes);
    sorted.sort(latestFirst);
    for (int i = 0; i < sorted.size(); i++) {
      if (i == 0 || !sorted.get(i).equals(sorted.get(i - 1))) {
        chainFor(sorted.get(i)).add(sorted.get(i));
      }
    }
    isChain = chains.size() == 1;
  }

  private Deque<Integer> chainFor(int node) {
    for (int i = chains.size() - 1; i >= Math.max(chains.size() - TextReview.MAX_SIDES, 0); i--) {
      if (history.saw(chains.get(i).getLast(), node)) {
        return chains.get(i);
      }
    }
    chains.add(new ArrayDeque<>(2));
    return chains.get(chains.size() - 1);
  }

  /** Whether no two of them all are concurrent. */
  boolean isChain() {
    return isChain;
  }

  boolean hasNext() {
    return !chains.isEmpty();
  }

  /** Some of the rest, such that whoever saw them saw all of it. */
  List<Integer> fronts() {
    List<Integer> fronts = new ArrayList<>(chains.size());
    chains.forEach(chain -> fronts.add(chain.getFirst()));
    return fronts;
  }

  /** Latest first, and no more than {@link TextReview#MAX_SIDES}. */
  List<Integer> next() {
    chains.sort(Comparator.comparing(Deque::getFirst, latestFirst));
    List<Integer> latest = new ArrayList<>(2);
    for (int i = 0; i < chains.size() && latest.size() < TextReview.MAX_SIDES; i++) {
      int node = chains.get(i).getFirst();
      if (latest.stream().noneMatch(later -> history.saw(later, node))) {
        latest.add(chains.get(i).removeFirst());
      }
    }
    chains.removeIf(Deque::isEmpty);
    return latest;
  }
}
