package org.blindrelay.sync.revocation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.Download;
import org.blindrelay.sync.download.SpaceDownload;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * One round's dealings with revocations: it compares the list with the gateway's, and after the
 * download completes the removals that are due. The comparison goes out ahead of the read, so a
 * gateway that says nothing before the read's answers has the same list.
 */
public final class RevocationRound {
  private static final int MAX_QUERIES_AT_ONCE = 32;

  private final Round round;
  private final boolean readsAll;
  private final RevocationStore store;
  private final RevocationSync comparison;
  private final List<RevocationEntry> unacked;
  private @Nullable Runnable afterComparison;
  private boolean level = true;
  private boolean failed;
  private boolean differs;
  private boolean comparedAgain;
  private Predicate<Removals.Due> mayAsk = each -> false;
  private List<Removals.Due> due = List.of();
  private int beforeRemovals;
  private int started;
  private int ended;

  /** {@code readsAll} says whether the round downloads documents too. */
  public RevocationRound(Round round, boolean readsAll) {
    this.readsAll = readsAll;
    this.round = round;
    this.store = round.host.revocations();
    this.unacked = store.unacked();
    this.comparison = new RevocationSync(store, round.calls, this::compared);
  }

  /** Call it before anything else is sent, so that the replicas know of a revocation first. */
  public void start() {
    if (unacked.isEmpty()) {
      comparison.startQuietly();
    } else {
      comparison.start(unacked);
    }
  }

  private void compared(Frame last) {
    level = last.hasRevocations() && RevocationWire.isSame(store.list(), last.getRevocations());
    differs = last.hasRevocations() && !level;
    if (last.hasRevocations()) {
      if (last.getRevocations().getDoubt() == Revocations.Doubt.SURE) {
        store.acked(unacked);
      }
    } else {
      failed = true;
      round.gatewayCutOff = true;
      String cause = round.refused(round.gateway, last.getRefusal());
      round.troubles.add(
          SyncProblem.of(
              SyncProblem.Kind.REVOCATIONS_DIFFER, "a revocation is not saved: " + cause));
    }
    if (afterComparison != null) {
      afterComparison.run();
    }
  }

  /** {@code download} must be null in a round that uploads, and so may bring late items. */
  public void afterDownload(@Nullable Download download, Runnable done) {
    if (comparison.isBusy()) {
      afterComparison = () -> afterDownload(download, done);
      return;
    }
    Set<Hash> read = new HashSet<>();
    Set<Hash> unread = round.host.following().spaces();
    if (download != null && level) {
      for (SpaceDownload each : download.spaces()) {
        if (each.isComplete()) {
          unread.remove(each.space());
          if (!each.isTurnedAway()) {
            read.add(each.space());
          }
        }
      }
      download.unchanged().forEach(each -> read.add(each.id()));
      unread.removeAll(read);
    }
    Removals removals = round.host.removals();
    if (unread.isEmpty() && read.contains(round.host.verifiedStore().organization().directory())) {
      if (!comparedAgain && removals.hasUnlisted()) {
        // The entry may have reached the cluster during the read.
        comparedAgain = true;
        afterComparison = () -> afterDownload(download, done);
        new RevocationSync(store, round.calls, this::compared).start(List.of());
        return;
      }
      removals.matchDirectory();
    }
    if (!read.isEmpty() && store.unacked().isEmpty()) {
      store.level();
      mayAsk =
          each ->
              (read.contains(each.space()) || !round.host.following().isMember(each.space()))
                  && !round.heldUp.contains(each.space())
                  && (each.record() != null || !store.list().isRevokedOnlyHere(each.device()));
      due = removals.due();
      due.removeIf(mayAsk.negate());
      beforeRemovals = (int) due.stream().filter(each -> each.record() != null).count();
      askNext(
          () -> {
            if (round.troubles.isEmpty()) {
              if (round.heldUp.isEmpty()) {
                removals.answerWitnesses();
              }
              removals.renewKeys(read);
            }
            done.run();
          });
    } else {
      askNext(done);
    }
  }

  private void askNext(Runnable done) {
    if (beforeRemovals > 0 && ended == beforeRemovals && !round.troubles.isEmpty()) {
      due = due.subList(0, ended);
    }
    while (started < (ended < beforeRemovals ? beforeRemovals : due.size())
        && started - ended < MAX_QUERIES_AT_ONCE) {
      Removals.Due next = due.get(started++);
      Runnable answered =
          () -> {
            ended++;
            askNext(done);
          };
      new CutoffQuery(round, next, readsAll, answered).start();
    }
    if (ended == due.size()) {
      done.run();
    }
  }

  /** Whether the device has just had all the entries of its gateway's list. */
  public boolean hasCompared() {
    return !failed;
  }

  /** Whether every revocation here is acked, and carried out as far as this device can. */
  public boolean isSettled() {
    Removals removals = round.host.removals();
    if (differs && !removals.due().isEmpty()) {
      round.troubles.add(
          SyncProblem.of(
              SyncProblem.Kind.REVOCATIONS_DIFFER,
              "the cluster's list of revocations differs from this device's"));
      return false;
    }
    return !failed
        && store.unacked().isEmpty()
        && (due.isEmpty()
            || (round.troubles.isEmpty()
                && removals.due().stream().filter(mayAsk).noneMatch(removals::isRipe)));
  }
}
