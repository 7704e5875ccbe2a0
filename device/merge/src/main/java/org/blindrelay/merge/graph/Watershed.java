package org.blindrelay.merge.graph;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The first changes of a kind. They part a history into the versions before and those since. */
public final class Watershed {
  private final IntList firsts = new IntList();

  /** Takes the changes of that kind in a causal order. */
  public void offer(int change, History history) {
    if (!isIn(first -> first == change || history.saw(change, first))) {
      add(change);
    }
  }

  /** Takes one that is known to follow no other. */
  public void add(int first) {
    firsts.add(first);
  }

  public boolean isIn(IntPredicate version) {
    return firsts().anyMatch(version);
  }

  public boolean isEmpty() {
    return firsts.size() == 0;
  }

  public IntStream firsts() {
    return IntStream.range(0, firsts.size()).map(firsts::get);
  }
}
