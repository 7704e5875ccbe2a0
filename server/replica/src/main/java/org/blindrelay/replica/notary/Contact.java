package org.blindrelay.replica.notary;

import org.blindrelay.wire.NoteRequest;

/** What a node's {@link Trust} knows of another node. */
final class Contact {
  /** The bounds of the wait after which a note goes to a further notary as well. */
  private static final int LEAST_PATIENCE_MILLIS = 15;

  static final int MOST_PATIENCE_MILLIS = 100;

  private static final int PATIENCE_IN_USUAL_WAITS = 3;
  private static final double WEIGHT_OF_A_WAIT = 0.125;
  private static final int PATIENCES_STAYING_LATE = 10;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** The highest count that it has noted, and when the last note that it took was sent. */
  long count;

  long takenSentAt = Long.MIN_VALUE;
  long takenAtTick = NEVER;
  long sentAtTick = NEVER;

  /** The last urgent note to it. */
  long urgedCount;

  long urgedAtTick = NEVER;

  /** Ticks for which a note has gone untaken, or -1. */
  int untaken = -1;

  boolean hasAnswered;
  boolean refuses;

  private long owesSince = Long.MAX_VALUE;
  private long lateAt = NEVER;
  private double usualMillis = Double.NaN;

  void urged(long noteCount, long tick, long now) {
    urgedCount = noteCount;
    urgedAtTick = tick;
    owesSince = Math.min(owesSince, now);
  }

  void took(NoteRequest request, long tick, long now, long patience) {
    count = Math.max(count, request.getNote().getCount());
    takenSentAt = Math.max(takenSentAt, request.getSentMs());
    takenAtTick = tick;
    untaken = -1;
    if (request.getUrgent()) {
      long waited = Math.min(now - request.getSentMs(), 2L * MOST_PATIENCE_MILLIS);
      lateAt = waited > patience ? now : lateAt;
      usualMillis =
          Double.isNaN(usualMillis)
              ? waited
              : usualMillis + WEIGHT_OF_A_WAIT * (waited - usualMillis);
    }
    owesSince = count >= urgedCount ? Long.MAX_VALUE : now;
  }

  boolean owesReply() {
    return owesSince != Long.MAX_VALUE;
  }

  boolean isLate(long now, long patience) {
    return now - lateAt < PATIENCES_STAYING_LATE * patience
        || (owesReply() && now - owesSince > patience);
  }

  /** How long a note may take elsewhere, given what this node's take. */
  long patience() {
    return Double.isNaN(usualMillis)
        ? MOST_PATIENCE_MILLIS
        : Math.max(LEAST_PATIENCE_MILLIS, Math.round(PATIENCE_IN_USUAL_WAITS * usualMillis));
  }
}
