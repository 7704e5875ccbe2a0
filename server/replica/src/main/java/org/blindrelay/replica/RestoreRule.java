package org.blindrelay.replica;

import static java.util.Objects.requireNonNullElse;
import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.store.Batch;
import org.blindrelay.wire.ReplicaHeader;
import org.blindrelay.wire.ReplicaHeader.History;

/**
 * Decides whether a starting replica needs the operator's confirmation before it votes.
 *
 * <p>An acked item is on two replicas of three. So one that is restored, known to be old or empty
 * gets it back from its peers, but two may have lost it for good, and neither may vote unasked.
 * Only a new partition begins with several empty stores, and only the operator can say that it is
 * new.
 *
 * <p>A store that was not proved counts as intact only once the peers have said that they noted
 * nothing later of it.
 *
 * <p>If one replica's machine saw it leave, all three wait, whatever their stores are. The epoch is
 * over, and the other two would be a quorum once they had caught up from that one.
 */
final class RestoreRule {
  private static final String HISTORY = "history";

  private final Replica replica;
  private final NodeEvents events;
  private final List<Integer> peers;

  /** By slot, what each peer last said of its store. */
  private final Map<Integer, History> heard = new HashMap<>();

  /** What it said when all that it held was here. A copy of an intact store stays good. */
  private final Map<Integer, History> copied = new HashMap<>();

  /** The slots whose release answers no question about a store. */
  private final Set<Integer> takeNoNotes = new HashSet<>();

  private History stored;
  private boolean peerHasLeft;

  RestoreRule(Replica replica, boolean fromBackup, boolean empty) {
    this.replica = replica;
    this.events = replica.shard.host.events();
    // A newcomer copies from two replicas that vote, and no ack rests on it.
    this.peers =
        replica.absentPeer.neededPeers().stream()
            .filter(peer -> peer != NEWCOMER && replica.slot() != NEWCOMER)
            .toList();
    byte[] noted = replica.verifiedStore.store().meta(HISTORY);
    if (fromBackup || empty) {
      stored = fromBackup ? History.RESTORED : History.NEW;
    } else {
      stored =
          noted == null
              ? History.INTACT
              : requireNonNullElse(History.forNumber(noted[0]), History.RESTORED);
    }
  }

  /** What this replica tells its peers. */
  History own() {
    if (replica.isVoting()
        || replica.isResumed()
        || replica.quorums().generation() >= events.confirmedGeneration()) {
      return History.INTACT;
    }
    if (stored == History.NEW
        ? events.isEmptinessUnexplained() || replica.quorums().epoch() > 1
        : events.hasGoneBack()) {
      return History.RESTORED;
    }
    return stored == History.INTACT && peers.stream().anyMatch(this::awaitsWordOf)
        ? History.UNASKED
        : stored;
  }

  boolean awaitsWordOf(int slot) {
    return !takeNoNotes.contains(slot)
        && replica.shard.host.engine().trust.awaitsWordOf(replica.quorums().members().get(slot));
  }

  boolean hasLeft() {
    return replica.quorums().generation() < events.leftAt();
  }

  /** Adds what the next process on this store must know. */
  Batch note(Batch batch) {
    History kept = isBlank(own()) ? stored : History.INTACT;
    return replica
        .verifiedStore
        .store()
        .putMeta(batch, HISTORY, new byte[] {(byte) kept.getNumber()});
  }

  /** A peer knows of a process in this slot that this store does not. */
  void hadPredecessor() {
    if (stored == History.NEW && isBlank(own())) {
      stored = History.RESTORED;
      replica.shard.disk.write(note(new Batch()));
    }
  }

  void heard(ReplicaHeader peer) {
    heard.put(peer.getSlot(), peer.getHistory());
    if (!peer.getTakesNotes()) {
      takeNoNotes.add(peer.getSlot());
    }
    peerHasLeft |= peer.getHasLeft();
  }

  /** All that the peer held when it sent this is here. */
  void copied(ReplicaHeader peer) {
    copied.merge(
        peer.getSlot(), peer.getHistory(), (old, now) -> old == History.INTACT ? old : now);
  }

  /** Call it once every peer has been copied. */
  boolean allowsVote() {
    History own = own();
    List<History> others =
        peers.stream().map(peer -> copied.getOrDefault(peer, History.RESTORED)).toList();
    return own != History.UNASKED
        && !(isBlank(own) && others.contains(History.UNASKED))
        && !needsOperator(own, others);
  }

  /** Whether it is already plain that copying will not be enough. */
  boolean awaitsOperator() {
    return needsOperator(own(), peers.stream().map(this::expectedOf).toList());
  }

  private History expectedOf(int peer) {
    return copied.get(peer) == History.INTACT
        ? History.INTACT
        : heard.getOrDefault(peer, History.INTACT);
  }

  private boolean needsOperator(History own, List<History> peers) {
    return hasLeft() || peerHasLeft || mayLackAcks(own, peers);
  }

  private static boolean mayLackAcks(History own, List<History> peers) {
    return switch (own) {
      case RESTORED -> peers.stream().anyMatch(RestoreRule::isBlank);
      case NEW -> peers.contains(History.RESTORED);
      case INTACT, IDLE, UNASKED, UNRECOGNIZED -> false;
    };
  }

  private static boolean isBlank(History store) {
    return store == History.NEW || store == History.RESTORED;
  }
}
