package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  private final Set<Integer> allEverHeld = new HashSet<>();

  /** The splices that are in effect, by their texts. */
  private final Map<Path, Set<Integer>> splices = new HashMap<>();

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
      change.stream()
          .filter(step -> step.operation().kind().editsText())
          .forEach(
              step ->
                  splices.computeIfAbsent(step.target(), any -> new HashSet<>()).add(step.node()));
      if (SeenMark.is(first.operation())) {
        byEdit.put(first.node(), HeldSince.heldFor(change, history));
      }
    }
    if (first.held() || blind.wasHeld(first.node(), history)) {
      allEverHeld.add(first.node());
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

  /**
   * Whether a change at or around a text was held or admitted since an edit saw it, or since an
   * earlier splice did. That may have made two strings of it, of which the edit's author saw one.
   */
  boolean differFor(int edit, Path text) {
    return wereAnyAt(text)
        && (differForItself(edit, text)
            || splices.getOrDefault(text, Set.of()).stream()
                .anyMatch(earlier -> history.saw(edit, earlier) && differForItself(earlier, text)));
  }

  private boolean differForItself(int edit, Path place) {
    return prefixes(place)
        .map(around -> everHeld.getOrDefault(around, Set.of()))
        .flatMap(Set::stream)
        .anyMatch(
            change ->
                history.saw(edit, change) && showed(edit, change) != inEffect.contains(change));
  }

  /** Whether a change that is or was held wrote at or around a place. */
  boolean wereAnyAt(Path place) {
    return prefixes(place).anyMatch(everHeld::containsKey);
  }

  boolean wasEverHeld(int change) {
    return allEverHeld.contains(change);
  }

  /** The spliced texts for which {@link #wereAnyAt} holds. */
  Set<Path> textsWithAny() {
    Set<Path> texts = new HashSet<>(splices.keySet());
    texts.removeIf(text -> !wereAnyAt(text));
    return texts;
  }

  /** Tells the paths at which an operation can change such a text, or make one. */
  Predicate<Path> reach() {
    Set<Path> written = new HashSet<>(everHeld.keySet());
    Set<Path> around = new HashSet<>();
    written.forEach(place -> prefixes(place).forEach(around::add));
    return path -> around.contains(path) || prefixes(path).anyMatch(written::contains);
  }

  private static Stream<Path> prefixes(Path place) {
    return IntStream.rangeClosed(1, place.length).mapToObj(place::prefix);
  }

  /** Whether a change was in effect for an edit's author. */
  boolean showed(int edit, int change) {
    IntPredicate held = byEdit.get(edit);
    return history.saw(edit, change) && (change == edit || held == null || !held.test(change));
  }
}
