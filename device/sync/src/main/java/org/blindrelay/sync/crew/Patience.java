package org.blindrelay.sync.crew;

import static java.util.stream.Collectors.toList;

import java.util.List;
import org.blindrelay.sync.cluster.Round;

/**
 * Decides when carriers that still talk have got nowhere for too long. Only what the device has
 * checked counts: an item, a part or an ack. It waits nearly 2 s, and meanwhile begins to time
 * round trips on its own link. One that stood in a queue does not count against a busy carrier,
 * since no other would do better. Nor would one while the ship's own network is full.
 */
final class Patience {
  private static final int CHECK_MILLIS = 100;
  private static final int CHECKS = 17;
  private static final int CHECKS_BEFORE_TIMING = 12;

  /** If a carrier says that its link is moving bytes. Otherwise one will do. */
  private static final int ROUND_TRIPS_IF_ACTIVE = 2;

  /**
   * If it has also delivered something, or is not the first. Through a loss, an honest one may have
   * nothing whole to show for this long.
   */
  private static final int ROUND_TRIPS_IF_BELIEVED = 8;

  private static final int ACTIVE_MILLIS = 600;

  /** A flow that has overfilled a queue stalls for many times that queue's length. */
  private static final int QUEUES_OF_A_STALL = 12;

  private static final int MAX_QUEUED_MILLIS = 30_000;

  private final CrewSync sync;
  private final Round round;
  private long progress;
  private long since;
  private long activity;
  private long activeAt;
  private long lastRoundTrip;

  /** The link's own figure is too low behind an accelerator, which answers TCP's handshake. */
  private long quickestRoundTrip = Long.MAX_VALUE;

  private long slowestRoundTrip;
  private int waited;
  private int roundTrips;
  private int unqueuedRoundTrips;
  private boolean isTiming;
  private boolean hasDelivered;

  Patience(CrewSync sync, Round round) {
    this.sync = sync;
    this.round = round;
    this.activeAt = round.nowMillis() - ACTIVE_MILLIS;
  }

  /**
   * Its first request goes ahead of all else, so that a revoked rider is known before there is any
   * news to give it. Without one, a rider's gateway would not pulse.
   */
  void start() {
    LinkTimer.time(round, millis -> quickestRoundTrip = Math.min(quickestRoundTrip, millis));
    renew();
    round.after(CHECK_MILLIS, this::checkAgain);
  }

  void renew() {
    progress = checkedProgress();
    since = round.nowMillis();
    waited = 0;
    roundTrips = 0;
    unqueuedRoundTrips = 0;
  }

  private List<Ride> carried() {
    return sync.openRides().stream().filter(ride -> ride.ticket != 0).collect(toList());
  }

  private long checkedProgress() {
    return round.tally.progress - sync.progressFromRiders;
  }

  private boolean hasWaited(int checks) {
    return waited >= (checks * Crowding.SLOWDOWN) << Math.max(0, sync.failedCarriers() - 1);
  }

  private void checkAgain() {
    waited += sync.crowding.weight();
    long said = carried().stream().mapToLong(Ride::activity).sum();
    if (said != activity) {
      activity = said;
      activeAt = round.nowMillis();
    }
    judge();
    round.after(CHECK_MILLIS, this::checkAgain);
  }

  private void judge() {
    List<Ride> rides = carried();
    hasDelivered |= checkedProgress() != progress && !rides.isEmpty();
    if (checkedProgress() != progress || rides.isEmpty()) {
      renew();
    } else if (hasRoundTripsLeft()) {
      if (!isTiming && hasWaited(CHECKS_BEFORE_TIMING)) {
        timeRoundTrip();
      }
    } else if (hasWaited(CHECKS) && !mayBeStalled()) {
      rides.forEach(ride -> sync.shun(ride.carrier));
      renew();
    }
  }

  /** A quarter of a round trip may be jitter. */
  private boolean mayBeStalled() {
    long least = Math.min(quickestRoundTrip, round.roundTripMillis);
    long stall = QUEUES_OF_A_STALL * (slowestRoundTrip - least - least / 4);
    long began = isIdle() ? Math.max(since, activeAt) : since;
    return round.nowMillis() - began < Math.min(stall, MAX_QUEUED_MILLIS);
  }

  private boolean isIdle() {
    return round.nowMillis() - activeAt >= ACTIVE_MILLIS + lastRoundTrip;
  }

  private boolean hasRoundTripsLeft() {
    if (isIdle()) {
      return roundTrips == 0;
    }
    boolean isBelieved = hasDelivered || sync.failedCarriers() > 0;
    return unqueuedRoundTrips < (isBelieved ? ROUND_TRIPS_IF_BELIEVED : ROUND_TRIPS_IF_ACTIVE);
  }

  private void timeRoundTrip() {
    isTiming = true;
    LinkTimer.time(round, this::timed);
  }

  boolean isTiming() {
    return isTiming;
  }

  private void timed(long millis) {
    isTiming = false;
    lastRoundTrip = millis;
    quickestRoundTrip = Math.min(quickestRoundTrip, millis);
    slowestRoundTrip = Math.max(slowestRoundTrip, millis);
    long now = round.nowMillis();
    if (now - millis > since) {
      roundTrips++;
      if (!LinkTimer.wasQueued(millis, quickestRoundTrip) || now - since > MAX_QUEUED_MILLIS) {
        unqueuedRoundTrips++;
      }
    }
    judge();
  }
}
