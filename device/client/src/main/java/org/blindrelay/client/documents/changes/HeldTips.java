package org.blindrelay.client.documents.changes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.StrandedPieces;

/**
 * Keeps held changes out of a document until one in effect depends on them. New edits then do not
 * follow what their authors could not see, and so conflict with it once it is admitted, where they
 * would else overwrite it. The {@linkplain PieceMark pieces} of an edit are kept out in the same
 * way, until its last change comes, and are held if that is.
 */
final class HeldTips {
  private record Tip(Change change, long arrival) {}

  private final Map<Hash, Tip> tips = new LinkedHashMap<>();

  /** What the changes that still wait in the document depend on, and whether only held ones do. */
  private final Map<Hash, Boolean> wanted = new HashMap<>();

  private long arrivals;
  private long bytes;

  /**
   * Returns the changes to merge now, this one last, or none if it is kept out.
   *
   * @param isOutline whether the document shows no value, and has no room for the pieces of one
   */
  List<Change> offer(Change change, boolean isOutline) {
    if ((change.held() || (!isOutline && PieceMark.isIn(change)))
        && !wanted.containsKey(change.id())) {
      Tip copy = tips.putIfAbsent(change.id(), new Tip(change, arrivals++));
      if (copy == null) {
        bytes += change.footprint();
      } else if (!change.held()) {
        tips.put(change.id(), new Tip(change, copy.arrival));
      }
      return List.of();
    }
    Change due =
        wanted.getOrDefault(change.id(), false) && PieceMark.isIn(change)
            ? change.withHeld(true)
            : change;
    return tips.isEmpty() ? List.of(due) : withPast(due);
  }

  private List<Change> withPast(Change change) {
    List<Tip> past = new ArrayList<>();
    Deque<Hash> unvisited = new ArrayDeque<>(change.dependencies());
    take(change.id(), new ArrayList<>());
    while (!unvisited.isEmpty()) {
      unvisited.addAll(take(unvisited.pop(), past));
    }
    past.sort(Comparator.comparingLong(Tip::arrival));
    List<Change> changes = new ArrayList<>();
    past.forEach(tip -> changes.add(tip.change));
    changes.add(change);
    return StrandedPieces.held(changes);
  }

  /** Moves a change, if it is here, to the list. Returns its dependencies. */
  private List<Hash> take(Hash id, List<Tip> into) {
    Tip tip = tips.remove(id);
    if (tip == null) {
      return List.of();
    }
    bytes -= tip.change.footprint();
    into.add(tip);
    return tip.change.dependencies();
  }

  /** Notes that a change was merged, and whether it or any other now lacks a dependency. */
  void merged(Change change, boolean anyWaits) {
    if (anyWaits) {
      change.dependencies().forEach(id -> wanted.merge(id, change.held(), Boolean::logicalAnd));
    } else if (!wanted.isEmpty()) {
      wanted.clear();
    }
  }

  Collection<Hash> ids() {
    return tips.keySet();
  }

  /** In order of arrival. */
  List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    tips.values().forEach(tip -> changes.add(tip.change));
    return StrandedPieces.held(changes);
  }

  /** At least its bytes in memory. */
  long footprint() {
    return bytes + (long) Replay.ID_BYTES * (tips.size() + wanted.size());
  }
}
