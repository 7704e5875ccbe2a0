package org.blindrelay.sync.cluster;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.sync.SyncHost;

/** Tells a partition that has stopped from a gateway that cannot reach it, or a passing fault. */
final class Outages {
  /** Refusals are the replicas' own word, which no other gateway would change. */
  private static final int ROUNDS_IF_REFUSED = 3;

  /** For a device that can reach only one gateway. */
  private static final int ROUNDS_IF_UNREACHABLE = 6;

  /** Longer than a lease holds receipts back, or two replicas take to agree after a restart. */
  private static final int MILLIS_IF_UNEXPLAINED = 8000;

  private static final class Outage {
    final long since;
    final Set<Integer> gateways = new HashSet<>();
    int rounds;
    boolean isCertain;

    Outage(long since) {
      this.since = since;
    }
  }

  private final SyncHost host;
  private final Map<Integer, Outage> byPartition = new TreeMap<>();

  Outages(SyncHost host) {
    this.host = host;
  }

  void count(Round round) {
    Set<Integer> counted = new HashSet<>();
    round.stalls.forEach(
        (space, stall) -> {
          int partition = host.map().partitionNumber(space);
          if (counted.add(partition)) {
            Outage outage =
                byPartition.computeIfAbsent(partition, unused -> new Outage(round.nowMillis()));
            outage.rounds++;
            outage.gateways.add(round.gateway);
            outage.isCertain |=
                isAgreed(round, space)
                    || isEnough(outage, stall, round.replicas(space), round.nowMillis());
          }
        });
  }

  /** The gateway has asked other nodes, which spares each of its devices a visit to one. */
  private static boolean isAgreed(Round round, Hash space) {
    List<Integer> replicas = round.replicas(space);
    Quorums quorums = round.quorums(space);
    return quorums.canForm(slot -> true)
        && !quorums.canForm(slot -> !round.downForAll.contains(replicas.get(slot)));
  }

  /** Two replicas may be cut off only from each other, so it takes a third node to agree. */
  private static boolean isEnough(
      Outage outage, Round.Stall stall, List<Integer> replicas, long now) {
    if (!stall.isExplained()) {
      return outage.rounds >= ROUNDS_IF_UNREACHABLE && now - outage.since >= MILLIS_IF_UNEXPLAINED;
    } else if (!stall.missedReplica()) {
      return outage.rounds >= ROUNDS_IF_REFUSED;
    }
    return outage.rounds >= ROUNDS_IF_UNREACHABLE
        || outage.gateways.size() > (replicas.containsAll(outage.gateways) ? 2 : 1);
  }

  /** Forgets those of all partitions but these spaces'. */
  void keepOnly(Collection<Hash> spaces) {
    Set<Integer> kept = new HashSet<>();
    spaces.forEach(space -> kept.add(host.map().partitionNumber(space)));
    byPartition.keySet().retainAll(kept);
  }

  boolean includes(Hash space) {
    return byPartition.containsKey(host.map().partitionNumber(space));
  }

  boolean isCertain(Hash space) {
    Outage outage = byPartition.get(host.map().partitionNumber(space));
    return outage != null && outage.isCertain;
  }

  /** How long the latest has lasted, or zero. */
  long millis(long now) {
    return byPartition.values().stream().mapToLong(one -> now - one.since).min().orElse(0);
  }
}
