package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.replica.PartitionReport.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's replicas in line with the map. Each partition that it has on disk has a
 * replica, or is left over and kept, or is being erased. Erasing, once begun, ends before the
 * partition is used again, also across a restart.
 */
final class Seats {
  private final Shard shard;
  private final Set<Integer> partitions = new TreeSet<>();
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Set<Integer> erasing = new HashSet<>();
  private ClusterMap map;
  private long incarnationsMade;

  Seats(Shard shard, ClusterMap map) {
    this.shard = shard;
    this.map = map;
  }

  long mapVersion() {
    return map.version();
  }

  Collection<Replica> replicas() {
    return replicas.values();
  }

  @Nullable Replica replica(int partition) {
    return replicas.get(partition);
  }

  /** Takes a map that is durable, and the partitions that have become this shard's with it. */
  void adopt(ClusterMap newer, List<Integer> more) {
    map = newer;
    for (int partition : more) {
      if (partitions.add(partition) && Erasure.hasBegun(shard.disk, partition)) {
        erase(partition);
      }
    }
    new ArrayList<>(partitions).forEach(this::update);
    shard.pulls.dropAbandoned();
  }

  private void update(int partition) {
    Quorums quorums = new Quorums(map, partition);
    int self = shard.host.config().self();
    boolean member = quorums.members().contains(self) && !map.isGone(self);
    Replica old = replicas.get(partition);
    if (old != null) {
      if (member && (old.quorums().epoch() == quorums.epoch() || old.carryOn(quorums))) {
        return;
      }
      old.stop();
      replicas.remove(partition);
    }
    if (member && !erasing.contains(partition)) {
      long process = shard.host.process() + (incarnationsMade++ << Short.SIZE) + partition;
      Replica replica = new Replica(shard, partition, quorums, process);
      replicas.put(partition, replica);
      replica.start();
    } else {
      Phase phase = member ? Phase.ANNOUNCING : Phase.LEAVING;
      shard.report(new PartitionReport(partition, quorums.epoch(), phase, List.of()));
    }
  }

  /** Replaces a replica with a new one. */
  void startAfresh(int partition) {
    requireNonNull(replicas.remove(partition)).stop();
    update(partition);
    shard.pulls.dropAbandoned();
  }

  /** Erases a partition that this node has left. */
  void drop(int partition) {
    if (partitions.contains(partition) && !replicas.containsKey(partition)) {
      erase(partition);
    }
  }

  private void erase(int partition) {
    if (erasing.add(partition)) {
      new Erasure(shard.disk, shard.loop, partition, () -> erased(partition)).start();
    }
  }

  private void erased(int partition) {
    erasing.remove(partition);
    update(partition);
    if (!replicas.containsKey(partition)) {
      partitions.remove(partition);
      shard.disk.whenDurable(() -> shard.host.standing().forget(partition));
    }
  }
}
