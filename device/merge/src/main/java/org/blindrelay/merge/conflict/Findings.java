package org.blindrelay.merge.conflict;

import java.util.ArrayList;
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
  private final Map<Integer, Finding> byNumber = new LinkedHashMap<>();
  private final Map<Path, List<Integer>> numbers = new HashMap<>();
  private int added;

  void add(Finding finding) {
    numbers.computeIfAbsent(finding.path(), unused -> new ArrayList<>(1)).add(added);
    byNumber.put(added++, finding);
  }

  List<Finding> all() {
    return new ArrayList<>(byNumber.values());
  }

  boolean hasAnyAt(Path path) {
    return numbersAt(path).stream().anyMatch(byNumber::containsKey);
  }

  /** Removes and returns the first one of a place that fits. */
  @Nullable Finding takeAt(Path path, Predicate<Finding> fits) {
    for (Integer number : numbersAt(path)) {
      Finding finding = byNumber.get(number);
      if (finding != null && fits.test(finding)) {
        return byNumber.remove(number);
      }
    }
    return null;
  }

  void replaceAt(Path path, UnaryOperator<Finding> change) {
    for (Integer number : numbersAt(path)) {
      byNumber.computeIfPresent(number, (same, finding) -> change.apply(finding));
    }
  }

  private List<Integer> numbersAt(Path path) {
    return numbers.getOrDefault(path, List.of());
  }
}
