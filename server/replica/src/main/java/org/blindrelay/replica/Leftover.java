package org.blindrelay.replica;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Growth;
import org.blindrelay.wire.Handover;
import org.blindrelay.wire.ReplicaHeader;

/**
 * This node's copy of a partition that it has left, for one epoch. It gains only erasures, and may
 * be erased once all three replicas vote and have taken in all that it holds. After a plain move
 * they have it already. After a restore, or beside damage, it may be the only copy.
 *
 * <p>A replica may finish reading without having got everything. So the copy is kept until, in one
 * round of offers, two replicas say that they lack nothing that was ever stored here. A part that
 * the buckets have lost is excepted if they know its pack too.
 *
 * <p>One replica whose disk is full is excused, or full nodes could wait for each other's room.
 */
final class Leftover {
  private static final int OFFER_EVERY_MILLIS = 1000;
  private static final int ASK_FOR_ERASURES_MILLIS = 4000;
  private static final int COPIES_NEEDED = 2;

  private final Shard shard;
  private final int partition;
  private final Quorums quorums;
  private final long process;
  final VerifiedStore verifiedStore;
  private final FeedServer feed;
  private final LeftoverErasures erasures;

  /** The replicas that have yet to say that they have taken it. */
  private final Set<Integer> awaited;

  /** Those that have said in this round that they have all of it. */
  private final Set<Integer> covering = new HashSet<>();

  private final Set<Integer> full = new HashSet<>();
  private Runnable handedOver = () -> {};
  private BooleanSupplier wanted = () -> false;
  private boolean warned;
  private boolean stopped;

  Leftover(Shard shard, int partition, Quorums quorums, long process) {
    this.shard = shard;
    this.partition = partition;
    this.quorums = quorums;
    this.process = process;
    this.verifiedStore = shard.open(partition);
    this.feed = new FeedServer(verifiedStore.store(), shard.loop, process);
    this.erasures = new LeftoverErasures(verifiedStore);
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
    new ErasureSteps(verifiedStore, shard.loop, () -> !stopped).start();
    shard.loop.after(ASK_FOR_ERASURES_MILLIS, this::askForErasures);
    offer();
  }

  private void askForErasures() {
    if (!stopped) {
      Handover question = erasures.nextQuestion();
      if (question.getErasuresCount() > 0 && shard.disk.hasRoom()) {
        quorums.placement().replicas().forEach(node -> send(node, question));
      }
      shard.loop.after(ASK_FOR_ERASURES_MILLIS, this::askForErasures);
    }
  }

  private void send(int node, Handover message) {
    if (node != shard.host.config().self()) {
      Frame.Builder frame = Frame.newBuilder().setReplica(header()).setHandover(message);
      shard.disk.whenDurable(() -> shard.host.sendToPeer().accept(node, frame));
    }
  }

  private void offer() {
    if (!stopped) {
      endIfTaken();
    }
    if (!stopped) {
      for (int node : quorums.placement().replicas()) {
        if (awaited.contains(node)) {
          send(node, Handover.getDefaultInstance());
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
    } else if (frame.getHandover().getErasuresCount() > 0) {
      shard.refusing(() -> erasures.take(frame.getHandover()), refusal -> {});
    } else if (frame.hasHandover() && from.getProcess() == process) {
      int node = quorums.members().get(slot);
      if (frame.getHandover().getFull()) {
        full.add(node);
      } else {
        awaited.remove(node);
        if (covers(frame.getHandover())) {
          covering.add(node);
        } else {
          covering.remove(node);
        }
      }
      endIfTaken();
    }
  }

  private void endIfTaken() {
    if (awaited.size() > 1 || !full.containsAll(awaited) || wanted.getAsBoolean()) {
      return;
    }
    if (covering.size() >= COPIES_NEEDED) {
      shard.host.events().log("partition " + partition + " is handed over, and erased here");
      handedOver.run();
      return;
    }
    awaited.addAll(quorums.placement().replicas());
    covering.clear();
    if (!warned) {
      warned = true;
      String what =
          "partition " + partition + " is kept, since its replicas lack some of it and it may be";
      shard
          .host
          .events()
          .log(what + " the only copy; check the disk, the buckets and 'cluster status'");
    }
  }

  private boolean covers(Handover answer) {
    try {
      Set<Growth.Space> inSameBuckets =
          shard.cold != null && shard.cold.id().equals(answer.getColdTier())
              ? Set.copyOf(answer.getLackedInPacksList())
              : Set.of();
      return !answer.getLacking()
          || (answer.getLackedCount() > 0
              && answer.getLackedList().stream()
                  .noneMatch(one -> mayMend(one, inSameBuckets.contains(one))));
    } catch (FormatException e) {
      return false;
    }
  }

  private boolean mayMend(Growth.Space lacked, boolean packIsKnownThere) {
    Hash space = Wire.hash(lacked.getSpace());
    ColdParts cold = new ColdParts(verifiedStore.store(), space);
    return Wire.hashes(lacked.getIds()).stream()
        .anyMatch(id -> stored(space, id) && !(packIsKnownThere && cold.isLost(id)));
  }

  /**
   * Whether this copy once had the object, on its disk or in a pack, and has not only heard of it.
   */
  private boolean stored(Hash spaceId, Hash id) {
    Store store = verifiedStore.store();
    SpaceStore space = store.space(spaceId);
    long position = space.position(id);
    return position == 0
        ? space.partChildren(id) != null || new ColdParts(store, spaceId).packOf(id) != null
        : !space.isDamaged(id) || space.entry(position).bytes() > 0;
  }
}
