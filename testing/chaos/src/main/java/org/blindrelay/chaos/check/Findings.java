package org.blindrelay.chaos.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts the checks made, so that a run which tested nothing shows as such, and those failed. */
final class Findings {
  private static final int MAX_EXAMPLES_PER_PROMISE = 10;

  final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
  final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
  final List<Violation> examples = new ArrayList<>();

  @FormatMethod
  void require(Promise promise, boolean kept, String otherwise, Object... values) {
    checked.merge(promise, 1L, Long::sum);
    if (!kept && broken.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
      examples.add(new Violation(promise, String.format(Locale.ROOT, otherwise, values)));
    }
  }

  static double seconds(long nanos) {
    return nanos / 1e9;
  }
}
