package org.blindrelay.merge;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.ConflictFinder.Finding;

/**
 * The conflicts of the {@link Intended} document. They take the whole history, but only those
 * operations are merged that lie under the same keys of the document as the places in question.
 */
final class IntendedConflicts {
  private IntendedConflicts() {}

  /** The operations that have a bearing on some {@link Reopened} places. */
  static Predicate<Operation> about(Collection<Path> places) {
    Set<Path> keys = new HashSet<>();
    places.forEach(place -> keys.add(place.prefix(1)));
    return operation ->
        operation.isMark()
            || keys.contains(Reopened.DELETION)
            || keys.contains(Reopened.placeOf(operation).prefix(1));
  }

  /** With the intended document's paths. */
  static List<Finding> in(Intended intended) {
    List<Finding> found = ConflictFinder.findEvenIfDeleted(intended.wanted, intended.steps());
    for (DoubledText doubled : intended.doubledTexts()) {
      boolean isContested =
          found.stream().anyMatch(each -> !each.isOfFile() && each.path().equals(doubled.text()));
      Finding finding = isContested ? null : doubled.finding(intended);
      if (finding != null) {
        found.add(finding);
      }
    }
    return found;
  }

  /** Those at some places of the real document, with its paths. */
  static List<Finding> at(Set<Path> places, History history, Past past) {
    Intended intended = merge(about(places), history, past);
    Map<Path, List<Path>> byOriginal = new HashMap<>();
    for (Path place : places) {
      Path there = place.withItems(id -> history.renumber(id, intended.now.history));
      byOriginal.computeIfAbsent(intended.copies.at(there).path, p -> new ArrayList<>()).add(place);
    }
    List<Finding> found = new ArrayList<>();
    for (Finding finding : in(intended)) {
      Path original = Reopened.placeOf(finding);
      for (Path place : byOriginal.getOrDefault(original, List.of())) {
        boolean isInValue = original.equals(finding.path());
        found.add(
            isInValue ? new Finding(finding.conflict(), place, null, finding.isGuess()) : finding);
      }
    }
    return found;
  }

  /** The intended document, {@link Intended#withSteps with the steps} that have a bearing. */
  static Intended merge(Predicate<Operation> concerns, History history, Past past) {
    UndoHistory undos = new UndoHistory(Document::new, changes(concerns, history, past), Map.of());
    return Intended.withSteps(undos, Set.of(), concerns);
  }

  /** All changes in the total order. Those without a bearing are empty, and made when asked for. */
  private static List<Change> changes(Predicate<Operation> concerns, History history, Past past) {
    Map<Integer, Change> read = new HashMap<>();
    long[] bytes = {0};
    past.forEach(
        change -> {
          int node = Steps.nodeOf(change, concerns, history);
          if (node != ChangeIds.ABSENT) {
            read.merge(node, change, (a, b) -> a.held() ? b : a);
            bytes[0] += change.footprint();
            PathHistory.checkSize(bytes[0]);
          }
        });
    Numbering numbering = new Numbering(history);
    int[] nodes = new int[history.size()];
    for (int node = 0; node < nodes.length; node++) {
      nodes[numbering.of(node)] = node;
    }
    return new AbstractList<>() {
      @Override
      public Change get(int index) {
        Change change = read.get(nodes[index]);
        return change != null ? change : empty(nodes[index], history);
      }

      @Override
      public int size() {
        return nodes.length;
      }
    };
  }

  private static Change empty(int node, History history) {
    List<Hash> dependencies = new ArrayList<>();
    for (int parent : history.graph.allLines().dependenciesOfNode(node)) {
      dependencies.add(history.ids.id(parent));
    }
    Collections.sort(dependencies);
    return Change.of(history.ids.id(node), history.ids.author(node), dependencies, new byte[0]);
  }
}
