package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.crdt.Path;
import org.jspecify.annotations.Nullable;

/** Findings in the order in which they were made. Those of one place are reached with no search. */
final class Findings {
  /** The passes over a document's suspects, in their order. */
  enum Pass {
    PLACES,
    ROWS,
    EDITS
  }

  record Entry(Pass pass, Finding finding) {}

  /** The one that is making findings now. */
  Pass pass = Pass.PLACES;

  private final Map<Integer, Entry> byNumber = new LinkedHashMap<>();
  private final Map<Path, List<Integer>> numbers = new HashMap<>();
  private int added;

  void add(Finding finding) {
    numbers.computeIfAbsent(finding.path(), unused -> new ArrayList<>(1)).add(added);
    byNumber.put(added++, new Entry(pass, finding));
  }

  Collection<Entry> entries() {
    return byNumber.values();
  }

  List<Finding> all() {
    List<Finding> all = new ArrayList<>();
    entries().forEach(entry -> all.add(entry.finding));
    return all;
  }

  boolean hasAnyAt(Path path) {
    return numbersAt(path).stream().anyMatch(byNumber::containsKey);
  }

  /** Removes and returns the first one of a place that fits. */
  @Nullable Finding takeAt(Path path, Predicate<Finding> fits) {
    for (Integer number : numbersAt(path)) {
      Entry entry = byNumber.get(number);
      if (entry != null && fits.test(entry.finding)) {
        byNumber.remove(number);
        return entry.finding;
      }
    }
    return null;
  }

  void replaceAt(Path path, UnaryOperator<Finding> change) {
    for (Integer number : numbersAt(path)) {
      byNumber.computeIfPresent(
          number, (same, old) -> new Entry(old.pass, change.apply(old.finding)));
    }
  }

  private List<Integer> numbersAt(Path path) {
    return numbers.getOrDefault(path, List.of());
  }
}
