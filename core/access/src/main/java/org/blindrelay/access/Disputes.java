package org.blindrelay.access;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * Decides which removals take effect when some would undo the authority of others.
 *
 * <p>A removal fails if one that takes effect opposes it, and takes effect if all that oppose it
 * fail. Where that decides nothing more, there is a cycle that nothing undecided opposes from
 * outside, and every removal in it takes effect. The result depends only on the graph.
 */
final class Disputes {
  private final Map<Hash, Set<Hash>> opponents;
  private final Map<Hash, Set<Hash>> opposed = new HashMap<>();
  private final Set<Hash> undecided;
  private final Set<Hash> effective = new HashSet<>();
  private final Set<Hash> inCycles = new HashSet<>();

  /** Takes every removal, with those that oppose it. */
  Disputes(Map<Hash, Set<Hash>> opponents) {
    this.opponents = opponents;
    this.undecided = new LinkedHashSet<>(opponents.keySet());
    opponents.forEach(
        (removal, against) ->
            against.forEach(
                other -> opposed.computeIfAbsent(other, id -> new HashSet<>()).add(removal)));
    for (Hash removal : opponents.keySet()) {
      if (opponents.getOrDefault(removal, Set.of()).isEmpty()) {
        uphold(Set.of(removal));
      }
    }
    while (!undecided.isEmpty()) {
      Set<Hash> group = unopposedGroup();
      if (group.size() > 1) {
        inCycles.addAll(group);
      }
      uphold(group);
    }
  }

  boolean takesEffect(Hash removal) {
    return effective.contains(removal);
  }

  boolean isInCycle(Hash removal) {
    return inCycles.contains(removal);
  }

  /** The removals that make one fail; none if it takes effect. */
  Set<Hash> defeaters(Hash removal) {
    Set<Hash> defeaters = new HashSet<>();
    if (!takesEffect(removal)) {
      defeaters.addAll(opponents.getOrDefault(removal, Set.of()));
      defeaters.removeIf(other -> !takesEffect(other));
    }
    return defeaters;
  }

  private void uphold(Set<Hash> removals) {
    effective.addAll(removals);
    for (Hash removal : removals) {
      undecided.remove(removal);
      opposed.getOrDefault(removal, Set.of()).forEach(undecided::remove);
    }
  }

  /** A strongly connected group of undecided removals that no other undecided one opposes. */
  private Set<Hash> unopposedGroup() {
    // Of floods from each unvisited removal in turn, the last starts in such a group.
    Set<Hash> visited = new HashSet<>();
    Hash lastStart = undecided.iterator().next();
    for (Hash removal : undecided) {
      if (!visited.contains(removal)) {
        flood(removal, opposed, visited);
        lastStart = removal;
      }
    }
    Set<Hash> group = new HashSet<>();
    flood(lastStart, opponents, group);
    return group;
  }

  private void flood(Hash start, Map<Hash, Set<Hash>> edges, Set<Hash> visited) {
    Deque<Hash> waiting = new ArrayDeque<>(List.of(start));
    while (!waiting.isEmpty()) {
      Hash next = waiting.remove();
      if (undecided.contains(next) && visited.add(next)) {
        waiting.addAll(edges.getOrDefault(next, Set.of()));
      }
    }
  }
}
