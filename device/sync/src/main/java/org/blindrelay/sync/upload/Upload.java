package org.blindrelay.sync.upload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.Prefetch;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.wire.Put;

/**
 * One round's attempt to get outbox entries acked, across spaces, within one window of bytes.
 * Notices go first and alone: a grant that was acked before its notice could be missed by a sync.
 *
 * <p>A backlog of attachments follows the text of all spaces.
 *
 * <p>Little is left waiting in the link, so the download's requests are not held up.
 */
public final class Upload {
  /** Enough to go on sending while the replies wait behind a download. */
  private static final int WINDOW_BYTES = 2 * 1024 * 1024;

  /** Some of it is answered before such a link breaks. */
  private static final int SHORT_LINK_WINDOW_BYTES = 2 * Fragments.BYTES;

  private static final int FRAMING_BYTES = 1024;
  private static final int MAX_LIVE_BYTES = Wire.MAX_LIGHT_BYTES - 2 * FRAMING_BYTES;

  /** What may wait in the link at first. It doubles whenever the link has run dry. */
  private static final int SLOW_QUEUE_BYTES = 64 * 1024;

  private static final int FAST_QUEUE_BYTES = 512 * 1024;
  private static final int FAST_ROUND_TRIP_MILLIS = 20;
  private static final int MIN_POLL_MILLIS = 10;
  private static final int POLLS_PER_ROUND_TRIP = 8;
  private static final int MAX_SPACES_AT_ONCE = 128;

  /** A replica waits 12 s or more for a holder that it has just told to go on. */
  private static final int RENEWAL_MILLIS = 4000;

  /** More than pulses bring in that time. */
  private static final int MIN_DOWNLOAD_BYTES = 2048;

  /** One is offered while the other is sent. */
  private static final int BUSY_BATCHES = 2;

  /** With those that wait for shipmates. A replica keeps 32 such waits for a device. */
  private static final int MAX_OPEN_BATCHES = 24;

  /** After so many, the next round tries the text again. */
  private static final int MAX_BATCHES_BEFORE_UNACKED_TEXT = 4;

  /**
   * How to go about it.
   *
   * @param queries whether one replica's word on what is missing will do
   * @param linkHolds whether this sync has yet to lose a link
   * @param atQuota whether the last round was slowed by a quota
   * @param staysOnline whether the link outlives the sync, so that someone may be editing
   */
  public record Manner(
      long receiptWaitMillis,
      boolean queries,
      boolean linkHolds,
      boolean atQuota,
      boolean staysOnline) {}

  final Round round;
  final Acks acks;
  final Manner manner;
  final LinkTrial trial;
  boolean beginsSmall;

  /** Whether it is of a few edits by an online device, which wait in no line. */
  private boolean isLive;

  private final Runnable done;
  private final Deque<List<Entry>> inboxes = new ArrayDeque<>();
  private final Deque<List<Entry>> spaces = new ArrayDeque<>();
  private final List<SpaceUpload> active = new ArrayList<>();
  private final AttachmentBacklog backlog;

  private int batchesLeft = Integer.MAX_VALUE;
  private int inboxesLeft;
  private long bytesInFlight;
  private long bytesAnswered;
  private int queueBytes;
  private boolean polling;
  private boolean allAcked = true;
  private boolean pumpQueued;
  private boolean finished;
  private boolean ignoresReservations;
  private BooleanSupplier givesWay = () -> false;
  private boolean offersAhead;

  public Upload(Round round, Acks acks, List<Entry> entries, Manner manner, Runnable done) {
    this.round = round;
    this.acks = acks;
    this.manner = manner;
    this.done = done;
    this.trial = new LinkTrial(round, this::idleWaiters);
    Map<Hash, List<Entry>> bySpace = new LinkedHashMap<>();
    this.backlog = new AttachmentBacklog(round.host.outbox());
    boolean hasBacklog =
        AttachmentBacklog.existsIn(entries)
            || (round.linksAreShort() && AttachmentBacklog.outlastsShortLink(entries));
    for (Entry entry : entries) {
      if (hasBacklog && entry.kind() == Outbox.Kind.ATTACHMENT) {
        backlog.add(entry);
      } else {
        bySpace.computeIfAbsent(entry.space(), unused -> new ArrayList<>()).add(entry);
        round.movesAttachments |= entry.kind() == Outbox.Kind.ATTACHMENT && entry.isToBeSent();
        round.takenOn.add(entry.id());
      }
    }
    for (List<Entry> group : bySpace.values()) {
      (isInbox(group) ? inboxes : spaces).add(group);
    }
    inboxesLeft = inboxes.size();
    isLive = manner.staysOnline && areFewEdits(round.host, entries);
    queueBytes = isFast() ? FAST_QUEUE_BYTES : SLOW_QUEUE_BYTES;
  }

