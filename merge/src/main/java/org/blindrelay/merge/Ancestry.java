package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether one change is in the past of another, in logarithmic time.
 *
 * <p>Lines are strung into <i>chains</i>, each of which is a path in the graph, and every line
 * records how far its past reaches along each other chain. Chains have nothing to do with authors,
 * so a cloned device is no special case. The index is built on first use: a history without
 * concurrency never pays for it.
 *
 * <p>A hostile member can shape a graph whose index is quadratic in its size. So the index has a
 * budget, and past that, or a share of the heap, it gives way to a {@link PastWalk}, which gives
 * the same answers slowly.
 */
final class Ancestry {
  /** The budget, in trie nodes of about 110 bytes: this many, and some more for each line. */
  static final int BASE_BUDGET = 1 << 18;

  private static final int BUDGET_PER_LINE = 8;
  private static final int TRIE_NODE_BYTES = 110;

  private final Graph graph;
  private final IntList chainOfLine = new IntList();
  private final IntList lastLineOfChain = new IntList();
  private final List<Reach> reachOfLine = new ArrayList<>();
  private final PastWalk walk = new PastWalk();
  private long budget;
  private long trieNodes;

  Ancestry(Graph graph, int baseBudget) {
    this.graph = graph;
    this.budget = baseBudget;
  }

  /** Whether a node depends on one with a lower number, directly or not. */
  boolean follows(int later, int node) {
    Lines lines = graph.allLines();
    while (budget >= 0 && chainOfLine.size() < lines.count()) {
      index(lines, chainOfLine.size());
    }
    if (budget < 0) {
      reachOfLine.clear();
      return walk.follows(lines, later, node);
    }
    int chain = chainOfLine.get(lines.lineOf(node));
    int line = lines.lineOf(later);
    return chain == chainOfLine.get(line) || node < reachOfLine.get(line).bound(chain);
  }

  private void index(Lines lines, int line) {
    int chain = -1;
    Reach reach = Reach.NONE;
    for (int parent : lines.dependencies(line)) {
      int parentLine = lines.lineOf(parent);
      int parentChain = chainOfLine.get(parentLine);
      reach = reach.union(reachOfLine.get(parentLine));
      boolean endsChain =
          lastLineOfChain.get(parentChain) == parentLine
              && parent + 1 == lines.firstNode(parentLine + 1);
      if (chain < 0 && endsChain) {
        chain = parentChain;
      } else {
        reach = reach.with(parentChain, parent + 1);
      }
    }
    if (chain < 0) {
      chain = lastLineOfChain.size();
      lastLineOfChain.add(line);
    }
    lastLineOfChain.set(chain, line);
    chainOfLine.add(chain);
    reachOfLine.add(reach);
    long added = reach.countNew();
    trieNodes += added;
    budget = footprint() > Footprint.LIMIT / 3 ? -1 : budget + BUDGET_PER_LINE - added;
  }

  long footprint() {
    return (budget < 0 ? 0 : TRIE_NODE_BYTES * trieNodes) + 40L * chainOfLine.size();
  }
}
