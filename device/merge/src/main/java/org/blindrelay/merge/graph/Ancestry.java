package org.blindrelay.merge.graph;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.blindrelay.merge.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one change is in the past of another, in logarithmic time.
 *
 * <p>Lines are strung into <i>chains</i>, each of which is a path in the graph, and every line
 * records how far its past reaches along each other chain. Chains have nothing to do with authors,
 * so a cloned device is no special case. The index is built on first use: a history without
 * concurrency never pays for it.
 *
 * <p>When the index outgrows its share of the heap, it forgets the reach of its older lines, which
 * are seldom asked for, and works one out again if it is.
 *
 * <p>A hostile member can shape a graph whose index is quadratic in its size. So the index has a
 * budget, and past that it gives way to a {@link PastWalk}, which gives the same answers slowly.
 */
public final class Ancestry {
  /** The budget, in trie nodes of about 110 bytes: this many, and some more for each line. */
  public static final int BASE_BUDGET = 1 << 18;

  private static final int BLOCK_NODES = 4;
  private static final int BUDGET_PER_LINE = 8;
  private static final int TRIE_NODE_BYTES = 110;
  private static final int WALK_BYTES_PER_LINE = 48;

  private final Graph graph;
  private final IntList lineOfBlock = new IntList();
  private final IntList chainOfLine = new IntList();
  private final IntList lastLineOfChain = new IntList();
  private final List<@Nullable Reach> reachOfLine = new ArrayList<>();
  private final PastWalk walk = new PastWalk();
  private long budget;
  private final long maxTrieNodes;
  private long trieNodes;
  private int failureDetector = 1;
  private int forgottenLines;

  public Ancestry(Graph graph, int baseBudget) {
    this(graph, baseBudget, Footprint.LIMIT / 4 / TRIE_NODE_BYTES);
  }

  public Ancestry(Graph graph, int baseBudget, long maxTrieNodes) {
    this.graph = graph;
    this.budget = baseBudget;
    this.maxTrieNodes = maxTrieNodes;
  }

  /** Whether a node depends on one with a lower number, directly or not. */
  public boolean follows(int later, int node) {
    Lines lines = graph.allLines();
    while (budget >= 0 && chainOfLine.size() < lines.count()) {
      index(lines, chainOfLine.size());
    }
    if (budget < 0) {
      reachOfLine.clear();
      return walk.follows(lines, later, node);
    }
    int chain = chainOfLine.get(lineOf(node, lines));
    int line = lineOf(later, lines);
    return chain == chainOfLine.get(line) || node < reachOf(lines, line).bound(chain);
  }

  /** A binary search would take most of a question's time. */
  private int lineOf(int node, Lines lines) {
    while (lineOfBlock.size() <= node / BLOCK_NODES) {
      lineOfBlock.add(lines.lineOf(lineOfBlock.size() * BLOCK_NODES));
    }
    int line = lineOfBlock.get(node / BLOCK_NODES);
    while (line + 1 < lines.count() && lines.firstNode(line + 1) <= node) {
      line++;
    }
    return line;
  }

  private void index(Lines lines, int line) {
    int chain = -1;
    Reach reach = Reach.NONE;
    for (int parent : lines.dependencies(line)) {
      int parentLine = lines.lineOf(parent);
      int parentChain = chainOfLine.get(parentLine);
      reach = reach.union(reachOf(lines, parentLine));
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
    budget += BUDGET_PER_LINE;
    count(reach);
  }

  private Reach reachOf(Lines lines, int line) {
    Reach known = reachOfLine.get(line);
    if (known != null) {
      return known;
    }
    Reach reach = Reach.NONE;
    BitSet seen = new BitSet();
    for (int next = line; next >= 0; next = seen.previousSetBit(next - 1)) {
      Reach kept = reachOfLine.get(next);
      if (kept != null) {
        reach = reach.union(kept);
        continue;
      }
      for (int parent : lines.dependencies(next)) {
        int parentLine = lines.lineOf(parent);
        reach = reach.with(chainOfLine.get(parentLine), parent + 1);
        seen.set(parentLine);
      }
    }
    reachOfLine.set(line, reach);
    count(reach);
    return reach;
  }

  private void count(Reach reach) {
    int added = reach.countNew(failureDetector);
    budget -= added;
    trieNodes += added;
    if (trieNodes > maxTrieNodes) {
      forgetOlderHalf();
    }
  }

  /** The end of each chain is kept, since a device that has been away goes on from there. */
  private void forgetOlderHalf() {
    forgottenLines = (forgottenLines + reachOfLine.size()) / 2;
    failureDetector++;
    trieNodes = 0;
    for (int line = 0; line < reachOfLine.size(); line++) {
      Reach reach = reachOfLine.get(line);
      if (line < forgottenLines && lastLineOfChain.get(chainOfLine.get(line)) != line) {
        reachOfLine.set(line, null);
      } else if (reach != null) {
        trieNodes += reach.countNew(failureDetector);
      }
    }
    if (trieNodes > maxTrieNodes / 8 * 7) {
      budget = Long.MIN_VALUE / 2;
    }
  }

  public long footprint() {
    return budget < 0
        ? WALK_BYTES_PER_LINE * (long) graph.allLines().count()
        : TRIE_NODE_BYTES * trieNodes + 12L * chainOfLine.size();
  }
}
