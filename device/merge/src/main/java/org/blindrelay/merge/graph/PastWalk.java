package org.blindrelay.merge.graph;

import java.util.Arrays;

/**
 * The past of one line, found by walking the graph. Its memory is linear in the graph whatever the
 * shape, but it costs a walk over all of it whenever changes switch to another branch.
 */
final class PastWalk {
  /** By line: its nodes below this are in the past. Zero if none is. */
  private int[] bounds = new int[0];

  /** By line, where its edges start. An edge is a dependency's line, then its node plus one. */
  private final IntList firstEdges = new IntList();

  private final IntList edges = new IntList();
  private int walkedLine = -1;

  PastWalk() {
    firstEdges.add(0);
  }

  boolean follows(Lines lines, int later, int node) {
    if (walkedLine != lines.lineOf(later)) {
      walk(lines, lines.lineOf(later));
    }
    int line = lines.lineOf(node);
    return line == walkedLine || node < bounds[line];
  }

  private void walk(Lines lines, int newest) {
    for (int line = firstEdges.size() - 1; line <= newest; line++) {
      for (int parent : lines.dependencies(line)) {
        edges.add(lines.lineOf(parent));
        edges.add(parent + 1);
      }
      firstEdges.add(edges.size());
    }
    if (bounds.length <= newest) {
      bounds = Arrays.copyOf(bounds, 2 * newest + 1);
    }
    // What was marked stays valid only if the new line follows the one that it was marked for.
    if (Arrays.stream(lines.dependencies(newest)).noneMatch(at -> lines.lineOf(at) == walkedLine)) {
      Arrays.fill(bounds, 0);
    }
    IntList unvisited = new IntList();
    unvisited.add(newest);
    while (unvisited.size() > 0) {
      int line = unvisited.last();
      unvisited.truncate(unvisited.size() - 1);
      for (int edge = firstEdges.get(line); edge < firstEdges.get(line + 1); edge += 2) {
        int parentLine = edges.get(edge);
        if (bounds[parentLine] == 0) {
          unvisited.add(parentLine);
        }
        bounds[parentLine] = Math.max(bounds[parentLine], edges.get(edge + 1));
      }
    }
    walkedLine = newest;
  }
}
