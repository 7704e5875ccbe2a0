package org.blindrelay.fleet.record;

import java.util.Locale;

/** One failed check. */
public record Violation(Kind kind, String description) {
  /** The wrong answers first, and what only cost time last. */
  public enum Kind {
    FALSE_UP_TO_DATE,
    REPORTED_LOSS,
    WRONG_READ,
    WRONG_STORE,
    MISSING_COPY,
    DEVICE_ERROR,
    INCOMPLETE_RUN,
    FAILED_SYNC,
    MISSED_DEADLINE;

    /** Its name in the results. */
    public String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
