package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one node stands in one partition.
 *
 * @param epoch the epoch that it has durably adopted
 * @param waitsFor the nodes that it must still hear from, or copy from
 * @param lacking whether it knows of an object that it has no sound copy of
 * @param inSync whether a fence stands, and this node holds all that is acked
 * @param claim what the map must register before it votes
 */
public record PartitionReport(
    int partition,
    long epoch,
    Phase phase,
    List<Integer> waitsFor,
    boolean lacking,
    boolean inSync,
    @Nullable Claim claim) {
  /** A process that has copied from a peer which was in sync under the fence of that version. */
  public record Claim(long fence, long incarnation, long process) {}

  public PartitionReport(
      int partition, long epoch, Phase phase, List<Integer> waitsFor, boolean lacking) {
    this(partition, epoch, phase, waitsFor, lacking, false, null);
  }

  public PartitionReport(int partition, long epoch, Phase phase, List<Integer> waitsFor) {
    this(partition, epoch, phase, waitsFor, false);
  }

  /** The steps of a replica that starts, or that joins a partition, in order. */
  public enum Phase {
    /** Its peers have yet to record its incarnation, or nobody has vouched for a restored map. */
    ANNOUNCING,
    /** It is reading what its peers hold. A newcomer also needs them to be voting. */
    COPYING,
    /** It has copied, and waits out the lease cap. */
    SETTLING,
    VOTING,
    /** It is no member any more, and keeps its copy until all the replicas have taken it in. */
    LEAVING,
    /** It votes only after the operator's confirmation, by the {@link RestoreRule}. */
    UNCONFIRMED,
    /** It holds all that it has vouched for, and votes as soon as the map lifts its fence. */
    FENCED,
    /** It waits for one silent peer, which it could do without if its disk were vouched for. */
    UNVOUCHED
  }

  /** Whether this report, from that node, allows the partition's move in that map to finish. */
  public boolean allowsFinish(int node, ClusterMap map) {
    ClusterMap.Partition placement = map.partitions().get(partition);
    ClusterMap.Move move = placement.move();
    return move != null && move.to() == node && placement.epoch() == epoch && phase == Phase.VOTING;
  }
}
