package org.blindrelay.sync;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.Outbox.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Saves small edits that are made while an online device's sync is moving bulk. They go over the
 * {@link Standby} link, so they wait behind nothing in the first link's socket, either way. One
 * that needs an unsaved item is left to the sync, which confirms all of them afterwards.
 */
final class PriorityUpload implements Rounds.Events {
  private static final int MIN_POLL_MILLIS = 25;
  private static final int POLLS_PER_ROUND_TRIP = 4;

  /**
   * A round that is overtaken cannot be the last, so steady edits would keep a sync from ending.
   */
  private static final int MAX_OVERTAKEN_ROUNDS = 3;

  private final SyncHost host;
  private final Loop loop;
  private final ClusterSync sync;
  private final Connector main;
  private final Standby standby;
  private final Tally tally;

  /** Not the sync's: it may count only acks that came before its last read. */
  private final Acks acks;

  private final Set<Hash> sealed = new HashSet<>();
  private final Set<Round> overtaken = new HashSet<>();
  private Loop.Timer timer;
  private @Nullable Connector link;
  private @Nullable Rounds rounds;
  private boolean due;

  /** It watches for edits until it is stopped. Its acks count as the sync's. */
  PriorityUpload(
      SyncHost host,
      Loop loop,
      ClusterSync sync,
      Connector main,
      Standby standby,
      SyncObserver listener) {
    this.host = host;
    this.loop = loop;
    this.sync = sync;
    this.main = main;
    this.standby = standby;
    this.tally = sync.tally();
    this.acks = new Acks(host, tally, listener);
    this.timer = pollLater();
  }

  private Loop.Timer pollLater() {
    long millis = Math.max(MIN_POLL_MILLIS, main.roundTripMillis() / POLLS_PER_ROUND_TRIP);
    return loop.after(millis, this::poll);
  }

  private void poll() {
    timer = pollLater();
    Round bulk = sync.bulkRound();
    if (bulk == null) {
      return;
    }
    Connector second = standby.borrow(main.gateway());
    if (second != null && !second.equals(link)) {
      link = second;
      rounds = new Rounds(host, loop, tally, second, this);
    }
    if (second != null && second.isConnected() && rounds != null && rounds.current() == null) {
      if (host.hasUnsealed()
          && (overtaken.contains(bulk) || overtaken.size() < MAX_OVERTAKEN_ROUNDS)) {
        overtaken.add(bulk);
        sealed.addAll(acks.seal());
        tally.makeDurable();
        due = true;
      }
      if (due) {
        due = false;
        send(second, rounds);
      }
    }
  }

  private void send(Connector second, Rounds over) {
    List<Entry> entries = independent();
    if (entries.isEmpty() || !host.revocations().unacked().isEmpty()) {
      return;
    }
    second.wake();
    Round round = over.next();
    Upload upload = new Upload(round, acks, entries, over.manner(round, false), this::endRound);
    upload.start();
    over.watchForStall(round, upload);
  }

  /**
   * The edits that were sealed here, have no attachments, and need nothing else that is unsaved.
   */
  private List<Entry> independent() {
    List<Entry> unsaved = acks.pending(false);
    unsaved.removeIf(entry -> !entry.isToBeSent());
    Set<Hash> blocked = unsaved.stream().map(Entry::id).collect(toSet());
    unsaved.removeIf(entry -> entry.kind() != Outbox.Kind.BUNDLE || !sealed.contains(entry.id()));
    unsaved.sort(
        Comparator.comparing(
            entry -> host.verifiedStore().store().space(entry.space()).position(entry.id())));
    List<Entry> free = new ArrayList<>();
    for (Entry entry : unsaved) {
      Item item = acks.itemToSend(entry);
      if (item != null && item.parts().isEmpty() && Collections.disjoint(blocked, item.needs())) {
        blocked.remove(entry.id());
        free.add(entry);
      }
    }
    return free;
  }

  private void endRound() {
    if (link != null && rounds != null && rounds.current() != null) {
      rounds.end();
      link.rest(false);
    }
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
    due = true;
  }

  @Override
  public void outdated() {
    due = true;
  }
}
