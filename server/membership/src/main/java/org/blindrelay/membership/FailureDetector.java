package org.blindrelay.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Fences;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.wire.control.Condition.Hindrance;
import org.blindrelay.wire.control.Usage;
import org.jspecify.annotations.Nullable;

/** What one observer last heard from each node. A node not yet asked is silent, for no time. */
public final class FailureDetector {
  private final Map<Integer, Map<Integer, PartitionReport>> reports = new HashMap<>();
  private final Map<Integer, Long> silentSince = new HashMap<>();
  private final Map<Integer, Hindrance> hindrances = new HashMap<>();
  private final Map<Integer, List<Integer>> unreachable = new HashMap<>();
  private final Map<Integer, List<Integer>> notaries = new HashMap<>();
  private final Map<Integer, String> faults = new HashMap<>();
  private final Map<Integer, Usage> usages = new HashMap<>();
  private final Set<Integer> restored = new HashSet<>();
  private final Set<Integer> storeless = new HashSet<>();
  private final Set<Integer> blank = new HashSet<>();
  private final Set<Integer> unready = new HashSet<>();
  private final Set<Integer> seatsAwaitingVouch = new HashSet<>();
  private final Set<Integer> returning = new HashSet<>();
  private final Set<Integer> incompatible = new HashSet<>();
  private final Set<Integer> otherKeys = new HashSet<>();

  public void heard(int node, List<PartitionReport> report) {
    Map<Integer, PartitionReport> byPartition = new HashMap<>();
    report.forEach(one -> byPartition.put(one.partition(), one));
    reports.put(node, byPartition);
    silentSince.remove(node);
  }

  public void setRestored(int node, boolean awaitsVouching) {
    set(restored, node, awaitsVouching);
  }

  private static void set(Set<Integer> nodes, int node, boolean member) {
    if (member) {
      nodes.add(node);
    } else {
      nodes.remove(node);
    }
  }

  public void setOtherKeys(int node, boolean showsAnotherCertificate) {
    set(otherKeys, node, showsAnotherCertificate);
  }

  /** Whether something answers at the node's address, with a certificate that the map lacks. */
  public boolean hasOtherKeys(int node) {
    return otherKeys.contains(node);
  }

  /**
   * Whether the node says that it lacks its store or came from a backup, and is not vouched for.
   */
  public boolean isRestored(int node) {
    return runs(node) && restored.contains(node);
  }

  public void setLacksStore(int node, boolean lacks) {
    set(storeless, node, lacks);
  }

  /** Whether it says that its own store is not in place. It does not count as answering. */
  public boolean lacksStore(int node) {
    return storeless.contains(node);
  }

  /** Whether it answers, with a store or without. */
  public boolean runs(int node) {
    return answers(node) || lacksStore(node);
  }

  public void setBlank(int node, boolean mayLackSomething) {
    set(blank, node, mayLackSomething);
  }

  /** Whether it has caught up there, or knows of nothing that its store lacks. */
  public boolean isCurrent(int node, int partition, ClusterMap map) {
    return isCaughtUp(node, partition, map) || (answers(node) && !blank.contains(node));
  }

  /** The replicas that run and are not current, if there are two and one lacks its store. */
  List<Integer> waitingForEachOther(int partition, ClusterMap map) {
    List<Integer> nodes =
        map.partitions().get(partition).replicas().stream()
            .filter(node -> !map.isGone(node) && runs(node) && !isCurrent(node, partition, map))
            .toList();
    return nodes.size() > 1 && nodes.stream().anyMatch(this::lacksStore) ? nodes : List.of();
  }

  public void setUnready(int node, boolean startsOrStops) {
    set(unready, node, startsOrStops);
  }

  /** Whether the node votes everywhere, has fetched what it missed, and is not stopping. */
  public boolean isReady(int node) {
    return answers(node) && !unready.contains(node);
  }

  public void setSeatAwaitsVouch(int node, boolean awaits) {
    set(seatsAwaitingVouch, node, awaits);
  }

  /** Whether its replica needs only the voters, and a vouch would give it its seat among them. */
  boolean awaitsOwnSeat(int node, int partition) {
    PartitionReport report = report(node, partition);
    return seatsAwaitingVouch.contains(node) && report != null && report.claim() != null;
  }

  public void setReturning(int node, boolean voterIsUnsureOfItsDisk) {
    set(returning, node, voterIsUnsureOfItsDisk);
  }

  /** Whether the node answers, and its voter decides nothing until it has heard from others. */
  boolean isReturning(int node) {
    return answers(node) && returning.contains(node);
  }

  public void setUsage(int node, Usage usage) {
    usages.put(node, usage);
  }

  /** What the node last said of its sizes, even if it is silent now. */
  Usage usage(int node) {
    return usages.getOrDefault(node, Usage.getDefaultInstance());
  }

  public void setHindrance(int node, Hindrance hindrance) {
    hindrances.put(node, hindrance);
  }

  /** What keeps a node that answers from acking, wherever it votes. */
  public Hindrance hindrance(int node) {
    return answers(node)
        ? hindrances.getOrDefault(node, Hindrance.UNHINDERED)
        : Hindrance.UNHINDERED;
  }

  boolean isHindered(int node) {
    return hindrance(node) != Hindrance.UNHINDERED;
  }

  Set<Integer> hindered() {
    Set<Integer> nodes = new HashSet<>(hindrances.keySet());
    nodes.removeIf(node -> !isHindered(node));
    return nodes;
  }

  public void setUnreachable(int node, List<Integer> others) {
    unreachable.put(node, others);
  }

