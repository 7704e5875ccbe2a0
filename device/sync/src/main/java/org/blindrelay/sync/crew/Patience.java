package org.blindrelay.sync.crew;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;

/**
 * Decides when carriers that still talk have got nowhere for too long. Only what the device has
 * checked counts: an item, a part or an ack. It waits nearly 2 s, and meanwhile begins to time
 * round trips on its own link. One that stood in a queue does not count, since the ship's link is
 * then in use, and no other carrier would do better.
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

  /** A queue adds half a round trip or more, and at least this. */
  private static final int MIN_QUEUE_MILLIS = 50;

  private static final int MAX_QUEUED_MILLIS = 30_000;

  private final CrewSync sync;
  private final Round round;
  private long progress;
  private long since;
  private long activity;
  private long activeAt;
  private long lastRoundTrip;
  private int checks;
  private int roundTrips;
  private boolean isTiming;
  private boolean hasDelivered;

  Patience(CrewSync sync, Round round) {
    this.sync = sync;
    this.round = round;
    this.activeAt = round.nowMillis() - ACTIVE_MILLIS;
  }

  void start() {
    renew();
    round.after(CHECK_MILLIS, this::checkAgain);
  }

  void renew() {
    progress = checkedProgress();
    since = round.nowMillis();
    checks = 0;
    roundTrips = 0;
  }

  private List<Ride> carried() {
    return sync.openRides().stream().filter(ride -> ride.ticket != 0).collect(toList());
  }

  private long checkedProgress() {
    return round.tally.progress - sync.progressFromRiders;
  }

  private boolean hasWaited(int least) {
    return checks >= least << Math.max(0, sync.failedCarriers() - 1);
  }

  private void checkAgain() {
    checks++;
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
    } else if (roundTrips < allowedRoundTrips()) {
      if (!isTiming && hasWaited(CHECKS_BEFORE_TIMING)) {
        timeRoundTrip();
      }
    } else if (hasWaited(CHECKS)) {
      rides.forEach(ride -> sync.shun(ride.carrier));
      renew();
    }
  }

  private int allowedRoundTrips() {
    if (round.nowMillis() - activeAt >= ACTIVE_MILLIS + lastRoundTrip) {
      return 1;
    }
    return hasDelivered || sync.failedCarriers() > 0
        ? ROUND_TRIPS_IF_BELIEVED
        : ROUND_TRIPS_IF_ACTIVE;
  }

  /** The gateway answers this itself. It may also show that the carrier is revoked. */
  private void timeRoundTrip() {
    isTiming = true;
    long sentAt = round.nowMillis();
    AtomicBoolean heard = new AtomicBoolean();
    Consumer<Frame> answered =
        reply -> {
          if (!heard.getAndSet(true)) {
            timed(sentAt);
          }
        };
    new RevocationSync(round.host.revocations(), round.calls, answered).start(List.of());
  }

  boolean isTiming() {
    return isTiming;
  }

  private void timed(long sentAt) {
    isTiming = false;
    lastRoundTrip = round.nowMillis() - sentAt;
    long usual = round.roundTripMillis;
    boolean wasQueued = lastRoundTrip >= usual + Math.max(usual / 2, MIN_QUEUE_MILLIS);
    if (sentAt > since && (!wasQueued || round.nowMillis() - since > MAX_QUEUED_MILLIS)) {
      roundTrips++;
    }
    judge();
  }
}
