package org.blindrelay.merge.crdt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * Things by the change that made them, so that an overwrite finds those that it saw without looking
 * at the rest. In a chain each change follows the one before, so what was seen is always its start.
 */
final class Chains<T> {
  /** A container in which no more than this outlives an overwrite is simply searched again. */
  static final int WORTHWHILE = 32;

  private static final int MAX_CHAINS_TRIED = 16;

  private record Entry<T>(int node, T thing) {}

  private final History history;

  /** The last to grow is last. */
  private final List<Deque<Entry<T>>> chains = new ArrayList<>();

  private final int firstSize;
  private int size;

  /** Starts with the things that the source reports, in any order. */
  Chains(History history, Consumer<ObjIntConsumer<T>> source) {
    this.history = history;
    List<Entry<T>> entries = new ArrayList<>();
    source.accept((thing, node) -> entries.add(new Entry<>(node, thing)));
    entries.sort(Comparator.comparingInt(Entry::node));
    entries.forEach(entry -> add(entry.thing(), entry.node()));
    firstSize = size;
  }

  void add(T thing, int node) {
    Deque<Entry<T>> chain = takeChainBefore(node);
    chain.add(new Entry<>(node, thing));
    chains.add(chain);
    size++;
  }

  private Deque<Entry<T>> takeChainBefore(int node) {
    for (int i = chains.size() - 1; i >= Math.max(chains.size() - MAX_CHAINS_TRIED, 0); i--) {
      if (history.saw(node, chains.get(i).getLast().node())) {
        return chains.remove(i);
      }
    }
    return new ArrayDeque<>(1);
  }

  List<T> removeSeen(Context context) {
    List<T> seen = new ArrayList<>();
    for (Deque<Entry<T>> chain : chains) {
      while (!chain.isEmpty() && context.saw(chain.getFirst().node())) {
        seen.add(chain.removeFirst().thing());
      }
    }
    chains.removeIf(Deque::isEmpty);
    size -= seen.size();
    return seen;
  }

  void forEach(Consumer<T> action) {
    chains.forEach(chain -> chain.forEach(entry -> action.accept(entry.thing())));
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns this, or null once so much was added that starting again costs each a constant. */
  @Nullable Chains<T> addUnlessDoubled(T thing, int node) {
    add(thing, node);
    return size > 2 * firstSize + WORTHWHILE ? null : this;
  }

  long footprint() {
    return 32L * size + 64L * chains.size();
  }
}