  /** Whether some are unsaved, those are only text, and all fits one light frame. */
  private static boolean areFewEdits(SyncHost host, List<Entry> entries) {
    long bytes = (long) Hash.BYTES * entries.size();
    boolean any = false;
    for (Entry entry : entries) {
      if (entry.isToBeSent()) {
        SpaceStore stored = host.verifiedStore().store().space(entry.space());
        long position = entry.kind() == Outbox.Kind.BUNDLE ? stored.position(entry.id()) : 0;
        if (position == 0 || bytes > MAX_LIVE_BYTES || stored.entry(position).partCount() > 0) {
          return false;
        }
        bytes += stored.entry(position).bytes();
        any = true;
      }
    }
    return any && bytes <= MAX_LIVE_BYTES && host.revocations().unacked().isEmpty();
  }

  private static boolean isInbox(List<Entry> group) {
    return group.get(0).kind() == Outbox.Kind.NOTICE;
  }

  /** Marks a Put as live if it is. None may overtake a large one, which it may need. */
  Put marked(Put.Builder put) {
    isLive = isLive && put.build().getSerializedSize() <= MAX_LIVE_BYTES + FRAMING_BYTES;
    return put.setLive(isLive).build();
  }

  public boolean isFast() {
    return manner.linkHolds && round.roundTripMillis < FAST_ROUND_TRIP_MILLIS;
  }

  boolean sendsLargeFrames() {
    return isFast() && !manner.atQuota;
  }

  /** Whether to leave to shipmates what they are sending. On a fast link that saves no time. */
  public boolean reserves() {
    return round.roundTripMillis >= FAST_ROUND_TRIP_MILLIS && !ignoresReservations;
  }

  /** Whether it waits for the link or for shipmates, who are then uploading too. */
  public boolean isHeldUp() {
    return round.unsentBytes() > 0 || active.stream().anyMatch(SpaceUpload::awaitsShipmates);
  }

  private List<SpaceUpload> idleWaiters() {
    List<SpaceUpload> waiters = new ArrayList<>(active);
    waiters.removeIf(space -> bytesInFlight > 0 || !space.awaitsShipmates());
    return waiters;
  }

  public boolean allAcked() {
    return allAcked;
  }

  /** That wait has a limit of its own, which on a slow link is longer than a stall's. */
  public boolean awaitsOnlyReceipts() {
    return !finished && bytesInFlight == 0;
  }

  public long bytesSent() {
    return bytesAnswered + bytesInFlight;
  }

  public long bytesInFlight() {
    return bytesInFlight;
  }

  /** Leaves any backlog of attachments to a later round. Call it before {@link #start}. */
  public void leaveBacklog() {
    batchesLeft = 0;
  }

  /** For work that a shipmate has reserved and will not send. Call it before {@link #start}. */
  public void ignoreReservations() {
    ignoresReservations = true;
  }

  /** Has each space's first receipts come after one round trip. Call it before {@link #start}. */
  public void beginSmall() {
    beginsSmall = true;
  }

  /**
   * For a crew's attachments. While the condition holds it sends only offers. Those go further
   * ahead, since batches that have one author each are often small.
   */
  public void giveWayWhile(BooleanSupplier condition) {
    offersAhead = !round.linksAreShort();
    givesWay = condition;
  }

  /** Takes on more attachments, unless it has ended. */
  public boolean add(List<Entry> attachments) {
    if (!finished) {
      attachments.forEach(backlog::add);
      pumpSoon();
    }
    return !finished;
  }

  public boolean hasMoreToSend() {
    return !inboxes.isEmpty()
        || !spaces.isEmpty()
        || active.stream().anyMatch(SpaceUpload::hasMoreToSend);
  }

  public void start() {
    round.onUnreachable(node -> new ArrayList<>(active).forEach(space -> space.unreachable(node)));
    pump();
    if (reserves()) {
      renewWhileDownloading();
    }
    if (round.isFar()) {
      // The download's first requests have left by then, and must not wait behind it.
      round.after(
          Prefetch.MAX_HEAD_START_MILLIS + MIN_POLL_MILLIS, () -> send(SpaceUpload::sendEarly));
    }
  }

  /** The word that it waits for may be stuck behind bytes that had reached the gateway's socket. */
  private void renewWhileDownloading() {
    long before = round.bytesReceived();
    round.after(
        RENEWAL_MILLIS,
        () -> {
          if (round.bytesReceived() - before > MIN_DOWNLOAD_BYTES) {
            active.stream()
                .filter(SpaceUpload::awaitsWord)
                .findFirst()
                .ifPresent(space -> space.sharing.renew());
          }
          if (!finished) {
            renewWhileDownloading();
          }
        });
  }

