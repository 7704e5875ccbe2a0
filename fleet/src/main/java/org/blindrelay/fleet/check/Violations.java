package org.blindrelay.fleet.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Counts every failed check, and keeps the first few descriptions. */
public final class Violations {
  private static final int MAX_KEPT = 100;

  private final List<String> examples = new ArrayList<>();
  private int count;

  public synchronized void add(String description) {
    if (count++ < MAX_KEPT) {
      examples.add(description);
    }
  }

  public synchronized int count() {
    return count;
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }

  static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}
