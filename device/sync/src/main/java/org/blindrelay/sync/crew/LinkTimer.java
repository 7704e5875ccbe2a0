package org.blindrelay.sync.crew;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.sync.cluster.Round;

/** Times round trips to the gateway. A rider's show whether others are filling the ship's link. */
final class LinkTimer {
  /** A queue adds half a round trip or more, and at least this. */
  private static final int MIN_QUEUE_MILLIS = 50;

  private LinkTimer() {}

  /** The gateway answers this itself. It may also show that a shipmate is revoked. */
  static void time(Round round, LongConsumer millis) {
    long sentAt = round.nowMillis();
    AtomicBoolean heard = new AtomicBoolean();
    new RevocationSync(
            round.host.revocations(),
            round.calls,
            reply -> {
              if (!heard.getAndSet(true)) {
                millis.accept(round.nowMillis() - sentAt);
              }
            })
        .start(List.of());
  }

  static void askIfLinkHasRoom(Round round, Consumer<Boolean> answer) {
    time(round, millis -> answer.accept(!wasQueued(millis, round.roundTripMillis)));
  }

  static boolean wasQueued(long millis, long usualMillis) {
    return millis >= usualMillis + Math.max(usualMillis / 2, MIN_QUEUE_MILLIS);
  }
}
