package org.blindrelay.sync.crew;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Outbox.Entry;

/**
 * Lets each of a crew reserve its own attachments before the others offer them. They then go up in
 * several TCP flows, which fill a link that loses packets as one cannot. On a far link the others
 * have their slow start before them. So there the lead lasts only while the carrier has text to
 * send, and is used only for {@link MoreFlows}.
 */
final class AuthorsLead {
  private static final int MILLIS = 100;
  private static final int ROUND_TRIPS = 2;

  /** The lead leaves the link idle for a moment, which only a long upload earns back. */
  private static final int MIN_TEXT_BYTES = 2 << 20;

  private final Round round;
  private final Runnable ended;
  private final Map<Hash, Boolean> isOwn = new HashMap<>();
  private long takenBytes;
  private boolean isRunning;
  private boolean isOver;

  AuthorsLead(Round round, Runnable ended) {
    this.round = round;
    this.ended = ended;
    this.isOver = !round.isFar() && unsentTextBytes(round.host) < MIN_TEXT_BYTES;
  }

  private static long unsentTextBytes(SyncHost host) {
    long bytes = 0;
    for (Entry entry : host.outbox().entries()) {
      SpaceStore stored = host.verifiedStore().store().space(entry.space());
      long position = entry.isToBeSent() ? stored.position(entry.id()) : 0;
      bytes += position == 0 ? 0 : stored.entry(position).bytes();
    }
    return bytes;
  }

  /** The carrier's link is about to run dry. */
  void textIsSent() {
    isOver |= round.isFar();
  }

  /** Call it once the text is done, since riders send nothing before that. */
  void start() {
    if (!isRunning && !isOver) {
      isRunning = true;
      round.after(
          MILLIS + ROUND_TRIPS * round.roundTripMillis,
          () -> {
            isOver = true;
            ended.run();
          });
    }
  }

  /** Leaves others' attachments out, once it has taken so many bytes in all, its own first. */
  void leaveOut(List<Entry> attachments, long allowedBytes) {
    if (!isOver) {
      takenBytes +=
          attachments.stream().filter(this::isOwn).mapToLong(Entry::attachmentBytes).sum();
      attachments.removeIf(entry -> !isOwn(entry) && !takes(entry, allowedBytes));
    }
  }

  private boolean isOwn(Entry entry) {
    return isOwn.computeIfAbsent(entry.id(), id -> isOwn(round.host, entry));
  }

  static boolean isOwn(SyncHost host, Entry attachment) {
    return host.outbox().payer(attachment).equals(host.signer().publicKey());
  }

  private boolean takes(Entry entry, long allowedBytes) {
    boolean takes = takenBytes < allowedBytes;
    takenBytes += takes ? entry.attachmentBytes() : 0;
    return takes;
  }
}
