package org.blindrelay.merge.graph;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import org.blindrelay.merge.snapshot.Page;

/** Lists the nodes at each depth in the order of their hashes. It is built on first use. */
final class Levels {
  private final Graph graph;
  private final IntBinaryOperator order;

  /** By page and depth, the first uncovered node there, plus one. Most depths have no other. */
  private final Map<Integer, int[]> first = new HashMap<>();

  /** The depths that have had a second uncovered node, or have been listed. */
  private final Map<Integer, IntList> listed = new HashMap<>();

  private int indexed;

  Levels(Graph graph, IntBinaryOperator order) {
    this.graph = graph;
    this.order = order;
    this.indexed = graph.covered;
  }

  long footprint() {
    long listedNodes = listed.isEmpty() ? 0 : indexed - graph.covered;
    return 4L * Page.DEPTHS * first.size() + 120L * listed.size() + 6 * listedNodes;
  }

  /** The result must not be modified. */
  IntList at(int depth) {
    for (; indexed < graph.size(); indexed++) {
      int its = graph.depth(indexed);
      int[] page = first.computeIfAbsent(its / Page.DEPTHS, unused -> new int[Page.DEPTHS]);
      if (page[its % Page.DEPTHS] != 0 || listed.containsKey(its)) {
        insert(list(its), indexed);
      } else {
        page[its % Page.DEPTHS] = indexed + 1;
      }
    }
    return list(depth);
  }

  private IntList list(int depth) {
    IntList level = listed.get(depth);
    if (level == null) {
      level = new IntList();
      int from = graph.firstCoveredAt(depth);
      int to = graph.firstCoveredAt(depth + 1);
      for (int node = from; node < to; node++) {
        level.add(node);
      }
      int[] page = first.get(depth / Page.DEPTHS);
      if (page != null && page[depth % Page.DEPTHS] != 0) {
        insert(level, page[depth % Page.DEPTHS] - 1);
      }
      listed.put(depth, level);
    }
    return level;
  }

  /** The number of nodes in the level that come before this one. */
  int rank(IntList level, int node) {
    int low = 0;
    int high = level.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.applyAsInt(level.get(middle), node) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void insert(IntList level, int node) {
    level.insert(rank(level, node), node);
  }
}
