package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.History;

/** What was held for the author of each edit, which may differ from what is held now. */
final class PastHolds {
  private final History history;
  private final Map<Integer, IntPredicate> byEdit = new HashMap<>();
  private final Set<Integer> inEffect = new HashSet<>();

  /** The changes that are or were held, by the places that they wrote. */
  private final Map<Path, Set<Integer>> everHeld = new HashMap<>();

  /** Of a document in which nothing was ever held. */
  PastHolds(History history) {
    this.history = history;
  }

  PastHolds(BlindEdits blind, History history, Steps past) {
    this(history);
    past.forEach(operation -> true, change -> read(change, blind));
  }

  private void read(List<Step> change, BlindEdits blind) {
    Step first = change.get(0);
    if (!first.held()) {
      inEffect.add(first.node());
      if (SeenMark.is(first.operation())) {
        byEdit.put(first.node(), HeldSince.heldFor(change, history));
      }
    }
    if (first.held() || blind.wasHeld(first.node(), history)) {
      change.stream()
          .filter(step -> step.operation().kind().isInValue())
          .forEach(
              step ->
                  everHeld.computeIfAbsent(step.target(), any -> new HashSet<>()).add(step.node()));
    }
  }

  /** The same steps, of which only those are in effect that were so for an edit's author. */
  List<Step> asSeenBy(int edit, List<Step> steps) {
    List<Step> seen = new ArrayList<>(steps);
    seen.replaceAll(
        step -> new Step(step.operation(), step.node(), !showed(edit, step.node()), step.write()));
    return seen;
  }

  /** Whether a change that an edit follows, at or around a place, was held or admitted since. */
  boolean differFor(int edit, Path place) {
    return IntStream.rangeClosed(1, place.length)
        .mapToObj(length -> everHeld.getOrDefault(place.prefix(length), Set.of()))
        .flatMap(Set::stream)
        .anyMatch(
            change ->
                history.saw(edit, change) && showed(edit, change) != inEffect.contains(change));
  }

  /** Whether a change that is or was held wrote at or around a place. */
  boolean wereAnyAt(Path place) {
    return IntStream.rangeClosed(1, place.length)
        .anyMatch(length -> everHeld.containsKey(place.prefix(length)));
  }

  /** Whether a change was in effect for an edit's author. */
  boolean showed(int edit, int change) {
    IntPredicate held = byEdit.get(edit);
    return history.saw(edit, change) && (change == edit || held == null || !held.test(change));
  }
}
