package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RightsCache;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.cold.ColdGet;
import org.blindrelay.replica.cold.ColdTier;
import org.blindrelay.replica.notary.NotedEngine;
import org.blindrelay.replica.scrub.Scrub;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.replica.scrub.Scrubber;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.StoreMemory;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** One loop, and the replicas that run on it. They share its fsyncs, leases and background work. */
final class Shard {
  private static final int BUSY_RETRY_MILLIS = 500;

  /** Peers announce at least every 4 s, and every 2 s while devices write. */
  private static final int OUT_OF_TOUCH_MILLIS = 5000;

  /** With eight shards, at most an eighth of the heap, and of what the JVM allows outside it. */
  private static final long LOG_TAIL_BYTES =
      Math.min(24L << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final int SPACES_FRACTION = 4;

  /**
   * What all of a node's shards share.
   *
   * @param process a random name for this run of the node
   * @param shardBytes a shard's share of the buffers. Its cache of rights gets as much, and so do
   *     the replies that wait for its disk.
   */
  record Host(
      NodeConfig config,
      long process,
      long shardBytes,
      NotedEngine engine,
      NodeEvents events,
      BiConsumer<Integer, Frame.Builder> sendToPeer,
      BooleanSupplier pullsAreHeld,
      PeerProbe peers,
      Standing standing,
      Verifier verifier,
      KnownRevocations revocations,
      GrantSurvey grants) {}

  final Host host;
  final Loop loop;
  final GroupCommit disk;
  final StoreMemory memory;
  final RightsCache rights;
  final Leases leases;
  final ReceiptContexts contexts;
  final Watchers watchers;
  final Reservations reservations;
  final PopularParts popularParts;
  final PartialUploads partialUploads = new PartialUploads();
  final Calls calls = new Calls();
  final PullQueue pulls;
  final SlowLane slowLane;
  final ReplicaManager seats;
  final Lanes lanes;
  private long deviceRequests;
  private long outOfTouchAt = Long.MAX_VALUE;

  /** Set before any replica is made, if at all. */
  @Nullable ColdTier cold;

  final LongSupplier unixSeconds;

  Shard(Host host, Loop loop, Engine engine, DiskSyncer syncer, LongSupplier unixSeconds) {
    this.unixSeconds = unixSeconds;
    this.host = host;
    this.loop = loop;
    this.disk = new GroupCommit(engine, syncer, host.engine.trust, loop, host.shardBytes);
    this.memory = new StoreMemory(LOG_TAIL_BYTES, host.shardBytes / SPACES_FRACTION);
    this.rights = new RightsCache(host.shardBytes);
    this.leases = new Leases(loop, host.events);
    this.contexts = new ReceiptContexts(host.revocations);
    this.watchers =
        new Watchers(
            loop, disk, new StandbyPushes(loop, host.peers), host.config.popularity().watchers());
    this.reservations = new Reservations(loop);
    this.popularParts = new PopularParts(loop, host.config.popularity().sends());
    this.slowLane = new SlowLane(loop);
    this.pulls = new PullQueue(loop, () -> slowLane.isEmpty() && !host.pullsAreHeld.getAsBoolean());
    this.seats = new ReplicaManager(this, host.config.map());
    this.lanes = new Lanes(loop, disk, host.config.bufferBytes());
  }

  /** Opens a partition's store, with the caches that all of this shard's stores share. */
  VerifiedStore open(int partition) {
    return new VerifiedStore(
        new Store(disk, partition, memory), host.config.organization(), host.verifier, rights);
  }

  /** Publishes a report once what it claims is durable. */
  void report(PartitionReport report) {
    disk.whenDurable(() -> host.standing.put(report));
  }

  /** A long silence of all peers means that this node was frozen or cut off, and missed writes. */
  void heardFromPeer() {
    long now = loop.nowMillis();
    if (now > outOfTouchAt) {
      seats.replicas().forEach(Replica::catchUpAgain);
      host.standing.cameBack();
    }
    outOfTouchAt = now + OUT_OF_TOUCH_MILLIS;
  }

  /** Starts to scrub the replicas that vote. Call it from the loop. */
  void scrub(ScrubPolicy policy) {
    Supplier<List<Scrub>> scrubs =
        () -> seats.replicas().stream().filter(Replica::isVoting).map(each -> each.scrub).toList();
    new Scrubber(loop, policy, scrubs, () -> deviceRequests).start();
  }

  /** Queues a frame for one of this shard's partitions. May be called from any thread. */
  void offer(Frame frame, Consumer<Frame.Builder> reply) {
    if (host.engine.trust.isStalled()) {
      if (!frame.hasReplica()) {
        refuseStalled(reply);
      }
    } else if (!lanes.offer(frame, () -> sort(frame, reply)) && !frame.hasReplica()) {
      refuseBusy(reply);
    }
  }

  /** The same for its share of a Read. */
  void offer(Frame read, List<Ask> asks, DeviceReplies reply, JointAnswer answer) {
    if (host.engine.trust.isStalled()) {
      refuseStalled(reply);
      answer.add(List.of());
    } else if (!lanes.offer(read, () -> read(read, asks, reply, answer))) {
      refuseBusy(reply);
      answer.add(List.of());
    }
  }

  /** The same for a mirror's request, which gives way to devices as all copying does. */
  void offerFromMirror(
      int partition,
      Frame frame,
      Consumer<Frame.Builder> unsyncedReply,
      BiConsumer<Replica, Consumer<Frame.Builder>> work) {
    Consumer<Frame.Builder> reply = onceDurable(unsyncedReply);
    Runnable serve =
        () -> {
          Replica replica = seats.replica(partition);
          if (replica == null) {
            throw Refused.wrongEpoch();
          }
          work.accept(replica, reply);
        };
    if (host.engine.trust.isStalled()) {
      refuseStalled(unsyncedReply);
    } else if (!lanes.offer(
        frame, () -> slowLane.add(frame.getSerializedSize(), () -> refusing(serve, reply)))) {
      refuseBusy(unsyncedReply);
    }
  }

  private Consumer<Frame.Builder> onceDurable(Consumer<Frame.Builder> reply) {
    return message ->
        disk.whenDurable(message.getObjects().getSerializedSize(), () -> reply.accept(message));
  }

  private static void refuseStalled(Consumer<Frame.Builder> reply) {
    reply.accept(Wire.refusal(Refusal.Reason.NOT_READY, "the replica waits for its notaries"));
  }

  private static void refuseBusy(Consumer<Frame.Builder> reply) {
    reply.accept(Wire.busy("the server is overloaded", BUSY_RETRY_MILLIS));
  }

  private void read(Frame frame, List<Ask> asks, DeviceReplies reply, JointAnswer answer) {
    noteDeviceRequest(frame);
    refusing(
        () ->
            new Reads(this, standingDevice(frame), frame, answer.idsPerShard, reply)
                .answer(asks, answer::add),
        refusal -> {
          reply.accept(refusal);
          answer.add(List.of());
        });
  }

  /** A storm can hold announcements up for seconds, so other gateways' requests count as well. */
  private void noteDeviceRequest(Frame frame) {
    deviceRequests++;
    if (!frame.getDevice().isEmpty() && frame.getNode() != host.config.self()) {
      heardFromPeer();
    }
  }

  private PublicKey standingDevice(Frame frame) {
    PublicKey device = PublicKey.fromBytes(frame.getDevice().toByteArray());
    if (host.revocations.list().relocations().hasLeft(host.config.map().cluster())) {
      throw new Refused(Refusal.Reason.NOT_READY, "the organization has left this cluster");
    } else if (host.revocations.list().isRevoked(device)) {
      // Its gateway has yet to hear, or the request was already on its way.
      throw new Refused(Refusal.Reason.UNAUTHENTICATED, "the device was revoked");
    }
    return device;
  }

  private void sort(Frame frame, Consumer<Frame.Builder> reply) {
    if (isCopying(frame)) {
      slowLane.add(frame.getSerializedSize(), () -> handle(frame, reply));
    } else {
      handle(frame, reply);
    }
  }

  /** Whether a frame is part of a pull by a replica that may have much to copy. */
  private boolean isCopying(Frame frame) {
    if (!frame.hasReplica() || frame.hasFollow() || frame.hasFeed()) {
      return false;
    } else if (frame.getReplica().getBackground()) {
      return true;
    }
    Replica replica = seats.replica(frame.getReplica().getPartition());
    return Responder.serves(frame)
        ? !Replica.isSound(frame.getReplica())
        : replica != null && !replica.isVoting() && !replica.isResumed();
  }

  private void handle(Frame frame, Consumer<Frame.Builder> unsyncedReply) {
    Consumer<Frame.Builder> reply = onceDurable(unsyncedReply);
    Replica replica = frame.hasReplica() ? seats.replica(frame.getReplica().getPartition()) : null;
    if (frame.hasNotices()) {
      calls.deliver(frame);
    } else if (frame.hasBucketReply()) {
      refusing(() -> calls.deliver(frame), refusal -> {});
    } else if (replica != null) {
      replica.fromPeer(frame, reply);
    } else if (frame.getReplica().hasOutsider()) {
      seats.fromReplica(frame, reply);
    } else if (frame.hasReplica()) {
      reply.accept(Refused.wrongEpoch().frame());
    } else {
      noteDeviceRequest(frame);
      refusing(() -> serve(frame, reply), reply);
    }
  }

  private void serve(Frame frame, Consumer<Frame.Builder> reply) {
    if (frame.getRelease().getUnwatch()) {
      watchers.unwatch(frame);
    } else if (frame.hasRelease()) {
      leases.release(frame.getRelease().getNonce());
    } else if (frame.hasInspect()) {
      Hash space = spaceOf(frame);
      List<Hash> missing = new ArrayList<>(Wire.hashes(frame.getInspect().getItems()));
      missing.removeIf(replica(space).verifiedStore.store().space(space)::holds);
      NodeStatus.Builder status = NodeStatus.newBuilder().setMissingItems(Wire.bytes(missing));
      disk.whenDurable(() -> reply.accept(Frame.newBuilder().setNodeStatus(status)));
    } else {
      PublicKey device = standingDevice(frame);
      if (Cutoffs.isAsked(frame)) {
        reply.accept(replica(spaceOf(frame)).cutoffs.answer(device, frame.getLocate()));
      } else if (frame.hasPut() && !host.revocations.isCurrent()) {
        // It would take a late item for an early one.
        throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
      } else if (frame.hasPut()) {
        Hash space = spaceOf(frame);
        disk.uploadTo(space, new Writes(replica(space), device, frame.getPut(), reply)::accept);
      } else if (frame.hasLocate() && !replica(spaceOf(frame)).isVoting()) {
        // A reader takes any two lists to name all that was acked.
        throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
      } else {
        // Nothing is vouched for here, so a replica that is catching up may serve it too.
        respond(replica(spaceOf(frame)).verifiedStore, device, frame, reply);
      }
    }
  }

  /** Serves a replica's pull from this node's copy of its partition. */
  void serveReplica(
      VerifiedStore verifiedStore, int partition, Frame frame, Consumer<Frame.Builder> reply) {
    refusing(
        () -> {
          if (host.config.map().partitionNumber(Responder.spaceOf(frame)) == partition) {
            respond(verifiedStore, null, frame, reply);
          }
        },
        reply);
  }

  /** A Get of cold parts waits a little for them, and the shard works on meanwhile. */
  private void respond(
      VerifiedStore verifiedStore,
      @Nullable PublicKey reader,
      Frame frame,
      Consumer<Frame.Builder> reply) {
    Responder responder = new Responder(verifiedStore, reader, popularParts.cacheFor(frame));
    Hash space = Responder.spaceOf(frame);
    if (!frame.hasGet() || !verifiedStore.store().hasColdParts() || !responder.mayRead(space)) {
      responder.serve(frame, reply);
      return;
    }
    ColdGet parts = new ColdGet(verifiedStore.store(), frame.getGet(), reader == null, cold);
    Runnable serve =
        () -> {
          int partition = host.config.map().partitionNumber(space);
          if (!verifiedStore.equals(seats.verifiedStore(partition))) {
            throw Refused.wrongEpoch();
          }
          responder.serve(frame, parts, reply);
        };
    parts.whenReady(loop, () -> refusing(serve, reply));
  }

  /**
   * Serves a request. Whatever was wrong with it goes back to its sender, and harms nobody else.
   */
  void refusing(Runnable serve, Consumer<Frame.Builder> reply) {
    try {
      serve.run();
    } catch (Refused e) {
      reply.accept(e.frame());
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    } catch (StoreException e) {
      throw e;
    } catch (RuntimeException e) {
      host.events.log("a request failed: " + e + " at " + List.of(e.getStackTrace()));
      seats.replicas().forEach(replica -> replica.verifiedStore.reload());
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, "the server could not handle a request"));
    }
  }

  Replica replica(Hash space) {
    Replica replica = seats.replica(host.config.map().partitionNumber(space));
    if (replica == null) {
      throw Refused.wrongEpoch();
    }
    return replica;
  }

  static Hash spaceOf(Frame frame) {
    if (frame.hasPut()) {
      return Wire.hash(frame.getPut().getSpace());
    }
    return frame.hasInspect() ? Wire.hash(frame.getInspect().getSpace()) : Responder.spaceOf(frame);
  }
}
