package org.blindrelay.simulation.machine;

import org.jspecify.annotations.Nullable;

/**
 * Ends a run. It is an error so that no handler in the code under test catches it. But a clean-up
 * that fails on the way would take its place, so a run's thread also remembers its first.
 */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;
  private static final ThreadLocal<@Nullable Violation> FIRST = new ThreadLocal<>();

  public Violation(String message) {
    this(message, null);
  }

  public Violation(String message, @Nullable Throwable cause) {
    super(message, cause);
    if (FIRST.get() == null) {
      FIRST.set(this);
    }
  }

  static void beginRun() {
    FIRST.remove();
  }

  static void throwFirst() {
    Violation first = FIRST.get();
    if (first != null) {
      throw first;
    }
  }
}
