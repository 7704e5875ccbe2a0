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
 * checked counts: an item, a part or an ack. It waits nearly 2 s, and then for two round trips on
 * its own link. One that stood in a queue does not count, since the ship's link is then in use, and
 * no other carrier would do better.
 */
final class Patience {
  private static final int CHECK_MILLIS = 100;
  private static final int CHECKS = 17;
  private static final int ROUND_TRIPS = 2;

  /**
   * If a carrier says that its link is moving bytes. Through TCP's slow start, or a loss, an honest
   * one may have nothing whole to show for this long.
   */
  private static final int ROUND_TRIPS_IF_ACTIVE = 8;

  private static final int ACTIVE_MILLIS = 1000;

  /** A queue adds half a round trip or more, and at least this. */
  private static final int MIN_QUEUE_MILLIS = 50;

  private static final int MAX_QUEUED_MILLIS = 30_000;

  private final CrewSync sync;
  private final Round round;
  private long progress;
  private long since;
  private long activity;
  private long activeAt;
  private int checks;
  private int roundTrips;
  private boolean isTiming;

  Patience(CrewSync sync, Round round) {
    this.sync = sync;
    this.round = round;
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

  private boolean isOverdue() {
    if (checkedProgress() != progress || carried().isEmpty()) {
      renew();
    }
    return checks >= CHECKS << Math.max(0, sync.failedCarriers() - 1);
  }

  private void checkAgain() {
    checks++;
    long said = carried().stream().mapToLong(Ride::activity).sum();
    if (said != activity) {
      activity = said;
      activeAt = round.nowMillis();
    }
    if (isOverdue() && !isTiming) {
      timeRoundTrip();
    }
    round.after(CHECK_MILLIS, this::checkAgain);
  }

  /** The gateway answers this itself. It may also show that the carrier is revoked. */
  private void timeRoundTrip() {
    isTiming = true;
    long sentAt = round.nowMillis();
    AtomicBoolean heard = new AtomicBoolean();
    Consumer<Frame> answered =
        reply -> {
          if (!heard.getAndSet(true)) {
            timed(round.nowMillis() - sentAt);
          }
        };
    new RevocationSync(round.host.revocations(), round.calls, answered).start(List.of());
  }

  boolean isTiming() {
    return isTiming;
  }

  private void timed(long millis) {
    isTiming = false;
    if (!isOverdue()) {
      return;
    }
    long usual = round.roundTripMillis;
    if (millis < usual + Math.max(usual / 2, MIN_QUEUE_MILLIS)
        || round.nowMillis() - since > MAX_QUEUED_MILLIS) {
      roundTrips++;
    }
    List<Ride> rides = carried();
    boolean isActive = round.nowMillis() - activeAt < ACTIVE_MILLIS + usual;
    if (roundTrips >= (isActive ? ROUND_TRIPS_IF_ACTIVE : ROUND_TRIPS)) {
      rides.forEach(ride -> sync.shun(ride.carrier));
      renew();
    } else {
      timeRoundTrip();
    }
  }
}
