package org.blindrelay.sync.background;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.Waits;
import org.blindrelay.sync.link.BackOff;

/**
 * When a background sync that has failed tries again, and how hard. A thorough attempt also
 * searches for a newer map, which takes many dials. Once the waits between those are long, brief
 * attempts fill them, so that the device finds servers soon after they return. A metered link pays
 * for them with fewer thorough ones.
 */
public final class Attempts {
  /** Time for a handshake over the slowest link, and less than it takes to begin a search. */
  static final int BRIEF_MILLIS = 9000;

  private static final int BRIEF_GAP_MILLIS = 34_000;

  /** On a metered link, thorough attempts are so much rarer, once they are this far apart. */
  private static final int METERED_FACTOR = 3;

  private static final int METERED_FROM_MILLIS = 8000;

  /** Someone may type for hours with no network. */
  private static final int EDIT_GAP_MILLIS = 5000;

  /**
   * The search for a newer map begins only after several dials. So each attempt that finds no link
   * lets the next go on for longer.
   */
  private static final int FIRST_SEARCH_MILLIS = 1000;

  private static final int MAX_SEARCH_MILLIS = 16_000;

  private final BackOff backOff;
  private final BackOff briefGaps;
  private final long briefGapMillis;
  private long thoroughAt = Long.MIN_VALUE;
  private long editMayTryAt = Long.MIN_VALUE;
  private long searchMillis;

  /** No wait is much shorter than {@code first}, unless an edit ends it. */
  public Attempts(Duration first, Duration longest, Random random) {
    this.backOff = new BackOff(first, longest, random);
    this.briefGapMillis = Math.max(BRIEF_GAP_MILLIS, Waits.millis(first));
    Duration gap = Duration.ofMillis(briefGapMillis);
    this.briefGaps = new BackOff(gap, gap, random);
  }

  /**
   * How many dials may fail in a brief attempt: once round a space's replicas, if they are free.
   */
  static int briefDials(boolean isMetered) {
    return isMetered ? 1 : ClusterMap.REPLICAS;
  }

  /** The waits start afresh. */
  void reset() {
    backOff.reset();
    thoroughAt = Long.MIN_VALUE;
  }

  void succeeded() {
    reset();
    searchMillis = 0;
  }

  /** Whether an attempt that starts now is to be brief. */
  boolean isBrief(long now) {
    return now < thoroughAt;
  }

  /** How long a thorough attempt goes on after its usual dials. */
  long searchMillis() {
    return searchMillis;
  }

  void searchedInVain() {
    searchMillis = Math.min(Math.max(FIRST_SEARCH_MILLIS, 2 * searchMillis), MAX_SEARCH_MILLIS);
  }

  /** An attempt has failed. Returns the wait for the next. */
  long failed(long now, boolean wasBrief, boolean isMetered, List<SyncProblem> problems) {
    boolean isOutage = problems.stream().anyMatch(Attempts::endsWhenServersReturn);
    if (!wasBrief || !isOutage) {
      long wait = backOff.nextMillis();
      thoroughAt =
          now
              + (isOutage && isMetered && wait > METERED_FROM_MILLIS
                  ? METERED_FACTOR * wait
                  : wait);
      if (!isOutage) {
        return wait;
      }
    }
    return Math.max(0, Math.min(briefGaps.nextMillis(), thoroughAt - now));
  }

  private static boolean endsWhenServersReturn(SyncProblem problem) {
    return problem.kind() == SyncProblem.Kind.NO_LINK
        || problem.kind() == SyncProblem.Kind.NO_QUORUM;
  }

  /** How long an edit made now waits for its attempt. */
  long millisAfterEdit(long now) {
    return editMayTryAt > now ? editMayTryAt - now : 0;
  }

  void triedForEdit(long now) {
    editMayTryAt = now + EDIT_GAP_MILLIS;
  }
}
