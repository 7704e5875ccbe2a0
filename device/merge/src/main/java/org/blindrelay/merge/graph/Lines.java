package org.blindrelay.merge.graph;

import static org.blindrelay.format.FormatException.check;

import java.util.Arrays;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Change;

/**
 * The shape of a range of the change graph, without its hashes.
 *
 * <p>A change is a <i>node</i>, numbered so that dependencies come first. Its <i>depth</i> is one
 * more than that of its deepest dependency. A <i>line</i> is a run of consecutive nodes in which
 * each depends only on the one before, so a history with no concurrency is a single line.
 */
public final class Lines {
  private final IntList firstNodes = new IntList();
  private final IntList firstDepths = new IntList();
  private final IntList dependencyEnds = new IntList();
  private final IntList dependencies = new IntList();
  private int end;

  Lines(int firstNode) {
    end = firstNode;
  }

  /** Reads the graph of a snapshot, in which depth never falls from one node to the next. */
  static Lines read(Decoder in, int nodes) {
    Lines lines = new Lines(0);
    int depth = -1;
    while (lines.end < nodes) {
      int header = in.varint(Change.MAX_DEPENDENCIES << 2 | 3);
      int length = (header & 2) == 0 ? 1 : in.varint(nodes - lines.end);
      int[] parents = new int[header >> 2];
      for (int i = 0; i < parents.length; i++) {
        parents[i] = lines.end - 1 - in.varint(lines.end - 1);
      }
      depth += header & 1;
      check(depth >= 0 && length > 0, "its graph is malformed");
      lines.add(parents, depth, length);
      depth += length - 1;
    }
    in.finish();
    return lines;
  }

  /** A list may have half as much room again as it uses. */
  long footprint() {
    return 6 * (3L * count() + dependencies.size());
  }

  byte[] write() {
    Encoder out = new Encoder();
    int depth = -1;
    for (int line = 0; line < count(); line++) {
      int length = length(line);
      int[] parents = dependencies(line);
      Arrays.sort(parents);
      out.varint(parents.length << 2 | (length > 1 ? 2 : 0) | (firstDepth(line) > depth ? 1 : 0));
      if (length > 1) {
        out.varint(length);
      }
      for (int parent : parents) {
        out.varint(firstNode(line) - 1 - parent);
      }
      depth = firstDepth(line) + length - 1;
    }
    return out.toBytes();
  }

  /** Appends a node with these dependencies, and {@code length - 1} more in a line after it. */
  void add(int[] parents, int depth, int length) {
    int last = count() - 1;
    boolean continues =
        last >= 0
            && parents.length == 1
            && parents[0] == end - 1
            && depth == firstDepth(last) + length(last);
    if (!continues) {
      firstNodes.add(end);
      firstDepths.add(depth);
      for (int parent : parents) {
        dependencies.add(parent);
      }
      dependencyEnds.add(dependencies.size());
    }
    end += length;
  }

  /** Appends the nodes of {@code other} that are below {@code limit}. */
  void addAll(Lines other, int limit) {
    for (int line = 0; line < other.count() && other.firstNode(line) < limit; line++) {
      int length = Math.min(other.length(line), limit - other.firstNode(line));
      add(other.dependencies(line), other.firstDepth(line), length);
    }
  }

  int count() {
    return firstNodes.size();
  }

  /** One more than the highest node. */
  int end() {
    return end;
  }

  public int lineOf(int node) {
    return firstNodes.floor(node);
  }

  public int firstNode(int line) {
    return firstNodes.get(line);
  }

  public int length(int line) {
    return (line + 1 < count() ? firstNode(line + 1) : end) - firstNode(line);
  }

  int depth(int node) {
    int line = lineOf(node);
    return firstDepth(line) + node - firstNode(line);
  }

  /** The dependencies of a line's first node. */
  int[] dependencies(int line) {
    int from = line == 0 ? 0 : dependencyEnds.get(line - 1);
    int[] parents = new int[dependencyEnds.get(line) - from];
    dependencies.copy(from, parents, 0, parents.length);
    return parents;
  }

  public int[] dependenciesOfNode(int node) {
    int line = lineOf(node);
    return node == firstNode(line) ? dependencies(line) : new int[] {node - 1};
  }

  private int firstDepth(int line) {
    return firstDepths.get(line);
  }
}
