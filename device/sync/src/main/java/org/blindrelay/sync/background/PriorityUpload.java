package org.blindrelay.sync.background;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.cluster.Rounds;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.Kind;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.Upload;

/**
 * The sending half of {@link Overtaking}: the unsent edits and access records that the sync's round
 * has not taken on, whoever sealed or brought them. The sync confirms all of them afterwards.
 */
final class PriorityUpload {
  /**
   * A round that is overtaken cannot be the last, so steady edits would keep a sync from ending.
   * Rounds that move attachments do not count, since they may take hours.
   */
  private static final int MAX_OVERTAKEN_ROUNDS = 3;

  /** How often it looks for access records, and for edits whose needs have been saved since. */
  private static final int REVIEW_MILLIS = 500;

  /** After an upload that has left something unsaved. */
  private static final int RETRY_MILLIS = 4000;

  /** So few bundles are offered here too, if their acks would wait behind a download. */
  private static final int MAX_TAKEN_OVER = 4;

  private final SyncHost host;
  private final Tally tally;

  /** Not the sync's: it may count only acks that came before its last read. */
  private final Acks acks;

  private final Set<Round> overtaken = new HashSet<>();
  private long reviewAt = Long.MIN_VALUE;
  private boolean isRunning;

  /** Its acks count in the tally. */
  PriorityUpload(SyncHost host, Tally tally, SyncObserver listener) {
    this.host = host;
    this.tally = tally;
    this.acks = new Acks(host, tally, listener);
  }

  /** Its round has ended early. */
  void startAfresh() {
    reviewAt = Long.MIN_VALUE;
    isRunning = false;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Seals any edits that may overtake this round, and returns what to send now. */
  List<Entry> due(Round bulk, long now) {
    if (isRunning) {
      return List.of();
    }
    if (host.hasUnsealed() && mayOvertake(bulk)) {
      acks.seal();
    } else if (now < reviewAt || !(bulk.movesAttachments || overtaken.contains(bulk))) {
      return List.of();
    }
    reviewAt = now + REVIEW_MILLIS;
    tally.makeDurable();
    return host.revocations().unacked().isEmpty() ? independent(bulk) : List.of();
  }

  private boolean mayOvertake(Round bulk) {
    if (!bulk.movesAttachments && overtaken.size() < MAX_OVERTAKEN_ROUNDS) {
      overtaken.add(bulk);
    }
    return bulk.movesAttachments || overtaken.contains(bulk);
  }

  /** Those that need nothing else that is unsaved. A grant never goes before its notice. */
  private List<Entry> independent(Round bulk) {
    List<Entry> unsaved = acks.pending(false);
    unsaved.removeIf(entry -> !entry.isToBeSent());
    Set<Hash> blocked = unsaved.stream().map(Entry::id).collect(toSet());
    boolean takesAllEdits =
        bulk.fetchesAttachments
            && unsaved.stream().filter(e -> e.kind() == Kind.BUNDLE).count() <= MAX_TAKEN_OVER;
    Predicate<Entry> isTaken = entry -> bulk.takenOn.contains(entry.id());
    boolean takesAccess =
        bulk.movesAttachments
            && unsaved.stream().filter(e -> e.kind() == Kind.NOTICE).noneMatch(isTaken);
    unsaved.removeIf(
        entry ->
            entry.kind() == Kind.BUNDLE
                ? isTaken.test(entry) && !takesAllEdits
                : isTaken.test(entry) || entry.kind() == Kind.ATTACHMENT || !takesAccess);
    unsaved.sort(
        Comparator.comparing(
            entry -> host.verifiedStore().store().space(entry.space()).position(entry.id())));
    List<Entry> free = new ArrayList<>();
    for (Entry entry : unsaved) {
      Item item = acks.itemToSend(entry);
      if (item != null
          && (entry.kind() != Kind.BUNDLE || item.parts().isEmpty())
          && Collections.disjoint(blocked, item.needs())) {
        blocked.remove(entry.id());
        free.add(entry);
      }
    }
    return free;
  }

  private boolean isUnsent(Entry entry) {
    Entry now = host.outbox().entry(entry.space(), entry.id());
    return now != null && now.isToBeSent();
  }

  void start(Rounds rounds, Round round, List<Entry> entries, Runnable done) {
    isRunning = true;
    Runnable ended =
        () -> {
          isRunning = false;
          if (entries.stream().anyMatch(this::isUnsent)) {
            reviewAt = round.nowMillis() + RETRY_MILLIS;
          }
          done.run();
        };
    Upload upload = new Upload(round, acks, entries, rounds.manner(round, false), ended);
    upload.start();
    rounds.watchForStall(round, upload);
  }
}
