package org.blindrelay.sync.background;

import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.cluster.Rounds;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.state.Outbox.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Moves text while an online device's sync is moving bulk. It borrows the {@link Standby} link, so
 * that nothing waits in the first link's socket, either way. It sends beside any bulk. It reads
 * only beside attachments, since it would otherwise fetch what the sync is fetching. Edits overtake
 * on the sync's own link if no second can be had, or if it is slow but moves little, as in a line.
 */
final class Overtaking implements Rounds.Events {
  private static final int MIN_POLL_MILLIS = 25;
  private static final int POLLS_PER_ROUND_TRIP = 4;

  /** While its device stands in a line, with nothing to send. An edit ends the wait. */
  private static final int HELD_POLL_MILLIS = 500;

  /** Attachments that are through by then hold up nobody, and are not worth a read. */
  private static final int READ_AFTER_MILLIS = 300;

  /** In a crowd, attachments that are through by then are not worth a second link. */
  private static final int CROWDED_WAIT_MILLIS = 5000;

  private final SyncHost host;
  private final Loop loop;
  private final ClusterSync sync;
  private final Connector main;
  private final Standby standby;
  private final PriorityUpload upload;
  private final PriorityRead read;
  private Loop.Timer timer;
  private boolean isDozing;
  private @Nullable Connector link;
  private @Nullable Rounds rounds;

  /** The sync's round, while edits are on their way in it. */
  private @Nullable Round shared;

  /** It watches the sync until it is stopped. */
  Overtaking(
      SyncHost host,
      Loop loop,
      ClusterSync sync,
      Connector main,
      Standby standby,
      PriorityUpload upload,
      PriorityRead read) {
    this.host = host;
    this.loop = loop;
    this.sync = sync;
    this.main = main;
    this.standby = standby;
    this.upload = upload;
    this.read = read;
    this.timer = pollLater();
  }

  private Loop.Timer pollLater() {
    long millis = Math.max(MIN_POLL_MILLIS, main.roundTripMillis() / POLLS_PER_ROUND_TRIP);
    return loop.after(millis, this::poll);
  }

  void edited() {
    if (isDozing) {
      isDozing = false;
      timer.cancel();
      timer = loop.after(0, this::poll);
    }
  }

  private void poll() {
    isDozing =
        main.monitor.isHeld()
            && sync.bulkRound() == null
            && !upload.isRunning()
            && !host.hasUnsealed();
    timer = isDozing ? loop.after(HELD_POLL_MILLIS, this::poll) : pollLater();
    if (shared != null && !shared.equals(sync.rounds().current())) {
      shared = null;
      upload.startAfresh();
    }
    Round bulk = sync.bulkRound();
    if (bulk == null) {
      sendBeside(sync.slowRound());
      return;
    }
    if (main.isCrowded() && link == null && !host.hasUnsealed() && !isLong(bulk)) {
      return; // A link that nothing may need is not worth the handshake.
    }
    Connector second = standby.borrow(main.gateway());
    if (second == null) {
      sendBeside(bulk);
      return;
    } else if (!second.equals(link)) {
      endRound();
      if (shared == null) {
        startAfresh();
      }
      link = second;
      rounds = new Rounds(host, loop, sync.tally(), second, true, this);
    }
    if (second.isConnected() && rounds != null) {
      overtake(bulk, second, rounds);
    }
  }

  private boolean isLong(Round bulk) {
    return bulk.movesAttachments && loop.nowMillis() - bulk.startedAt >= CROWDED_WAIT_MILLIS;
  }

  private void sendBeside(@Nullable Round slow) {
    List<Entry> entries = slow == null ? List.of() : upload.due(slow, loop.nowMillis());
    if (slow != null && !entries.isEmpty()) {
      shared = slow;
      upload.start(sync.rounds(), slow, entries, () -> shared = null);
    }
  }

  private void overtake(Round bulk, Connector second, Rounds over) {
    long now = loop.nowMillis();
    List<Entry> entries = upload.due(bulk, now);
    if (!entries.isEmpty()) {
      upload.start(over, roundOn(second, over), entries, this::endRoundIfIdle);
    }
    boolean reads =
        bulk.movesAttachments && sync.hasReadText() && now - bulk.startedAt >= READ_AFTER_MILLIS;
    Set<Hash> spaces = reads ? read.due(now) : Set.of();
    if (!spaces.isEmpty()) {
      Round round = roundOn(second, over);
      standby.watchedOtherwise();
      read.start(round, spaces, this::endRoundIfIdle);
      over.watchForStall(round, null);
    }
  }

  /** Neither half waits for the other, so they share a round while both are at work. */
  private static Round roundOn(Connector second, Rounds over) {
    Round running = over.current();
    if (running != null) {
      return running;
    }
    second.wake();
    return over.next();
  }

  private void endRoundIfIdle() {
    if (!upload.isRunning() && !read.isRunning()) {
      endRound();
    }
  }

  private void endRound() {
    if (link != null && rounds != null && rounds.current() != null) {
      rounds.end();
      link.rest(false);
    }
  }

  private void startAfresh() {
    upload.startAfresh();
    read.roundEnded();
    read.watchAfresh();
  }

  /** Whether edits are best left to it, since the first link is full of attachments. */
  boolean takesEdits() {
    Round bulk = sync.bulkRound();
    return bulk != null && bulk.movesAttachments && link != null && link.isConnected();
  }

  /** A replica has pushed an item of this space, over either link. */
  void pushed(Hash space) {
    read.pushed(space);
  }

  /** That node may have been pushing over the borrowed link. */
  void replicaLost() {
    read.watchAfresh();
  }

  void stop() {
    timer.cancel();
    endRound();
  }

  /** What hears the standby link, once there is one. */
  Connector.@Nullable Events events() {
    return rounds;
  }

  @Override
  public void connected() {}

  @Override
  public void lost(String reason, boolean notEnrolled) {
    startAfresh();
  }

  @Override
  public void outdated() {
    startAfresh();
  }
}
