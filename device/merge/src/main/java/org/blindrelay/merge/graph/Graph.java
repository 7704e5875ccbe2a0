package org.blindrelay.merge.graph;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The whole change graph. Nodes below {@link #covered} came from a snapshot, are numbered by depth
 * and then by hash, and are read only when asked about. The rest are numbered as they were applied.
 */
public final class Graph {
  public final int covered;

  /** Those of the uncovered nodes. Merging asks so often that a search of the lines shows. */
  private final IntList depths = new IntList();

  private Lines lines;
  private @Nullable Supplier<Lines> unread;
  private int newestLineStart;
  private int newestLineFollows;

  public Graph(int covered, @Nullable Supplier<Lines> coveredLines) {
    this.covered = covered;
    this.lines = new Lines(covered);
    this.unread = coveredLines;
  }

  int size() {
    return lines.end();
  }

  long footprint() {
    return lines.footprint() + 6L * depths.size();
  }

  public void add(int[] dependencies, int depth) {
    int count = lines.count();
    lines.add(dependencies, depth, 1);
    depths.add(depth);
    if (lines.count() > count || size() == covered + 1) {
      newestLineStart = size() - 1;
      newestLineFollows = -1;
      for (int dependency : dependencies) {
        newestLineFollows = Math.max(newestLineFollows, dependency);
      }
    }
  }

  /** The first uncovered node of the line that ends in the newest node. */
  int newestLineStart() {
    return newestLineStart;
  }

  /** The highest node on which that one depends directly, or -1. */
  int newestLineFollows() {
    return newestLineFollows;
  }

  public int depth(int node) {
    if (node < covered) {
      return allLines().depth(node);
    }
    return node < size() ? depths.get(node - covered) : lines.depth(node);
  }

  /** The first covered node at this depth or deeper, or {@link #covered} if there is none. */
  public int firstCoveredAt(int depth) {
    int low = 0;
    int high = covered;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (depth(middle) < depth) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public Lines allLines() {
    if (unread != null) {
      Lines all = unread.get();
      all.addAll(lines, lines.end());
      lines = all;
      unread = null;
    }
    return lines;
  }
}
