package org.blindrelay.sync.crew;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.AttachmentBacklog;

/**
 * Decides whether a rider's attachments go up beside its carrier's, on a far link. If that loses
 * packets, one TCP flow cannot fill it, and the rider sends a few of its own even ahead of the
 * text. If one flow keeps it full, more would only overflow its queue, and the rider waits.
 */
final class MoreFlows {
  private static final int ROUND_TRIPS_OF_SLOW_START = 5;
  private static final int ROUND_TRIPS_BETWEEN_QUEUED = 3;

  /** A full link's queue also empties now and then, so round trips with one count against. */
  private static final int SURE_OF_ROOM = 2;

  private static final int SURE_OF_QUEUE = -4;

  /** A flow that fills a link keeps a queue of at least this fraction of a round trip. */
  private static final int QUEUE_FRACTION = 6;

  /** The queue may be of others' making. */
  private static final int MAX_BARREN_MILLIS = 30_000;

  private final CrewSync sync;
  private final Round round;
  private final Set<Hash> few = new HashSet<>();
  private long quickestMillis;
  private long progress;
  private long progressAt;
  private int room;

  MoreFlows(CrewSync sync, Round round) {
    this.sync = sync;
    this.round = round;
    this.quickestMillis = round.roundTripMillis;
    this.progressAt = round.nowMillis();
  }

  /** The whole crew sends no more ahead of its text than one device would. */
  void start(List<Entry> waiting) {
    if (!round.isFar() || waiting.stream().allMatch(entry -> entry.attachmentBytes() == 0)) {
      return;
    }
    long share = AttachmentBacklog.BATCH_BYTES / (sync.nearby() + 1);
    for (Entry entry : waiting) {
      int bytes = entry.isToBeSent() ? entry.attachmentBytes() : 0;
      if (bytes > 0 && bytes <= share && AuthorsLead.isOwn(round.host, entry)) {
        share -= bytes;
        few.add(entry.id());
      }
    }
    LinkTimer.time(round, millis -> quickestMillis = Math.min(quickestMillis, millis));
    round.after(ROUND_TRIPS_OF_SLOW_START * round.roundTripMillis, this::watch);
  }

  private void watch() {
    if (room < SURE_OF_ROOM && sync.hasAnyCarrier()) {
      LinkTimer.time(round, this::timed);
    }
  }

  private void timed(long millis) {
    quickestMillis = Math.min(quickestMillis, millis);
    boolean isQueued = millis >= quickestMillis + quickestMillis / QUEUE_FRACTION;
    room = Math.max(SURE_OF_QUEUE, room + (isQueued ? -1 : 1));
    if (progress != round.tally.progress) {
      progress = round.tally.progress;
      progressAt = round.nowMillis();
    }
    sync.changed();
    long pause = room == SURE_OF_QUEUE ? ROUND_TRIPS_BETWEEN_QUEUED * millis : 0;
    round.after(pause, this::watch);
  }

  boolean goesAheadOfText(Entry entry) {
    return room == SURE_OF_ROOM && few.contains(entry.id());
  }

  boolean leavesToCarrier(Entry attachment) {
    return room < 0
        && round.nowMillis() - progressAt < MAX_BARREN_MILLIS
        && sync.isStillCarried(attachment.space());
  }
}
