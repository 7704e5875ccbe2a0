package org.blindrelay.client.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.sync.Outbox.Entry;
import org.blindrelay.format.Hash;

/**
 * One round's attempt to get outbox entries acked, across spaces, within one window of bytes.
 * Notices go first and alone: a grant that was acked before its notice could be missed by a sync.
 */
final class Upload {
  /** Enough to fill a mobile link, and little to send again when it drops. */
  private static final int WINDOW_BYTES = 640 * 1024;

  private static final int MAX_SPACES_AT_ONCE = 128;

  final Round round;
  final Acks acks;
  final long receiptWaitMillis;
  private final Runnable done;
  private final Deque<List<Entry>> inboxes = new ArrayDeque<>();
  private final Deque<List<Entry>> spaces = new ArrayDeque<>();
  private final List<SpaceUpload> active = new ArrayList<>();
  private int inboxesLeft;
  private long bytesInFlight;
  private boolean allAcked = true;
  private boolean pumpQueued;
  private boolean finished;

  Upload(Round round, Acks acks, List<Entry> entries, long receiptWaitMillis, Runnable done) {
    this.round = round;
    this.acks = acks;
    this.receiptWaitMillis = receiptWaitMillis;
    this.done = done;
    Map<Hash, List<Entry>> bySpace = new LinkedHashMap<>();
    for (Entry entry : entries) {
      bySpace.computeIfAbsent(entry.space(), unused -> new ArrayList<>()).add(entry);
    }
    for (List<Entry> group : bySpace.values()) {
      (isInbox(group) ? inboxes : spaces).add(group);
    }
    inboxesLeft = inboxes.size();
  }

  private static boolean isInbox(List<Entry> group) {
    return group.get(0).kind() == Outbox.Kind.NOTICE;
  }

  boolean allAcked() {
    return allAcked;
  }

  long bytesInFlight() {
    return bytesInFlight;
  }

  void start() {
    round.onUnreachable(node -> new ArrayList<>(active).forEach(space -> space.unreachable(node)));
    pump();
  }

  private void pump() {
    pumpQueued = false;
    Deque<List<Entry>> waiting = inboxesLeft > 0 ? inboxes : spaces;
    while (active.size() < MAX_SPACES_AT_ONCE && !waiting.isEmpty()) {
      List<Entry> group = waiting.remove();
      active.add(new SpaceUpload(this, group, isInbox(group)));
    }
    for (boolean withAttachments : new boolean[] {false, true}) {
      for (SpaceUpload space : new ArrayList<>(active)) {
        boolean more = true;
        while (more && bytesInFlight < WINDOW_BYTES) {
          more = space.sendNext(withAttachments);
        }
      }
    }
    if (active.isEmpty() && inboxes.isEmpty() && spaces.isEmpty() && !finished) {
      finished = true;
      done.run();
    }
  }

  /** Bytes were sent or, if negative, accounted for. */
  void inFlight(long bytes) {
    bytesInFlight += bytes;
    if (bytes < 0) {
      pumpSoon();
    }
  }

  void finished(SpaceUpload space, boolean inbox, boolean acked) {
    active.remove(space);
    allAcked &= acked;
    if (inbox) {
      inboxesLeft--;
      if (!acked) {
        spaces.removeIf(group -> group.stream().anyMatch(e -> e.kind() == Outbox.Kind.ACCESS));
      }
    }
    pumpSoon();
  }

  private void pumpSoon() {
    if (!pumpQueued) {
      pumpQueued = true;
      round.soon(this::pump);
    }
  }
}
