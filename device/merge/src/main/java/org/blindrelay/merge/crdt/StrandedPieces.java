package org.blindrelay.merge.crdt;

import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;

/**
 * Finds the {@linkplain PieceMark pieces} that are not held themselves, but lead up to a change
 * that is. A piece counts only with its end, so they have no effect either.
 */
public final class StrandedPieces {
  private final Map<Hash, List<Hash>> pieces = new HashMap<>();
  private final Map<Hash, List<Hash>> heldFollowers = new HashMap<>();
  private final Set<Hash> otherFollowers = new HashSet<>();

  /** These changes, which may be in any order, with such pieces held. */
  public static List<Change> held(List<Change> changes) {
    StrandedPieces search = new StrandedPieces();
    changes.stream().filter(PieceMark::isIn).forEach(search::add);
    if (search.pieces.isEmpty()) {
      return changes;
    }
    changes.forEach(search::add);
    return changes.stream().map(holding(search.ids())).collect(toList());
  }

  public static UnaryOperator<Change> holding(Set<Hash> stranded) {
    return change -> stranded.contains(change.id()) ? change.withHeld(true) : change;
  }

  /** Takes each copy of a change, after those that it depends on. */
  public void add(Change change) {
    if (!change.held() && PieceMark.isIn(change)) {
      pieces.put(change.id(), change.dependencies());
    }
    if (!pieces.isEmpty() && change.dependencies().stream().anyMatch(pieces::containsKey)) {
      if (change.held()) {
        heldFollowers.put(change.id(), change.dependencies());
      } else {
        otherFollowers.add(change.id());
      }
    }
  }

  public Set<Hash> ids() {
    heldFollowers.keySet().removeAll(otherFollowers);
    Deque<Hash> unvisited = new ArrayDeque<>();
    heldFollowers.values().forEach(unvisited::addAll);
    Set<Hash> stranded = new HashSet<>();
    while (!unvisited.isEmpty()) {
      Hash id = unvisited.pop();
      List<Hash> before = pieces.get(id);
      if (before != null && stranded.add(id)) {
        unvisited.addAll(before);
      }
    }
    return stranded;
  }
}
