package org.blindrelay.replica.notary;

import org.blindrelay.wire.NoteRequest;

/** What a node's {@link Trust} knows of another node. */
final class Contact {
  /** After this, a note goes to a further notary as well. */
  static final int LATE_MILLIS = 100;

  private static final int STAYS_LATE_MILLIS = 1000;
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

  void urged(long noteCount, long tick, long now) {
    urgedCount = noteCount;
    urgedAtTick = tick;
    owesSince = Math.min(owesSince, now);
  }

  void took(NoteRequest request, long tick, long now) {
    count = Math.max(count, request.getNote().getCount());
    takenSentAt = Math.max(takenSentAt, request.getSentMs());
    takenAtTick = tick;
    untaken = -1;
    if (request.getUrgent() && now - request.getSentMs() > LATE_MILLIS) {
      lateAt = now;
    }
    owesSince = count >= urgedCount ? Long.MAX_VALUE : now;
  }

  boolean owesReply() {
    return owesSince != Long.MAX_VALUE;
  }

  boolean isLate(long now) {
    return now - lateAt < STAYS_LATE_MILLIS || (owesReply() && now - owesSince > LATE_MILLIS);
  }
}
