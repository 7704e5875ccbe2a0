package org.blindrelay.sync.crew;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.AttachmentBacklog;

/**
 * Lets a rider send a few of its own attachments beside its carrier's text, if that has had time to
 * fill the ship's link and has not. One TCP flow cannot, on a far link that loses packets.
 */
final class EarlyAttachments {
  private static final int ROUND_TRIPS_OF_SLOW_START = 5;

  /** More than those that stood in a queue, which on a full link also empties now and then. */
  private static final int ROUND_TRIPS_WITH_ROOM = 2;

  private static final int ROUND_TRIPS_IN_A_QUEUE = 3;

  /** A flow that fills a link keeps a queue of at least this fraction of a round trip. */
  private static final int QUEUE_FRACTION = 6;

  private final Round round;
  private final Runnable allowed;
  private final Set<Hash> few = new HashSet<>();
  private long quickestMillis;
  private int roundTripsWithRoom;

  EarlyAttachments(Round round, Runnable allowed) {
    this.round = round;
    this.allowed = allowed;
    this.quickestMillis = round.roundTripMillis;
  }

  /** The whole crew sends no more ahead of its text than one device would. */
  void start(CrewSync sync, List<Entry> waiting) {
    long room = round.isFar() ? AttachmentBacklog.BATCH_BYTES / (sync.nearby() + 1) : 0;
    for (Entry entry : waiting) {
      int bytes = entry.isToBeSent() ? entry.attachmentBytes() : 0;
      if (bytes > 0 && bytes <= room && AuthorsLead.isOwn(round.host, entry)) {
        room -= bytes;
        few.add(entry.id());
      }
    }
    if (!few.isEmpty()) {
      LinkTimer.time(round, millis -> quickestMillis = Math.min(quickestMillis, millis));
      round.after(ROUND_TRIPS_OF_SLOW_START * round.roundTripMillis, () -> watch(sync));
    }
  }

  private void watch(CrewSync sync) {
    if (roundTripsWithRoom == ROUND_TRIPS_WITH_ROOM) {
      allowed.run();
    } else if (sync.ridesAnyText() && roundTripsWithRoom > -ROUND_TRIPS_IN_A_QUEUE) {
      LinkTimer.time(
          round,
          millis -> {
            quickestMillis = Math.min(quickestMillis, millis);
            boolean hasRoom = millis < quickestMillis + quickestMillis / QUEUE_FRACTION;
            roundTripsWithRoom += hasRoom ? 1 : -1;
            round.after(hasRoom ? 0 : round.roundTripMillis, () -> watch(sync));
          });
    }
  }

  boolean includes(Entry entry) {
    return roundTripsWithRoom == ROUND_TRIPS_WITH_ROOM && few.contains(entry.id());
  }
}
