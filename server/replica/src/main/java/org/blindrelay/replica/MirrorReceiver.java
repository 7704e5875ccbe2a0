package org.blindrelay.replica;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Handover;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.ReplicaHeader;

/**
 * A node's end of a {@link MirrorDelivery}, for one link. Its replica pulls each space that is
 * offered, and believes the mirror no more than a member who relays others' work: every item is
 * checked, and is dated as it arrives, but for {@link HandedDates}. Thread-safe.
 */
public final class MirrorReceiver {
  /** A mirror may have a thin link, which all nodes pull over at once. */
  static final int PATIENCE_MILLIS = 60_000;

  /** Apart from the shard's own, so that a mirror can answer none of those. */
  private record Lane(Calls calls, PullQueue pulls) {}

  private final Shards shards;
  private final PublicKey cluster;
  private final PublicKey mirror;
  private final Consumer<Frame> send;
  private final Map<Shard, Lane> lanes = new ConcurrentHashMap<>();
  private volatile boolean isOver;

  public MirrorReceiver(Shards shards, PublicKey cluster, PublicKey mirror, Consumer<Frame> send) {
    this.shards = shards;
    this.cluster = cluster;
    this.mirror = mirror;
    this.send = send;
  }

  /** Only a cluster that the organization has moved to takes any space from a mirror. */
  public boolean isOpen() {
    Relocate latest = shards.revocations.list().relocations().latest();
    return latest != null && latest.to().cluster().equals(cluster);
  }

  /** Whether a frame from the mirror replies to a request of this node's. */
  public static boolean isReply(Frame frame) {
    return frame.hasListing()
        || frame.hasObjects()
        || frame.hasTreeNodes()
        || frame.hasCutoff()
        || frame.hasRefusal();
  }

  public void replied(Frame frame) {
    shards.withReplica(
        frame.getReplica().getPartition(),
        frame,
        unused -> {},
        (replica, unused) -> laneOf(replica.shard).calls.deliver(frame));
  }

  /** The reply says that the replica votes, and has fsynced all that the mirror has of a space. */
  public void offered(Frame offer, Consumer<Frame.Builder> reply) {
    try {
      Hash space = Wire.hash(offer.getHandover().getMirroredSpace());
      shards.withReplica(
          shards.partitionOf(space),
          offer,
          reply,
          (replica, durably) -> take(replica, space, durably));
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    }
  }

  public void close() {
    isOver = true;
  }

  private Lane laneOf(Shard shard) {
    return lanes.computeIfAbsent(
        shard,
        key ->
            new Lane(
                new Calls(), new PullQueue(shard.loop, shard.slowLane::isEmpty, PATIENCE_MILLIS)));
  }

  /** Any other takes only a space in which the recovery key has erased something. */
  private boolean mayTake(Replica replica, Hash space) {
    boolean isWanted =
        isOpen()
            || (!shards.revocations.list().relocations().hasLeft(cluster)
                && !replica.verifiedStore.access(space).erasures().isEmpty());
    return isWanted && replica.isVoting() && shards.revocations.isCurrent();
  }

  private void take(Replica replica, Hash space, Consumer<Frame.Builder> reply) {
    if (!mayTake(replica, space)) {
      throw new Refused(Refusal.Reason.NOT_READY, "it is catching up, or lacks the notice");
    }
    Consumer<Boolean> done =
        isTaken ->
            reply.accept(
                isTaken
                    ? Frame.newBuilder().setHandover(Handover.getDefaultInstance())
                    : Wire.refusal(Refusal.Reason.NOT_READY, "it could not get or keep it all"));
    pull(
        replica,
        space,
        Pull::start,
        complete -> {
          if (complete) {
            repair(
                replica,
                space,
                Hash.ZERO,
                isRepaired -> {
                  if (isRepaired && isOpen()) {
                    new HandedDates(replica, space, callsOf(replica), done).start();
                  } else {
                    done.accept(isRepaired);
                  }
                });
          } else {
            done.accept(false);
          }
        });
  }

  /** The cluster may have been founded while the mirror lacked something. */
  private void repair(Replica replica, Hash space, Hash after, Consumer<Boolean> done) {
    Store store = replica.verifiedStore.store();
    List<Store.Damage> page =
        store.damageAfter(new Store.Damage(space, after, false), Follower.MAX_REPAIRS).stream()
            .filter(one -> one.space().equals(space))
            .toList();
    if (page.isEmpty()) {
      done.accept(true);
      return;
    }
    pull(
        replica,
        space,
        pull -> pull.repair(page),
        complete -> {
          if (complete) {
            repair(replica, space, page.get(page.size() - 1).id(), done);
          } else {
            done.accept(false);
          }
        });
  }

  private Calls.Group callsOf(Replica replica) {
    ReplicaHeader header = ReplicaHeader.newBuilder().setPartition(replica.partition).build();
    return laneOf(replica.shard)
        .calls
        .group(request -> send.accept(request.setReplica(header).build()));
  }

  private void pull(Replica replica, Hash space, Consumer<Pull> start, Consumer<Boolean> done) {
    laneOf(replica.shard)
        .pulls
        .add(
            new PullQueue.Job(
                new MirrorIntake(
                    new ReplicaIntake(replica.verifiedStore, null), item -> new Batch()),
                new Pull.Target(space, mirror, null),
                callsOf(replica),
                start,
                answer -> mayTake(replica, space),
                () -> true,
                () -> isOver || !replica.isRunning(),
                () -> false,
                complete -> done.accept(complete && mayTake(replica, space))),
            false);
  }
}
