package org.blindrelay.fleet.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.record.Violation.Kind;

/**
 * Counts every failed check by its kind, and keeps the first few of each, so that many missed
 * deadlines cannot hide one wrong answer.
 */
public final class Violations {
  private static final int MAX_KEPT_OF_A_KIND = 20;

  private final List<Violation> examples = new ArrayList<>();
  private final Map<String, Integer> counts = new LinkedHashMap<>();

  public Violations() {
    List.of(Kind.values()).forEach(kind -> counts.put(kind.key(), 0));
  }

  public synchronized void add(Violation violation) {
    if (counts.merge(violation.kind().key(), 1, Integer::sum) <= MAX_KEPT_OF_A_KIND) {
      examples.add(violation);
    }
  }

  void add(Kind kind, String description) {
    add(new Violation(kind, description));
  }

  public synchronized int count() {
    return counts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Every kind's count, the gravest first. */
  public synchronized Map<String, Integer> byKind() {
    return new LinkedHashMap<>(counts);
  }

  /** Descriptions, the gravest kind first. */
  public synchronized List<String> examples() {
    return examples.stream()
        .sorted(Comparator.comparing(Violation::kind))
        .map(Violation::description)
        .toList();
  }

  static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}