  public void setNotaries(int node, List<Integer> others) {
    notaries.put(node, others);
  }

  List<Integer> notaries(int node) {
    return notaries.getOrDefault(node, List.of());
  }

  /** Whether too few of the node's notaries would be left if these stopped. */
  public boolean needsAsNotaries(int node, List<Integer> stopping) {
    List<Integer> all = notaries(node);
    long left = all.stream().filter(one -> answers(one) && !stopping.contains(one)).count();
    return left < Math.min(2, all.size() - 1) && all.stream().anyMatch(stopping::contains);
  }

  public void setFault(int node, @Nullable String why) {
    faults.compute(node, (unused, earlier) -> why);
  }

  /** What a node has said in place of an answer, as the end of a sentence about it. */
  public @Nullable String fault(int node) {
    return faults.get(node);
  }

  public void setIncompatible(int node, boolean speaksAnotherProtocol) {
    set(incompatible, node, speaksAnotherProtocol);
  }

  /** Whether the node runs, and yet counts as silent, for its protocol or its release. */
  public boolean isIncompatible(int node) {
    return incompatible.contains(node);
  }

  /** The node did not answer a question asked at that time, or cannot open its store. */
  public void missed(int node, long askedMillis) {
    reports.remove(node);
    silentSince.putIfAbsent(node, askedMillis);
  }

  /** For an observer that finds itself cut off, and so knows nothing of the others. */
  public void forgetSilences() {
    silentSince.clear();
  }

  public boolean answers(int node) {
    return reports.containsKey(node);
  }

  public long silentMillis(int node, long nowMillis) {
    return nowMillis - silentSince.getOrDefault(node, nowMillis);
  }

  public Set<Integer> silent() {
    return Set.copyOf(silentSince.keySet());
  }

  public @Nullable PartitionReport report(int node, int partition) {
    return reports.getOrDefault(node, Map.of()).get(partition);
  }

  /** Whether the node says that it knows of an object there that it has no sound copy of. */
  boolean lacks(int node, int partition) {
    PartitionReport report = report(node, partition);
    return report != null && report.lacking();
  }

  /** Whether the node says that it votes there only after the operator's confirmation. */
  boolean isUnconfirmed(int node, int partition) {
    PartitionReport report = report(node, partition);
    return report != null && report.phase() == PartitionReport.Phase.UNCONFIRMED;
  }

  /** Whether the node is fenced there, and either other replica could catch up without it. */
  public boolean isFencedOff(int node, int partition, ClusterMap map) {
    return isFencedOff(node, node, partition, map);
  }

  /** Whether the node is fenced there, and the starting replica could catch up without it. */
  public boolean isFencedOff(int node, int starting, int partition, ClusterMap map) {
    Fences.Fence fence = map.fences().of(partition);
    return fence != null
        && fence.node() == node
        && map.partitions().get(partition).replicas().stream()
            .filter(other -> other != node && other != starting)
            .map(other -> report(other, partition))
            .allMatch(report -> report != null && report.inSync());
  }

  /** Whether any partition awaits that confirmation. */
  public boolean hasUnconfirmed(ClusterMap map) {
    return reports.values().stream()
            .flatMap(each -> each.values().stream())
            .anyMatch(report -> report.phase() == PartitionReport.Phase.UNCONFIRMED)
        || IntStream.range(0, map.partitions().size())
            .anyMatch(partition -> !waitingForEachOther(partition, map).isEmpty());
  }

  /** How many partitions the node says that it has a copy of. */
  public int holds(int node) {
    return reports.getOrDefault(node, Map.of()).size();
  }

  /** Whether it has copies, and can still hand them over and drop them. */
  public boolean handsOver(int node) {
    return holds(node) > 0 && hindrance(node) != Hindrance.STUCK;
  }

  /** Whether the node counts in a partition's quorums, or will once it has heard of this map. */
  public boolean votes(int node, int partition, ClusterMap map) {
    return isIn(PartitionReport.Phase.VOTING, node, partition, map);
  }

  /** Whether it votes there, or would but for a fence. */
  boolean isCaughtUp(int node, int partition, ClusterMap map) {
    return votes(node, partition, map) || isIn(PartitionReport.Phase.FENCED, node, partition, map);
  }

  boolean isIn(PartitionReport.Phase phase, int node, int partition, ClusterMap map) {
    PartitionReport report = report(node, partition);
    return report != null
        && !map.isGone(node)
        && report.phase() == phase
        && report.epoch() >= map.generation(); // No vote is carried into one.
  }

  /** Those of these nodes that vote there, could sign a receipt now, and reach each other. */
  public List<Integer> acking(List<Integer> nodes, int partition, ClusterMap map) {
    List<Integer> able = new ArrayList<>(nodes);
    able.removeIf(node -> !votes(node, partition, map) || isHindered(node));
    while (able.stream().anyMatch(node -> cuts(node, able) > 0)) {
      able.remove(Collections.max(able, Comparator.comparing(node -> cuts(node, able))));
    }
    return able;
  }

  /** A link that one side can open is enough, and a node that has just started blames nobody. */
  private long cuts(int node, List<Integer> others) {
    return unreachable.getOrDefault(node, List.of()).stream()
        .filter(others::contains)
        .filter(other -> unreachable.getOrDefault(other, List.of()).contains(node))
        .count();
  }

  /** Whether it is known to vote in this map's epoch of the partition. */
  boolean votesInEpoch(int node, int partition, ClusterMap map) {
    PartitionReport report = report(node, partition);
    return report != null
        && votes(node, partition, map)
        && report.epoch() == map.partitions().get(partition).epoch();
  }
}
