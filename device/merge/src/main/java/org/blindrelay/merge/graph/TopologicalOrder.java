package org.blindrelay.merge.graph;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** The order in which a history is listed: of the changes that may come next, the least id. */
public final class TopologicalOrder {
  /** What it may take for each change, with the ids that it reads from a snapshot. */
  public static final int BYTES_PER_CHANGE = 192;

  private static final int NO_EDGE = -1;

  private final History history;

  /** Read only to be compared, so a history with no concurrency reads none. */
  private final @Nullable Hash[] ids;

  private final Queue<Integer> ready = new PriorityQueue<>(Comparator.comparing(this::id));
  private final int[] unlistedDependencies;

  /** Each node's followers, as a linked list of edges. */
  private final int[] firstEdge;

  private final IntList nextEdge = new IntList();
  private final IntList follower = new IntList();

  private TopologicalOrder(History history) {
    this.history = history;
    ids = new Hash[history.size()];
    unlistedDependencies = new int[history.size()];
    firstEdge = new int[history.size()];
    Arrays.fill(firstEdge, NO_EDGE);
  }

  /** All its nodes, the earliest first. */
  public static int[] of(History history) {
    return new TopologicalOrder(history).sort();
  }

  private int[] sort() {
    Lines lines = history.graph.allLines();
    for (int line = 0; line < lines.count(); line++) {
      int first = lines.firstNode(line);
      for (int dependency : lines.dependencies(line)) {
        addEdge(dependency, first);
      }
      for (int node = first + 1; node < first + lines.length(line); node++) {
        addEdge(node - 1, node);
      }
      if (unlistedDependencies[first] == 0) {
        ready.add(first);
      }
    }
    int[] order = new int[history.size()];
    for (int place = 0; place < order.length; place++) {
      order[place] = ready.remove();
      for (int edge = firstEdge[order[place]]; edge != NO_EDGE; edge = nextEdge.get(edge)) {
        if (--unlistedDependencies[follower.get(edge)] == 0) {
          ready.add(follower.get(edge));
        }
      }
    }
    return order;
  }

  private void addEdge(int dependency, int node) {
    nextEdge.add(firstEdge[dependency]);
    firstEdge[dependency] = follower.size();
    follower.add(node);
    unlistedDependencies[node]++;
  }

  private Hash id(int node) {
    Hash id = ids[node];
    if (id == null) {
      id = history.ids.id(node);
      ids[node] = id;
    }
    return id;
  }
}
