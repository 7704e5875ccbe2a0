package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReplicaHeader;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's replicas in line with the map. Each partition that it has on disk has a
 * replica, or a {@link Leftover}, or is being erased. Erasing, once begun, ends before the
 * partition is used again, also across a restart.
 */
final class ReplicaManager {
  private static final int KEEP_CALLED_OFF_MILLIS = 60_000;

  private final Shard shard;
  private final Set<Integer> partitions = new TreeSet<>();
  private final Map<Integer, Replica> replicas = new HashMap<>();
  private final Map<Integer, Leftover> leftovers = new TreeMap<>();
  private final Set<Integer> erasing = new HashSet<>();
  private final Map<Integer, Long> calledOffAt = new HashMap<>();
  private ClusterMap map;
  private long formerVersion;
  private long incarnationsMade;
  private boolean adopted;

  ReplicaManager(Shard shard, ClusterMap map) {
    this.shard = shard;
    this.map = map;
  }

  ClusterMap map() {
    return map;
  }

  boolean hasAdopted(long generation) {
    return adopted && map.generation() >= generation;
  }

  /** All that it has on disk. */
  Set<Integer> partitions() {
    return partitions;
  }

  /** Null if the partition is being erased. */
  @Nullable VerifiedStore verifiedStore(int partition) {
    Replica replica = replicas.get(partition);
    Leftover left = leftovers.get(partition);
    return replica != null ? replica.verifiedStore : left == null ? null : left.verifiedStore;
  }

  Collection<Replica> replicas() {
    return replicas.values();
  }

  @Nullable Replica replica(int partition) {
    return replicas.get(partition);
  }

  /** Takes a map that is durable, and the partitions that have become this shard's with it. */
  void adopt(ClusterMap newer, List<Integer> more) {
    formerVersion = map.version();
    map = newer;
    adopted = true;
    for (int partition : more) {
      if (partitions.add(partition) && Erasure.hasBegun(shard.disk, partition)) {
        erase(partition);
      }
    }
    new ArrayList<>(partitions).forEach(this::update);
    shard.pulls.dropAbandoned();
  }

  private boolean isMember(int partition) {
    int self = shard.host.config().self();
    return map.partitions().get(partition).members().contains(self) && !map.isGone(self);
  }

  private void update(int partition) {
    update(partition, null);
  }

  private void update(int partition, AbsentPeer.@Nullable Waiver waiver) {
    Quorums quorums = new Quorums(map, partition);
    boolean member = isMember(partition);
    Replica old = replicas.get(partition);
    if (old != null) {
      if (member
          && (old.quorums().epoch() == quorums.epoch() || old.carryOn(quorums, formerVersion))) {
        old.adoptFences();
        return;
      }
      old.stop();
      replicas.remove(partition);
      if (!member && old.slot() == Quorums.NEWCOMER) {
        calledOffAt.put(partition, shard.loop.nowMillis());
      }
    }
    Leftover left = leftovers.get(partition);
    if (left != null && left.epoch() != quorums.epoch()) {
      leftovers.remove(partition);
      left.stop();
    }
    if (!member && !erasing.contains(partition) && !leftovers.containsKey(partition)) {
      Leftover copy = new Leftover(shard, partition, quorums, newProcess(partition));
      leftovers.put(partition, copy);
      copy.offer(() -> mayComeAgain(partition), () -> erase(partition));
    }
    if (member && !erasing.contains(partition)) {
      Replica replica = new Replica(shard, partition, quorums, newProcess(partition), waiver);
      replicas.put(partition, replica);
      replica.start();
    } else {
      Phase phase = member ? Phase.ANNOUNCING : Phase.LEAVING;
      shard.report(new PartitionReport(partition, quorums.epoch(), phase, List.of()));
    }
  }

  /** A move that was called off is soon tried again, and then goes on from what was copied. */
  private boolean mayComeAgain(int partition) {
    Long since = calledOffAt.get(partition);
    return since != null
        && shard.loop.nowMillis() - since < KEEP_CALLED_OFF_MILLIS
        && map.nodes().get(shard.host.config().self()).state() == ClusterMap.State.ACTIVE;
  }

  private long newProcess(int partition) {
    return shard.host.process() + (incarnationsMade++ << Short.SIZE) + partition;
  }

  /** Replaces a replica with a new one. */
  void startAfresh(int partition, AbsentPeer.@Nullable Waiver waiver) {
    requireNonNull(replicas.remove(partition)).stop();
    update(partition, waiver);
    shard.pulls.dropAbandoned();
  }

  /** Takes a frame from a replica of a partition of which this node is no member. */
  void fromReplica(Frame frame, Consumer<Frame.Builder> reply) {
    ReplicaHeader header = frame.getReplica();
    int partition = header.getPartition();
    int self = shard.host.config().self();
    if (header.getOutsider() != self || partition < 0 || partition >= map.partitions().size()) {
      return;
    }

    ClusterMap.Partition placement = map.partitions().get(partition);
    Leftover left = leftovers.get(partition);
    if (header.getEpoch() != placement.epoch() || placement.members().contains(self)) {
      reply.accept(Refused.wrongEpoch().frame());
    } else if (left != null) {
      left.fromReplica(frame, reply);
    } else if (frame.hasFollow() && !Erasure.isIntact(shard.host.engine(), partition)) {
      // The disk is asked, since another shard may be about to take the partition up.
      ReplicaHeader.Builder own = Leftover.header(partition, placement.epoch(), self);
      reply.accept(Frame.newBuilder().setReplica(own).setFeed(Feed.getDefaultInstance()));
    }
  }

  private void erase(int partition) {
    Leftover left = leftovers.remove(partition);
    if (left != null) {
      left.stop();
    }
    if (erasing.add(partition)) {
      new Erasure(shard.disk, shard.loop, partition, () -> erased(partition)).start();
    }
  }

  private void erased(int partition) {
    erasing.remove(partition);
    if (isMember(partition)) {
      update(partition);
    } else {
      partitions.remove(partition);
      shard.disk.whenDurable(() -> shard.host.standing().forget(partition));
    }
  }
}
