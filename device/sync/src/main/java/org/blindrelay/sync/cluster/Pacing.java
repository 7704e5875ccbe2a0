package org.blindrelay.sync.cluster;

import java.util.HashSet;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptDigests;

/** How long one sync waits for each thing. Each wait doubles whenever it has proved too short. */
final class Pacing {
  private static final int MIN_LEASE_MILLIS = 500;
  private static final int LEASE_ROUND_TRIPS = 4;
  private static final int LEASE_MILLIS_PER_SPACE = 1;

  /** Allows for clocks whose rates differ, and for the resolution of ours. */
  private static final double LEASE_USABLE_SHARE = 0.9;

  private static final int LEASE_MARGIN_MILLIS = 10;
  private static final int MIN_BACKOFF_MILLIS = 20;
  private static final int MAX_BACKOFF_MILLIS = 500;
  private static final int MIN_RECEIPT_WAIT_MILLIS = 600;
  private static final int MIN_STALL_MILLIS = 3000;
  private static final int SLOWEST_LINK_BYTES_PER_MILLI = 8;
  private static final int MAX_DOUBLINGS = 4;

  private static final int MAX_LATE_ROUNDS_AT_CAP = 8;

  /** With this many, a late round is more likely the device's own work than a passing pause. */
  private static final int MANY_SPACES = 1000;

  private static final int MAX_LATE_ROUNDS_WITH_MANY_SPACES = 2;

  private static final int QUICK_HANDSHAKE_MILLIS = 500;
  private static final int MAX_NEW_LINKS = 4;
  private static final int MAX_RELEASED_ROUNDS = 3;
  private static final int MAX_BEHIND_ANSWERS = 3;

  private boolean hadQuickHandshake;
  private int newLinks;
  private int roundsBehindAnswers;
  private int releasedRounds;
  private int failedRounds;
  private int lateRoundsAtCap;
  private int spacesRead;
  private int lateRounds;
  private boolean lastRoundWasPastCap;
  private final Set<Hash> busySpaces = new HashSet<>();
  private boolean asksAllInFull;
  private int triesOfOneRead;
  private int stalls;
  private boolean atQuota;

  /** One that cannot stand would only hold up writers, and use up the device's allowance. */
  int leaseMillis(Round round, int spaces) {
    spacesRead = spaces;
    hadQuickHandshake |= round.roundTripMillis <= QUICK_HANDSHAKE_MILLIS;
    if (wasPastCap(round)) {
      return ReceiptDigests.TOKEN_LEASE_MILLIS;
    }
    long lease = MIN_LEASE_MILLIS + LEASE_ROUND_TRIPS * round.roundTripMillis;
    lease += (long) LEASE_MILLIS_PER_SPACE * spaces;
    return (int) Math.min(ReceiptDigests.LEASE_CAP_MILLIS, doubled(lease, lateRounds));
  }

  /** Counts a round that would have been the last, had it not given up its leases. */
  void fetchedTooMuch() {
    releasedRounds++;
  }

  /** Whether others keep saving so much that no round would ever be the last otherwise. */
  boolean keepsLeases() {
    return releasedRounds >= MAX_RELEASED_ROUNDS;
  }

  /** Whether a lease that was asked for this long ago must still stand at every replica. */
  static boolean stands(int leaseMillis, long elapsedMillis) {
    return elapsedMillis <= (long) (leaseMillis * LEASE_USABLE_SHARE) - LEASE_MARGIN_MILLIS;
  }

  /**
   * Whether a late round's link has time for one read in a lease, but not for the two that it made.
   * Rounds then ask at once about the spaces that have had news. If others have some next, a device
   * that has few enough asks about all.
   */
  boolean triesOneRead(Round late) {
    boolean fitsAll = !readsManySpaces();
    boolean tries =
        triesOfOneRead < (fitsAll ? 2 : MAX_LATE_ROUNDS_AT_CAP)
            && late.roundTripMillis > QUICK_HANDSHAKE_MILLIS
            && stands(ReceiptDigests.LEASE_CAP_MILLIS, late.briefReadMillis)
            && !stands(ReceiptDigests.LEASE_CAP_MILLIS, late.nowMillis() - late.startedAt);
    asksAllInFull = tries && fitsAll && triesOfOneRead > 0;
    if (tries) {
      triesOfOneRead++;
      busySpaces.addAll(late.readSecond);
      lastRoundWasPastCap = false;
      lateRounds++;
    }
    return tries;
  }

