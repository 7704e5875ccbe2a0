package org.blindrelay.merge.graph;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;

/** Changes in a causal order, which are taken out one version at a time, and keep that order. */
public final class PendingChanges {
  private final List<Change> changes;

  /** Of those that have not been taken. */
  private final Map<Hash, Integer> indexes = new HashMap<>();

  public PendingChanges(List<Change> changes) {
    this.changes = changes;
    for (int i = 0; i < changes.size(); i++) {
      indexes.putIfAbsent(changes.get(i).id(), i);
    }
  }

  public boolean hasAll(Collection<Hash> ids) {
    return indexes.keySet().containsAll(ids);
  }

  public boolean hasAny(Collection<Hash> ids) {
    return ids.stream().anyMatch(indexes::containsKey);
  }

  /** Looks up one or more changes, without taking them. */
  public List<Change> find(Collection<Hash> ids) {
    if (ids.isEmpty() || !hasAll(ids)) {
      throw new IllegalArgumentException("the changes are not in this history");
    }
    return at(ids.stream().map(indexes::get).distinct());
  }

  /** Takes what is left of these changes and their past. */
  public List<Change> takeUpTo(Collection<Hash> heads) {
    List<Integer> taken = new ArrayList<>();
    for (Deque<Hash> unvisited = new ArrayDeque<>(heads); !unvisited.isEmpty(); ) {
      Integer index = indexes.remove(unvisited.pop());
      if (index != null) {
        taken.add(index);
        unvisited.addAll(changes.get(index).dependencies());
      }
    }
    return at(taken.stream());
  }

  public List<Change> takeRest() {
    List<Change> rest = at(indexes.values().stream());
    indexes.clear();
    return rest;
  }

  private List<Change> at(Stream<Integer> found) {
    return found.sorted().map(changes::get).collect(Collectors.toList());
  }
}