  private void pump() {
    pumpQueued = false;
    Deque<List<Entry>> waiting = inboxesLeft > 0 ? inboxes : spaces;
    while (active.size() < MAX_SPACES_AT_ONCE && !waiting.isEmpty()) {
      List<Entry> group = waiting.remove();
      active.add(new SpaceUpload(this, group, isInbox(group), false));
    }
    while (hasRoomForBatch()) {
      batchesLeft--;
      round.movesAttachments = true;
      active.add(new SpaceUpload(this, backlog.nextBatch(round.linksAreShort()), false, true));
    }
    send(SpaceUpload::sendOffer);
    send(space -> !givesWay() && space.sendBodies(isFast()));
    send(space -> !givesWay() && space.sendBodies(true));
    if (active.isEmpty() && inboxes.isEmpty() && spaces.isEmpty() && !finished) {
      finished = true;
      allAcked &= backlog.isEmpty();
      done.run();
    }
  }

  private boolean givesWay() {
    boolean now = givesWay.getAsBoolean();
    if (now) {
      pollSoon();
    }
    return now;
  }

  private boolean hasRoomForBatch() {
    return batchesLeft > 0
        && !backlog.isEmpty()
        && active.size() < MAX_OPEN_BATCHES
        && (offersAhead || active.stream().allMatch(each -> each.isBatch))
        && active.stream()
                .filter(SpaceUpload::hasMoreToSend)
                .mapToLong(
                    each -> offersAhead ? each.attachmentBytes : AttachmentBacklog.BATCH_BYTES)
                .sum()
            < (long) BUSY_BATCHES * AttachmentBacklog.BATCH_BYTES;
  }

  /**
   * A space's uploads that fail in one round, as a carrier's text and photos may, count as one
   * rejection.
   */
  void rejected(Hash space, SyncProblem.Kind kind, String cause, boolean deniesMembership) {
    if (round.rejectedSpaces.add(space)) {
      acks.rejected(space, kind, cause, deniesMembership);
    }
  }

  /** No quorum takes what went with this entry. A batch may have met only its author's quota. */
  void cutOff(Entry entry, boolean wasBatch) {
    if (wasBatch) {
      backlog.dropLike(entry);
    } else {
      backlog.drop(entry.space());
    }
  }

  /** A shipmate that sends one batch will come to the next. */
  void shipmateIsSending() {
    active.stream().filter(each -> each.isBatch).forEach(each -> each.sharing.restartWait());
  }

  /** {@code step} sends one frame, and says whether there was one. */
  private void send(Predicate<SpaceUpload> step) {
    long window = windowBytes();
    for (SpaceUpload space : new ArrayList<>(active)) {
      boolean more = true;
      while (more && bytesInFlight < window && linkHasRoom()) {
        more = step.test(space);
      }
    }
  }

  /**
   * All that is in flight when a quota runs out is sent again, so there the window opens slowly.
   */
  private long windowBytes() {
    if (round.linksAreShort()) {
      return SHORT_LINK_WINDOW_BYTES;
    }
    return manner.atQuota ? Math.min(WINDOW_BYTES, 1 + bytesAnswered / 8) : WINDOW_BYTES;
  }

  /** If not, it looks again soon: a link does not say when it has drained. */
  private boolean linkHasRoom() {
    boolean room = round.unsentBytes() < queueBytes;
    if (!room) {
      pollSoon();
    }
    return room;
  }

  private void pollSoon() {
    if (!polling && !finished) {
      polling = true;
      long millis = Math.max(MIN_POLL_MILLIS, round.roundTripMillis / POLLS_PER_ROUND_TRIP);
      round.after(millis, this::poll);
    }
  }

  private void poll() {
    polling = false;
    if (round.unsentBytes() == 0 && !finished && !givesWay.getAsBoolean()) {
      queueBytes = Math.min(2 * queueBytes, WINDOW_BYTES);
    }
    pump();
  }

  /** Bytes were sent or, if negative, accounted for. */
  void inFlight(long bytes) {
    bytesInFlight += bytes;
    if (bytes < 0) {
      bytesAnswered -= bytes;
      pumpSoon();
    }
  }

  void finished(SpaceUpload space, boolean inbox, boolean acked) {
    active.remove(space);
    allAcked &= acked;
    if (!acked && !space.isBatch) {
      batchesLeft = Math.min(batchesLeft, MAX_BATCHES_BEFORE_UNACKED_TEXT);
    }
    if (inbox) {
      inboxesLeft--;
      if (!acked) {
        spaces.removeIf(group -> group.stream().anyMatch(e -> e.kind() == Outbox.Kind.ACCESS));
      }
    }
    pumpSoon();
  }

  void pumpSoon() {
    if (!pumpQueued) {
      pumpQueued = true;
      round.soon(this::pump);
    }
  }
}
