package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.wire.Incarnation;
import org.blindrelay.wire.ReplicaHeader;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may do without a silent peer. There are two grounds:
 *
 * <ul>
 *   <li>The other peer is {@linkplain Fencing in sync}. The replica copies from it, and votes once
 *       the map has registered its incarnation. That proves that the fence still stood, and tells
 *       anyone who learns that it was lifted.
 *   <li>The operator has vouched for this disk, so it holds all that it ever signed for.
 * </ul>
 *
 * <p>A replica keeps one set of peers, so each change of mind starts another.
 */
final class AbsentPeer {
  private static final long SILENCE_MILLIS = 3000;

  /** A replica whose node speaks may only be waiting its turn on the link. */
  private static final long STALLED_MILLIS = 30_000;

  /** Voters that have a majority take a few seconds. */
  private static final long REGISTRATION_MILLIS = 20_000;

  /**
   * Leave to start without the peer in one slot.
   *
   * @param fence under which the other peer is in sync, or zero if the operator has vouched
   */
  record Waiver(int slot, long fence) {}

  private record Heard(ReplicaHeader header, long atMillis) {}

  private final Replica replica;
  private final @Nullable Waiver waiver;
  private final long startedAt;
  private final Map<Integer, Heard> heard = new HashMap<>();
  private final Map<Integer, Long> nodeHeardAt = new HashMap<>();
  private boolean copiedInSync;
  private long copiedAt;
  private boolean awaitsOperator;

  AbsentPeer(Replica replica, @Nullable Waiver waiver) {
    this.replica = replica;
    this.waiver = waiver;
    this.startedAt = replica.shard.loop.nowMillis();
  }

  @Nullable Waiver waiver() {
    return waiver;
  }

  boolean isWaived(int slot) {
    return waiver != null && waiver.slot == slot;
  }

  List<Integer> neededPeers() {
    return replica.quorums().peersOf(replica.slot()).stream()
        .filter(one -> !isWaived(one))
        .toList();
  }

  void heard(ReplicaHeader peer) {
    if (isStarting()) {
      heard.put(peer.getSlot(), new Heard(peer, now()));
    }
  }

  private boolean isStarting() {
    return !replica.isVoting() && !replica.isResumed() && replica.slot() != NEWCOMER;
  }

  /** All that the peer held when it sent this is here. */
  void copied(ReplicaHeader peer) {
    if (waiver != null && !copiedInSync && peer.getInSync() && peer.getFence() == waiver.fence) {
      copiedInSync = replica.fencing.hasRevocationsOf(peer);
      copiedAt = now();
    }
  }

  /** Whether it must read the feed of the peer that is in sync once more. */
  boolean lacksCopy() {
    return waiver != null && waiver.fence != 0 && !copiedInSync;
  }

  /** What it asks the map to register, if anything. */
  PartitionReport.@Nullable Claim claim() {
    return waiver == null || !copiedInSync || allowsVote()
        ? null
        : new PartitionReport.Claim(waiver.fence, own().getNumber(), own().getProcess());
  }

  boolean allowsVote() {
    return waiver == null || waiver.fence == 0 || (copiedInSync && registered().equals(own()));
  }

  /** What makes the replica's store good makes the node's revocation list good too. */
  void recoverRevocations() {
    if (waiver != null && allowsVote()) {
      replica.shard.host.revocations().beSureSoon();
    }
  }

  private Incarnation own() {
    return replica.incarnations.known().get(replica.slot());
  }

  private Incarnation registered() {
    return replica.fencing.registered().get(replica.slot());
  }

  /** Looks again every so often, until the replica votes. */
  void watch() {
    if (!isStarting() || replica.incarnations.isSuperseded()) {
      return;
    }
    replica.startup().waitsFor().forEach(this::listenTo);
    if (replica.couldResumeNow()) {
      replica.shard.seats.startAfresh(replica.partition, null);
      return;
    }
    Waiver found = find();
    if (cannotBeRegistered() || (found != null && !found.equals(waiver))) {
      replica.shard.seats.startAfresh(replica.partition, found);
      return;
    }
    int absent = absentSlot();
    boolean votersAreLate = copiedInSync && now() - copiedAt > REGISTRATION_MILLIS;
    boolean stuck = absent >= 0 && (!isWaived(absent) || votersAreLate);
    if (awaitsOperator
        != (stuck && !replica.isUnproven() && replica.shard.host.events().takesVouch())) {
      awaitsOperator = !awaitsOperator;
      replica.report();
    }
    replica.after(Follower.RETRY_MILLIS, this::watch);
  }

  private void listenTo(int node) {
    long askedAt = now();
    PeerProbe peers = replica.shard.host.peers();
    peers.silenceOf(
        node,
        millis -> {
          if (millis < SILENCE_MILLIS) {
            replica.shard.loop.execute(() -> nodeHeardAt.put(node, askedAt - millis));
          }
        });
  }

  private boolean cannotBeRegistered() {
    return waiver != null
        && !allowsVote()
        && (replica.fencing.since() != waiver.fence
            || (registered().getNumber() >= own().getNumber()
                && replica.incarnations.isEstablished()));
  }

  /** Whether only the operator's word for this disk would let it vote before a peer is back. */
  boolean awaitsOperator() {
    return isStarting() && awaitsOperator;
  }

  private @Nullable Waiver find() {
    int absent = absentSlot();
    if (absent < 0) {
      return null;
    }
    if (!replica.isUnproven()
        && !replica.restoreRule.awaitsWordOf(third(absent))
        && replica.shard.host.events().isDiskVouchedFor()) {
      return new Waiver(absent, 0);
    }
    long fence = replica.fencing.since();
    ReplicaHeader source = requireNonNull(heard.get(third(absent))).header;
    return source.getInSync() && source.getFence() == fence ? new Waiver(absent, fence) : null;
  }

  /** The one replica that holds up the start while the other answers, or -1. */
  private int absentSlot() {
    for (int slot = 0; slot < NEWCOMER; slot++) {
      if (slot != replica.slot() && heard.containsKey(third(slot)) && holdsUp(slot)) {
        return slot;
      }
    }
    return -1;
  }

  /** The slots 0, 1 and 2 add up to 3. */
  private int third(int slot) {
    return 3 - replica.slot() - slot;
  }

  /** Whether the start waits for a peer that has been silent for a while. */
  private boolean holdsUp(int slot) {
    Heard last = heard.get(slot);
    int node = replica.quorums().members().get(slot);
    long heardAt = last == null ? startedAt : last.atMillis;
    boolean silent =
        (last == null && replica.fencing.isFenced(slot))
            || now() - Math.max(heardAt, nodeHeardAt.getOrDefault(node, heardAt)) >= SILENCE_MILLIS
            || now() - heardAt >= STALLED_MILLIS;
    return (isWaived(slot) && !allowsVote())
        || (silent && replica.startup().waitsFor().contains(node));
  }

  private long now() {
    return replica.shard.loop.nowMillis();
  }
}
