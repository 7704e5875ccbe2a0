package org.blindrelay.format;

/**
 * Cheap checks of our own logic, which stay on in production. A failure is a bug, never bad input:
 * a sync then ends without a result, and a node refuses the request or starts afresh.
 */
public final class Invariant {
  private Invariant() {}

  /** {@code claim} says what should be true. */
  public static void hold(boolean condition, String claim) {
    if (!condition) {
      throw new IllegalStateException("a bug has broken the rule that " + claim);
    }
  }
}
