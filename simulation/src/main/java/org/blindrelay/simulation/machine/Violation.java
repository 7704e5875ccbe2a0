package org.blindrelay.simulation.machine;

/** Ends a run. It is an error so that no handler in the code under test can swallow it. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  public Violation(String message) {
    super(message);
  }

  public Violation(String message, Throwable cause) {
    super(message, cause);
  }
}
