package org.blindrelay.replica;

import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.replica.PartitionReport.Phase;

/**
 * A replica's way to its vote, within one epoch.
 *
 * <p>A disk does not show whether it is old. So a process votes only after three steps: all its
 * peers have recorded its incarnation; it has then read all their feeds to the end; and any lease
 * that an earlier process gave has run out. {@link AbsentPeer} says when one peer can be spared.
 *
 * <p>A <em>resumed</em> replica has proof from elsewhere that its disk is not old, and that its
 * predecessor has ended. It holds all that it vouched for, as after a pause, so it only waits for
 * its leases to run out. It also waits for one peer's reply, which would tell it if it had been
 * replaced. For its first vote after a proof by notaries that peer must be sound, since they may
 * not know.
 *
 * <p>A newcomer must have read two old replicas' feeds while they voted in the joint epoch and
 * agreed on each other's incarnations, and it waits out the lease cap from then. They are a quorum
 * of the old replicas, so nothing more can be acked or read in an earlier epoch, and the move may
 * finish.
 *
 * <p>A node that was restored from a backup also waits until its map is vouched for, and the {@link
 * RestoreRule} may have it wait for the operator.
 *
 * <p>A store that is restored or began empty may lack what only a former replica still has, and so
 * may its peers'. Unless they all vote, it first takes in what every other node holds of the
 * partition. So does any store that carries no vote into a new generation of the map. That one also
 * gets the {@link LostNotices}.
 */
final class Startup {
  private final Replica replica;
  private final List<Follower> followers;
  private final Runnable vote;
  private final LostNotices notices;
  private List<Integer> outsiders = List.of();
  private boolean waitingOutLeases;
  private boolean oldLeasesOver;
  private boolean repairing;

  Startup(Replica replica, List<Follower> followers, Runnable vote) {
    this.replica = replica;
    this.followers =
        followers.stream().filter(one -> !replica.absentPeer.isWaived(one.slot())).toList();
    this.notices = new LostNotices(replica);
    // A peer that is in sync has every item, but the absent one may have had it in time.
    List<Integer> peers =
        followers.stream()
            .sorted(Comparator.comparing(one -> !this.followers.contains(one)))
            .map(Follower::node)
            .toList();
    this.vote = () -> onceProven(() -> replica.cutoffs.redating.run(peers, vote));
  }

  /** Takes whatever step the followers' progress allows. */
  void advance() {
    if (!waitingOutLeases && (replica.isResumed() || oldLeasesHaveStopped())) {
      waitingOutLeases = true;
      replica.after(
          oldLeaseMillis(),
          () -> {
            oldLeasesOver = true;
            advance();
          });
    }
    if (!repairing && oldLeasesOver && followers.stream().allMatch(Follower::isCaughtUp)) {
      repairing = true;
      new LastRepairs(replica.verifiedStore.store(), replica.shard.loop, followers, vote).start();
    }
    if (!repairing && oldLeasesOver && hasMetPeerToResume()) {
      repairing = true; // What is damaged here is left to the followers, as it is after a pause.
      vote.run();
    }
    replica.report();
  }

  private long oldLeaseMillis() {
    if (replica.isResumed()) {
      return replica.shard.host.engine().marked.oldLeaseMillis();
    }
    // The first incarnation has no earlier process, so no leases to wait out.
    boolean first = replica.incarnations.own() == 1 && replica.quorums().generation() == 0;
    return first ? 0 : ReceiptDigests.LEASE_CAP_MILLIS;
  }

  boolean hasMetPeerToResume() {
    boolean needsSound = replica.restsOnNotaries();
    return replica.isResumed()
        && followers.stream().anyMatch(needsSound ? Follower::wasSound : Follower::isConfirmed);
  }

  /** Beside a dead node, a vouch for the one that answers is all that it needs. */
  private boolean awaitsSoundPeer() {
    return replica.isResumed()
        && !hasMetPeerToResume()
        && followers.stream().anyMatch(Follower::isConfirmed);
  }

  private boolean oldLeasesHaveStopped() {
    return replica.slot() == NEWCOMER
        ? followers.stream().noneMatch(this::lacksCopyFrom)
        : followers.stream().allMatch(Follower::isConfirmed);
  }

  /** Whether it must read this peer's feed again, because that did not count yet. */
  boolean lacksCopyFrom(Follower follower) {
    if (replica.slot() != NEWCOMER || waitingOutLeases) {
      return replica.absentPeer.lacksCopy();
    }
    Vote copied = follower.copiedVote();
    for (Follower other : followers) {
      Vote second = other.copiedVote();
      if (copied != null && second != null && !other.equals(follower)) {
        return !replica.quorums().agree(copied, second);
      }
    }
    return copied == null;
  }

  private void onceProven(Runnable then) {
    boolean allowed = isVouchedFor() && replica.restoreRule.allowsVote();
    allowed &= replica.fencing.knowsPeersFences() && replica.absentPeer.allowsVote();
    outsiders = List.of();
    if (allowed && mayLackLeftovers()) {
      outsiders = replica.handoffReceiver.readAll();
      List<Integer> unheard = replica.quorums().generation() > 0 ? notices.askAll() : List.of();
      outsiders = outsiders.isEmpty() ? unheard : outsiders;
    }
    if (allowed && outsiders.isEmpty()) {
      then.run();
    } else {
      replica.report();
      replica.after(Follower.RETRY_MILLIS, () -> onceProven(then));
    }
  }

  /**
   * A partition in its first epoch has no former replicas. A newcomer votes after its peers. After
   * a restore or an accepted loss, what a lost peer had acked with this store may be on neither of
   * those left.
   */
  private boolean mayLackLeftovers() {
    List<Follower> peers = followers.stream().filter(one -> one.slot() != NEWCOMER).toList();
    return replica.isUnproven()
        && replica.quorums().epoch() > 1
        && (peers.stream().anyMatch(one -> one.copiedVote() == null)
            || (replica.quorums().generation() > 0 && (peers.isEmpty() || hasLostAPeer())));
  }

  private boolean hasLostAPeer() {
    return replica.slot() != NEWCOMER && replica.quorums().lostReplicas() > 0;
  }

  private boolean isVouchedFor() {
    return replica.shard.seats.map().version() >= replica.shard.host.events().votesFromVersion();
  }

  Phase phase() {
    if (replica.restoreRule.awaitsOperator()) {
      return Phase.UNCONFIRMED;
    }
    if (replica.absentPeer.awaitsOperator() || awaitsSoundPeer()) {
      return Phase.UNVOUCHED;
    }
    if (!replica.incarnations.isEstablished() || !isVouchedFor()) {
      return Phase.ANNOUNCING;
    }
    return waitsFor().isEmpty() ? Phase.SETTLING : Phase.COPYING;
  }

  List<Integer> waitsFor() {
    Stream<Integer> peers = followers.stream().filter(this::waitsFor).map(Follower::node);
    Stream<Integer> others =
        Stream.concat(outsiders.stream(), replica.cutoffs.redating.overdue().stream());
    return Stream.concat(peers, others).distinct().toList();
  }

  private boolean waitsFor(Follower follower) {
    return replica.incarnations.isEstablished()
        ? !follower.isCaughtUp() || lacksCopyFrom(follower)
        : replica.incarnations.awaits(follower.slot());
  }
}
