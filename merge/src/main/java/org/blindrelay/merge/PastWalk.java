package org.blindrelay.merge;

import java.util.Arrays;

/**
 * The past of the newest line, found by walking the graph. It takes one number a line whatever the
 * graph's shape, but a walk over all of it whenever changes switch to another branch.
 */
final class PastWalk {
  /** By line: its nodes below this are in the past. Zero if none is. */
  private int[] bounds = new int[0];

  private int walkedLine = -1;

  boolean newestFollows(Lines lines, int node) {
    if (walkedLine != lines.count() - 1) {
      walk(lines, lines.count() - 1);
    }
    int line = lines.lineOf(node);
    return line == walkedLine || node < bounds[line];
  }

  private void walk(Lines lines, int newest) {
    if (bounds.length <= newest) {
      bounds = Arrays.copyOf(bounds, 2 * newest + 1);
    }
    // What was marked stays valid only if the new line follows the one that it was marked for.
    if (Arrays.stream(lines.dependencies(newest)).noneMatch(at -> lines.lineOf(at) == walkedLine)) {
      Arrays.fill(bounds, 0);
    }
    IntList unvisited = new IntList(new int[] {newest});
    while (unvisited.size() > 0) {
      int line = unvisited.last();
      unvisited.truncate(unvisited.size() - 1);
      for (int parent : lines.dependencies(line)) {
        int parentLine = lines.lineOf(parent);
        if (bounds[parentLine] == 0) {
          unvisited.add(parentLine);
        }
        bounds[parentLine] = Math.max(bounds[parentLine], parent + 1);
      }
    }
    walkedLine = newest;
  }
}