  boolean asksInFull(Hash space) {
    return asksAllInFull || busySpaces.contains(space);
  }

  /**
   * Counts a round that outlasted its lease, and returns whether a longer lease may do. None will
   * if a slow link has now twice in a row taken more than the longest, its handshake included.
   */
  boolean leaseRanOut(Round round) {
    boolean before = wasPastCap(round);
    lateRounds++;
    lastRoundWasPastCap = isPastCap(round);
    return !(before && lastRoundWasPastCap);
  }

  /**
   * Whether to time a link afresh that seems too slow. One whose handshake was quick may only have
   * met gateways that froze.
   */
  boolean triesNewLink() {
    if (!hadQuickHandshake || newLinks == MAX_NEW_LINKS) {
      return false;
    }
    newLinks++;
    hadQuickHandshake = false;
    lastRoundWasPastCap = false;
    return true;
  }

  /** Whether the link was too slow for the longest lease when it was last timed. */
  private boolean wasPastCap(Round next) {
    return lastRoundWasPastCap
        || (lateRounds == 0 && !stands(ReceiptDigests.LEASE_CAP_MILLIS, next.roundTripMillis));
  }

  /**
   * Whether a round outlasted the longest lease behind long answers, as a third replica's may be
   * after a voyage. On a crowded link those take longer than the round trip, and come only once.
   */
  boolean waitedForAnswers(Round late) {
    return isPastCap(late)
        && stands(ReceiptDigests.LEASE_CAP_MILLIS, late.roundTripMillis)
        && late.broughtMuch()
        && !readsManySpaces()
        && ++roundsBehindAnswers <= MAX_BEHIND_ANSWERS;
  }

  private static boolean isPastCap(Round round) {
    return round.linkIsSlow
        && !stands(ReceiptDigests.LEASE_CAP_MILLIS, round.nowMillis() - round.startedAt);
  }

  /**
   * Counts the same round, and returns whether several have now outlasted the longest lease, though
   * no gateway kept them waiting. The device itself may be too slow for that many spaces.
   */
  boolean isAlwaysLate(Round round) {
    boolean pastCap = !stands(ReceiptDigests.LEASE_CAP_MILLIS, round.nowMillis() - round.startedAt);
    lateRoundsAtCap = pastCap && !round.wasHeld ? lateRoundsAtCap + 1 : 0;
    return lateRoundsAtCap
        >= (readsManySpaces() ? MAX_LATE_ROUNDS_WITH_MANY_SPACES : MAX_LATE_ROUNDS_AT_CAP);
  }

  boolean readsManySpaces() {
    return spacesRead >= MANY_SPACES;
  }

  /** From the last body stored to its receipts, which may wait for another reader's lease. */
  long receiptWaitMillis(Round round) {
    long wait = MIN_RECEIPT_WAIT_MILLIS + 2L * LEASE_ROUND_TRIPS * round.roundTripMillis;
    return doubled(wait, failedRounds);
  }

  /** How long a gateway may send nothing but pulses. */
  long stallMillis(long bytesInFlight) {
    return doubled(MIN_STALL_MILLIS + bytesInFlight / SLOWEST_LINK_BYTES_PER_MILLI, stalls);
  }

  /** Whether a quota slowed the last round that failed. */
  boolean isAtQuota() {
    return atQuota;
  }

  boolean hasStalled() {
    return stalls > 0;
  }

  void stalled() {
    stalls++;
  }

  /** Counts a round that failed, and returns the pause before the next. */
  long backOffMillis(Round failed) {
    atQuota = failed.metQuota;
    if (failed.retryAfterMillis > 0 && isPastCap(failed) && !lastRoundWasPastCap) {
      lastRoundWasPastCap = true;
      return 0; // A token lease needs no wait for the allowance.
    }
    long backoff = (long) MIN_BACKOFF_MILLIS << Math.min(failedRounds++, MAX_DOUBLINGS + 1);
    long delay = Math.max(Math.min(backoff, MAX_BACKOFF_MILLIS), failed.retryAfterMillis);
    return Round.retryDelay(delay, failed.host.random());
  }

  private static long doubled(long millis, int times) {
    return millis << Math.min(times, MAX_DOUBLINGS);
  }
}
