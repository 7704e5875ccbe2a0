package org.blindrelay.tablet.selftest;

import static java.util.stream.Collectors.joining;

import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;

/** The result of a self-test, with a line for each check. */
public final class Findings {
  private static final int FRAMES_SHOWN = 6;

  private final StringBuilder lines = new StringBuilder();
  private int passed;
  private int failed;

  /** Runs a check, which returns what is worth noting, or throws. */
  public void check(String name, Callable<String> check) {
    long start = System.nanoTime();
    try {
      String note = check.call();
      long millis = (System.nanoTime() - start) / 1_000_000;
      add(name, true, note.isEmpty() ? millis + " ms" : note);
    } catch (Exception | LinkageError | OutOfMemoryError e) {
      add(name, false, describe(e));
    }
  }

  void add(String name, boolean hasPassed, String note) {
    passed += hasPassed ? 1 : 0;
    failed += hasPassed ? 0 : 1;
    lines.append(hasPassed ? "ok      " : "FAILED  ").append(name + ": " + note + "\n");
  }

  static void require(boolean isSo, String otherwise) {
    if (!isSo) {
      throw new BlindrelayException(otherwise);
    }
  }

  private static String describe(Throwable failure) {
    if (failure instanceof BlindrelayException && failure.getCause() == null) {
      return String.valueOf(failure.getMessage());
    }
    return failure
        + Stream.of(failure.getStackTrace())
            .limit(FRAMES_SHOWN)
            .map(frame -> "\n          at " + frame)
            .collect(joining())
        + (failure.getCause() == null
            ? ""
            : "\n        because of " + describe(failure.getCause()));
  }

  public String text() {
    return passed + " passed, " + failed + " failed\n\n" + lines;
  }
}
