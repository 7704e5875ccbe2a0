package org.blindrelay.replica;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Handover;
import org.blindrelay.wire.ReplicaHeader;

/**
 * This node's copy of a partition that it has left, for one epoch. It gains nothing, and may be
 * erased once all three replicas vote and have taken in all that it holds. After a plain move they
 * have it already. After a restore, or beside damage, it may be the only copy.
 *
 * <p>What it fails to read, it may read later. So it keeps such a copy until a replica lacks
 * nothing.
 *
 * <p>One replica whose disk is full is excused, or full nodes could wait for each other's room.
 */
final class Leftover {
  private static final int OFFER_EVERY_MILLIS = 1000;

  private final Shard shard;
  private final int partition;
  private final Quorums quorums;
  private final long process;
  final VerifiedStore verifiedStore;
  private final FeedServer feed;

  /** The replicas that have yet to say that they have taken it. */
  private final Set<Integer> awaited;

  private final Set<Integer> full = new HashSet<>();
  private Runnable handedOver = () -> {};
  private BooleanSupplier wanted = () -> false;
  private boolean anyWhole;
  private boolean warned;
  private boolean stopped;

  Leftover(Shard shard, int partition, Quorums quorums, long process) {
    this.shard = shard;
    this.partition = partition;
    this.quorums = quorums;
    this.process = process;
    Store store = new Store(shard.disk, partition, shard.tails);
    this.verifiedStore =
        new VerifiedStore(store, shard.host.config().organization(), shard.host.verifier());
    this.feed = new FeedServer(store, shard.loop, process);
    this.awaited = new HashSet<>(quorums.placement().replicas());
  }

  static ReplicaHeader.Builder header(int partition, long epoch, int self) {
    return ReplicaHeader.newBuilder().setPartition(partition).setEpoch(epoch).setOutsider(self);
  }

  private ReplicaHeader.Builder header() {
    return header(partition, epoch(), shard.host.config().self()).setProcess(process);
  }

  long epoch() {
    return quorums.epoch();
  }

  /** Offers the copy until every replica has taken it, and says so once it is no longer wanted. */
  void offer(BooleanSupplier stillWanted, Runnable done) {
    wanted = stillWanted;
    handedOver = done;
    offer();
  }

  private void offer() {
    if (!stopped) {
      endIfTaken();
    }
    if (!stopped) {
      for (int node : quorums.placement().replicas()) {
        if (awaited.contains(node) && node != shard.host.config().self()) {
          Frame.Builder offer =
              Frame.newBuilder().setReplica(header()).setHandover(Handover.getDefaultInstance());
          shard.disk.whenDurable(() -> shard.host.sendToPeer().accept(node, offer));
        }
      }
      shard.loop.after(OFFER_EVERY_MILLIS, this::offer);
    }
  }

  void stop() {
    stopped = true;
    feed.stop();
  }

  /** Takes a replica's request, or its reply to an offer. */
  void fromReplica(Frame frame, Consumer<Frame.Builder> unstampedReply) {
    ReplicaHeader from = frame.getReplica();
    Consumer<Frame.Builder> reply =
        message ->
            unstampedReply.accept(message.setReplica(header().setBackground(from.getBackground())));
    int slot = from.getSlot();
    if (slot < 0 || slot >= quorums.members().size()) {
      return;
    }
    if (frame.hasFollow()) {
      feed.follow(slot, frame.getFollow(), reply);
    } else if (Responder.serves(frame)) {
      shard.serveReplica(verifiedStore, partition, frame, reply);
    } else if (frame.hasHandover() && from.getProcess() == process) {
      int node = quorums.members().get(slot);
      if (frame.getHandover().getFull()) {
        full.add(node);
      } else {
        awaited.remove(node);
        anyWhole |= !frame.getHandover().getLacking();
      }
      endIfTaken();
    }
  }

  private void endIfTaken() {
    if (awaited.size() > 1 || !full.containsAll(awaited) || wanted.getAsBoolean()) {
      return;
    }
    if (anyWhole || !hasUnreadable()) {
      handedOver.run();
      return;
    }
    awaited.addAll(quorums.placement().replicas());
    if (!warned) {
      warned = true;
      String what = "partition " + partition + " is kept, since it cannot all be read and may be";
      shard.host.events().log(what + " the only copy; mend the disk, or see 'cluster status'");
    }
  }

  /** Whether something is marked damaged that was once stored here, and not only heard of. */
  private boolean hasUnreadable() {
    Store store = verifiedStore.store();
    for (Store.Damage damage : store.damage(Integer.MAX_VALUE)) {
      SpaceStore space = store.space(damage.space());
      long position = space.position(damage.id());
      if (position == 0
          ? space.partChildren(damage.id()) != null
          : space.entry(position).bytes() > 0) {
        return true;
      }
    }
    return false;
  }
}
