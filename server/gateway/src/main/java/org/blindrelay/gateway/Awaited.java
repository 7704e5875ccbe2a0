package org.blindrelay.gateway;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The requests of one device that still wait for replicas. */
final class Awaited {
  private static final class Request {
    final BitSet nodes = new BitSet();

    /** How many of them it can do without. */
    int spare;

    boolean remove(int node) {
      boolean was = nodes.get(node);
      nodes.clear(node);
      return was;
    }

    boolean isOver() {
      return nodes.cardinality() <= spare;
    }
  }

  private final Map<Long, Request> requests = new HashMap<>();

  /** {@code hasSpare} says that the request can do without one more of its nodes. */
  void sent(long id, Set<Integer> nodes, boolean hasSpare) {
    Request request = requests.computeIfAbsent(id, unused -> new Request());
    nodes.forEach(request.nodes::set);
    request.spare += hasSpare ? 1 : 0;
  }

  void replied(long id, int node) {
    Request request = requests.get(id);
    if (request != null && request.remove(node) && request.isOver()) {
      requests.remove(id);
    }
  }

  boolean has(long id) {
    return requests.containsKey(id);
  }

  void lost(int node) {
    for (Request request : requests.values()) {
      request.spare -= request.remove(node) && request.spare > 0 ? 1 : 0;
    }
    requests.values().removeIf(Request::isOver);
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void clear() {
    requests.clear();
  }
}
