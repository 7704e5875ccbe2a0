package org.blindrelay.replica;

import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Fences;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Incarnation;
import org.blindrelay.wire.ReplicaHeader;

/**
 * What the map's fence means to one replica.
 *
 * <p>While it knows of a fence, it signs nothing that agrees with the fenced replica. Once the
 * third does likewise and all that it holds is here, this one is <em>in sync</em>: every item or
 * revocation that is acked, or will be before the fence is lifted, is on this disk, and no such
 * item is dated later here than it was acked.
 */
final class Fencing {
  private static final String IN_SYNC = "in-sync";
  private static final int NOBODY = -1;

  /** Ends the note. One from 0.4.0 lacks it, and the dates. */
  private static final int WITH_DATES = 1;

  private final Replica replica;
  private final Store store;
  private long mapVersion;
  private long since;
  private int fencedSlot = NOBODY;
  private List<Incarnation> registered = List.of();
  private long inSyncUnder;
  private long latestHeardOf;
  private long copiedUnder;

  Fencing(Replica replica) {
    this.replica = replica;
    this.store = replica.verifiedStore.store();
  }

  /** Only a resumed process can be sure of what its predecessor held. */
  void start() {
    byte[] noted = store.meta(IN_SYNC);
    if (noted != null && replica.isResumed()) {
      Decoder note = new Decoder(noted);
      long fence = note.varint();
      inSyncUnder = note.remaining() > 0 ? fence : 0;
      copiedUnder = inSyncUnder;
    } else if (noted != null) {
      replica.shard.disk.write(store.deleteMeta(new Batch(), IN_SYNC));
    }
  }

  /** Takes the shard's map, and returns whether it has another fence. */
  boolean adopt() {
    Fences fences = replica.shard.seats.map().fences();
    Fences.Fence fence = fences.of(replica.partition);
    List<Integer> members = replica.quorums().members();
    long before = since;
    mapVersion = replica.shard.seats.map().version();
    since = fence == null ? 0 : fence.since();
    fencedSlot = fence == null ? NOBODY : members.indexOf(fence.node());
    registered =
        new ArrayList<>(Collections.nCopies(members.size(), Incarnation.getDefaultInstance()));
    for (Fences.Registration one : fences.registeredIn(replica.partition)) {
      registered.set(
          members.indexOf(one.node()), Incarnations.incarnation(one.incarnation(), one.process()));
    }
    return since != before;
  }

  /** By slot. They must be merged before anything is signed under this map. */
  List<Incarnation> registered() {
    return registered;
  }

  /** The version of the map that set the fence, or zero if there is none. */
  long since() {
    return since;
  }

  boolean isFenced(int slot) {
    return slot == fencedSlot;
  }

  /** No process has the number zero, so a vote with these agrees with none of the fenced slot's. */
  List<Long> withoutFenced(List<Long> incarnations) {
    if (fencedSlot != NOBODY) {
      incarnations.set(fencedSlot, 0L);
    }
    return incarnations;
  }

  /** If an object is damaged here, the fenced replica may have the only sound copy. */
  boolean isInSync() {
    return replica.isVoting() && holdsAll();
  }

  /**
   * Whether it is in sync, or will be as soon as any peer answers, even one with an empty store.
   */
  boolean canBeSource() {
    return (replica.isVoting() || (replica.isResumed() && !replica.restsOnNotaries()))
        && holdsAll();
  }

  private boolean holdsAll() {
    return since != 0 && inSyncUnder == since && !replica.isLacking();
  }

  /** Whether it must read this peer's feed to its end once more to be in sync. */
  boolean lacksCopyFrom(int slot) {
    return since != 0
        && copiedUnder != since
        && replica.isVoting()
        && Math.max(slot, replica.slot()) < NEWCOMER
        && !isFenced(slot)
        && !isFenced(replica.slot());
  }

  /** All that the peer held when it sent this is here. */
  void copied(ReplicaHeader peer) {
    int slot = peer.getSlot();
    // A successor of that process may have started before this replica knew of the fence.
    boolean latest =
        peer.getIncarnations(slot).getNumber()
            == replica.incarnations.known().get(slot).getNumber();
    if (lacksCopyFrom(slot)
        && peer.getVoting()
        && latest
        && peer.getFence() == since
        && hasRevocationsOf(peer)) {
      copiedUnder = since;
      replica.cutoffs.redating.levelWith(replica.quorums().members().get(slot), this::beInSync);
    }
  }

  /** It says so only once a resumed process would too. */
  private void beInSync() {
    long fence = since;
    byte[] note = new Encoder().varint(fence).u8(WITH_DATES).toBytes();
    replica.shard.disk.write(store.putMeta(new Batch(), IN_SYNC, note));
    replica.whenDurable(
        () -> {
          inSyncUnder = fence;
          replica.report();
        });
  }

  /** The last fence under which it got in sync, or zero. */
  long inSyncUnder() {
    return inSyncUnder;
  }

  boolean hasRevocationsOf(ReplicaHeader peer) {
    return peer.getRevocations() == replica.shard.host.revocations().shortHash();
  }

  void heard(ReplicaHeader peer) {
    latestHeardOf = Math.max(latestHeardOf, peer.getFence());
  }

  /** A peer may count on a fence that a predecessor knew of, and that this disk has forgotten. */
  boolean knowsPeersFences() {
    return mapVersion >= latestHeardOf;
  }
}
